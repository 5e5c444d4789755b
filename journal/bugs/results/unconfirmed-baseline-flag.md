# An unconfirmed recommendation of the baseline had `is_baseline = false`

**Found by:** an independent tester of the API (a model).

**How it showed:** A study without a confirmation recommended an ordinary trial with the baseline's settings, and did not mark it as the baseline.

**Cause:** Only `recommend_confirmed` set the flag.

**Fix:** Unconfirmed recommendations set it too. The summary says that the result is the baseline, and the notice no longer says that the baseline may be better.

**Cost:** None.

**Test:** `test_an_unconfirmed_result_reports_whether_it_is_the_baseline`. The tester's random study was not rerun.
