# Repeats exceed `max_epochs`

**Found by** the history checker of an independent tester of the core (a model).

**Symptom.** A study with `max_epochs = 24` had 71 assigned epochs after `study confirm --repeats 3`. Absent sites made the repeats too noisy, so they were retried.

**Cause.** `plan_repeats` limits the attempts and the privacy budget, but not the epochs, as in 0.3.0. Two promises conflict: no trial starts after
`max_epochs`, and `confirm` repeats any ended study's result, including one that ended at that limit.

**Tried and undone.** "Keep repeats within max_epochs and max_seconds" (a36716e) refused a `confirm` whose repeats did not fit, and added options for higher totals.
The limits then held, also in failovers. But a program that confirms a study which ended at its limit, as 0.3.0 documents, got an error. Two reproductions of
dropped repeats are such programs. That is worse than the excess, which the user requests, and which the privacy budget still limits.
Raising the limit silently would only hide the excess. `extend` cannot make room, since the search would spend the added epochs.

**Test.** `test_repeats_stay_within_max_epochs`, an expected failure.
