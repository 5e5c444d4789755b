# A study with limited slots replaced its abandoned trials for ever

**Found** by a sweep of the seeds: 10097000829 and 10097001059 did not end.

**How it showed.** After a few releases, every evaluation was abandoned and replaced, for 6,000 s.

**Cause.** The deadline was too short: only K - 1 sites trained within it. The first releases came from evaluations whose deadline a queue had postponed.
Such a study should end as `deadline_too_short`, but that needed more than n - K sites to be training *one* evaluation at its deadline.
With limited slots an evaluation has little more than K sites, and the fast ones had finished. So almost no expiry counted.

**Fix.** The evidence is per site. A site that was training at a deadline of the study counts as slow until it finishes one of its expiring evaluations, or the study has a release.
No prediction enters it, and absent or busy sites still count as possibly fast. The seeds end after 460 and 435 s.

**Cost.** A new leader collects the slow sites again, which takes a few deadlines.

**Test.** `test_overdue_trainings_end_a_study_whose_evaluations_have_only_some_sites`, `test_a_study_ends_although_its_evaluations_keep_being_abandoned`, and the control `test_a_study_with_limited_slots_outlasts_the_absence_of_its_third_fast_site`.

**Wrong guess.** Both seeds have 10% dropouts in each round, which play no part.
