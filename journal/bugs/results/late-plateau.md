# A plateau was detected `concurrent_trials` too late

**Found by:** an independent tester of the results (a model).

**How it showed:** With a limit of 400 and 5 open trials, all 150 trials ran.

**Cause:** The rule skipped as many trials as the limit allows.

**Fix:** Each trial records how many had started at its first release, and the count begins there.

**Cost:** 8 bytes per trial.

**Test:** `test_a_plateau_counts_from_the_trials_that_were_really_concurrent`.
