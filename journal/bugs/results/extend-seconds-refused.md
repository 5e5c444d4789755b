# `extend --max-seconds` was refused after the last trial's start

**Found by:** an independent tester of the clients (a model), and an independent tester of the results (a model).

**How it showed:** The error named `trial_count`, which the request did not set.

**Cause:** Every limit had to be above its use.

**Fix:** An unchanged `trial_count` may be used up, unless the study has ended and only further trials can continue it.

**Cost:** None.

**Test:** `test_max_seconds_can_be_raised_after_the_last_trial_has_started`.
