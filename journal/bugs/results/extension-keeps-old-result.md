# An extension ended with its earlier, far worse result

**Found by:** an independent tester of the results (a model).

**How it showed:** The export had a confirmation at 0.75, and the study recommended the earlier 0.225.

**Cause:** Two rules disagreed. The search replaced the new winner by an unconfirmed challenger, and the leader refused to log an
unconfirmed result during an extension.

**Fix:** `recommend_result` is the one rule. Every advice has the result that the study would end with, and the leader logs it. A confirmed
result stays until another confirmation, or a trial's own release, clearly beats it.

**Cost:** Each advice after a study's first released confirmation computes the interval.

**Test:** `test_an_extension_that_finds_better_settings_ends_with_them`.

**Second round:** A tester of the fix (a model) showed that repeats still had their own rule, which kept a winner that diverged in two of
three trainings. They now use `recommend_result`. Test: `test_another_confirmed_candidate_replaces_a_winner_whose_repeats_diverge`.
