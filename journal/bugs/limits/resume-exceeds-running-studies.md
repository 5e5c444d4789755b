# Pause and resume exceed the limit of running studies

**Found** by a tester (a model) on real processes. Of 72 studies, six with open evaluations were paused, and resumed a second later. Then 70 ran instead of 64.

**Cause.** A paused study gives its turn to a queued one at once, but keeps its driver until its open evaluations end. A study with a driver is never queued.

**Open, and no fix was tried.** Counting such a study would keep the limit, but a pause would then free no turn until its last training has ended, which can take hours.
The excess costs the leader time, and ends as studies do.

**Test.** `test_a_resumed_study_respects_the_limit_of_running_studies`, which is expected to fail.
