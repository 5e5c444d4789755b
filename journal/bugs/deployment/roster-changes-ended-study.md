# A roster change altered an ended study's metrics and notice

**Found by** a reviewer of the code (a model).

**How it showed.** After four sites were added, a reported metric's interval went from [0.499, 0.501] to [0.33, 0.67], and the notice called
finished repeats missing. The score's interval stayed. A revocation had the same effect.

**Cause.** The score is logged, but the API computes the metrics and the notice on request, and used the current sites.

**Fix.** At the first roster change after its end, a study keeps its sites' weights and groups for these. An extension discards them.

**Cost.** 16 bytes per site in the snapshot, for each study that ended before a roster change. The log is unchanged.

**Test.** `test_a_change_of_the_sites_leaves_an_ended_study_as_it_was`.
