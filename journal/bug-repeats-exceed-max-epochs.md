# Repeats exceeded `max_epochs` and `max_seconds`

**Found by** the history checker of an independent tester of the core (a model).

**Symptom.** A study with `max_epochs = 24` had 71 assigned epochs after `study confirm --repeats 3`. Absent sites made the repeats too noisy, so they were retried.

**Cause.** `plan_repeats` limited the attempts and the privacy budget, but neither the epochs nor the time, as in 0.3.0. Two of its promises conflicted: no trial starts after
those limits, and `confirm` repeats any ended study's result, including one that ended at a limit.

**Fix.** The limits hold. `confirm` is refused unless its repeats fit, and takes `--max-epochs` and `--max-seconds`, as `extend` does. Retries stop at the limits, and the notice names the missing repeats.

An independent tester (a model) then found that `extend` ignored a total that `confirm` had already set: `test_an_extension_uses_the_epochs_that_repeats_have_left`.

**Rejected.** Raising the limit silently would only hide the excess. `extend` cannot make room: it is refused once `trial_count` is used, and otherwise the search spends the added epochs.

**Cost.** A script that confirms a study with such a limit must now pass a higher one. No tutorial or example of 0.3.0 sets either limit. A study that repeats beyond its limit during the upgrade ends with that notice.

**Tests.** `test_repeats_stay_within_max_epochs`, `test_no_repeat_starts_after_max_seconds`. The test of random commands no longer exempts repeats from the limits.
