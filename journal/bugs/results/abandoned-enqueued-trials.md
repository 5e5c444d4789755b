# A study completed without the trials that were enqueued after its end

**Found by** sweeps of fault schedules: 10096100106, 10097002313, 10097003396 and 10097004841. Three of these studies were `completed` without any trial.

**Cause.** An ended study that gets an `enqueue` runs only those configurations, so no proposal replaces a lost one. Once none had an attempt left, the driver counted no missing trial.
One that was abandoned at a later rung was not even named in the notice.

**Fix.** The study ends as `insufficient_sites`, with the new reason `abandoned_trials`. Its notice lists the configurations, and the same `enqueue` runs them again.
A trial at which the trainers fail has its answer, and still lets the study complete.

**Not chosen.** Running a configuration again after an abandoned promotion would release its first rung twice, at the user's cost and without a request.

**Not this bug.** In 10097003494 the study was right. The checker compared its trials with the first `trial_count`, which such an `enqueue` replaces. 10097001229 passed before the fix.

**Tests.** `test_a_study_whose_enqueued_trials_are_abandoned_does_not_complete`, and `tests/checker/test_commands.py`.
