# One model with another layout ended every worker

Two testers (models) found it (bug 190), with a setting that adds a layer, and with an integer buffer that averaging turns into floats. The coordinator refused the model, the worker exited, and the next worker took the same job.

**Cause.** Only the trainer's own errors failed a job. A refusal of its model was treated as a fault of the worker.

**Fix.** A model that is unreadable, too large or refused fails its job with that reason. Like a divergence, it does not count towards the four failed jobs that stop a worker, because the trainer ran.
If every model is unusable, the study ends as after any failures of all its trials.

**Test.** `test_unusable_models_fail_their_trials_and_stop_no_worker`.
