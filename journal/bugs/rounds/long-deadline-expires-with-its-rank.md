# A deadline of 1,000 s expired after 62 s, with its rank

Found by a model tester of [partial commits](../../decisions/partial-commits.md), on real processes. A round had nine distinct deadlines, and all links were cut for 70 s after its commit. Version 0.5.0 released the evaluation, and leaked the expired totals.

**Cause.** A committed rank expires with its first deadline. Ranks had equal widths in 1 / remaining time, so the last one had no upper bound.

**Fix.** A rank also spans at most a factor of 2 in remaining time. Deadlines that then exceed the 8 ranks get another round, which takes a ratio above 256 within one plan.

**Cost.** The tester's script now abandons nothing of that study. In virtual time, `short_deadline_cuts` with one cut of 4 s at 17 s and 1.5 times the leader's costs has the same releases, plans and abandonments before and after (seeds 22, 23 and 26, none against P4).
The first 70 s of the reference campaign had a ratio of at most 12.5, so no plan was added.

**Still open.** Within a factor of 2, a deadline still expires with its rank. Exact ranks would take one round per 8 distinct deadlines, and the reference campaign's rounds have 17 to 27. A round that 0.5.0 committed with fewer than 64 sites has one rank after the upgrade, since its masks have no layers.

**Tests.** `test_a_committed_evaluation_outlasts_a_far_earlier_deadline_of_its_round`, and `test_no_rank_spans_more_than_a_factor_of_two`.
