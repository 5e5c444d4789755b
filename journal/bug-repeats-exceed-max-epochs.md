# Repeats exceed `max_epochs`

**Found by** the history checker of an independent tester of the core (a model).

**Symptom.** A study with `max_epochs = 24` had 71 assigned epochs after `study confirm --repeats 3`. Absent sites made the repeats too noisy, so they were retried.

**Cause.** `plan_repeats` limits the attempts and the privacy budget, but not the epochs, as in 0.3.0. Two promises conflict: no trial starts after
`max_epochs`, and `confirm` repeats any ended study's result, including one that ended at that limit.

**Open.** No fix was built. Keeping the limit would refuse a documented use of `confirm`, which has no option to raise it. The privacy budget holds.

**Test.** `test_repeats_stay_within_max_epochs`, an expected failure.
