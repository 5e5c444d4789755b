# A worker signed the last checkpoint of a diverged training

A tester (a model) used a joint trainer that saves after each epoch and raises `FloatingPointError` in the third of nine. The worker labelled the second epoch's file as the ninth's, and the study confirmed those settings (bug 186).

**Cause.** The runner turns a divergence into a NaN score with exit code 0, so that a site hides it. A worker asks for no score, and checked only that a file exists.

**Fix.** The runner tells a worker of a divergence, whether raised or returned, and the job fails with that reason. It gets no second attempt, since its seed is the same.

**A further tester** (a model) found that a command had no `BLINDTUNE_SCORE_FILE`. Its attempt to report NaN crashed, and the fourth such configuration stopped the worker. It now gets that file, in which only NaN counts.

**Tests.** `test_unusable_models_fail_their_trials_and_stop_no_worker` and `test_a_command_reports_a_divergence_in_its_score_file`.
