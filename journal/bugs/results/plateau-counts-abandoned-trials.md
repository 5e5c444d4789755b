# An early outage let a plateau end a study during its initial design

**Found by:** an independent tester of the cluster (a model), by reading the code.

**How it showed:** In a scripted campaign whose first 20 trials were abandoned, the study ended as `plateau` before `plateau_trials` trials had followed its initial design.

**Cause:** `_detect_plateau` exempted the first 20 trials, but the model proposes only after 20 released ones.

**Fix:** It exempts the first 20 trials that have a release other than [pure noise](noisy-release-as-evidence.md).

**Cost:** Such studies run longer. 120 simulated studies without an outage have the same regret and epochs.

**Test:** `test_abandoned_trials_are_no_part_of_the_initial_design`.
