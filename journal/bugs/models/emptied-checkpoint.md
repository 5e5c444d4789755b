# SIGTERM committed an emptied checkpoint

**Found by:** an independent tester of the trainers (a model).

**How it showed:** After a restart during the flush of 8 files of 30 MB, the next rung got `completed_epochs = 1` and no file. Its
release was 23 `noise_sd` off.

**Cause:** Cancelling a task does not stop its thread. The clean-up deleted the working copy in a second thread while the first
flushed and renamed it.

**Fix:** `run_thread_to_completion` delays a cancellation until the thread has ended, for every operation that changes a
checkpoint or a model.

**Test:** `test_a_shutdown_leaves_only_whole_checkpoints` closes the back end before each file operation of a training.
