# A finished training timed out during its runner's import

**Found by:** an independent tester of the sites (a model), by reading.

**How it showed:** In a test, a training that had exited with code 0 within `timeout_seconds` failed with a timeout.

**Cause:** A new runner imports the trainer's modules after its first successful training and before its reply, and the timeout covered that too.
Every failure replaces the runner, so this could fail the retry of a crash.

**Fix:** A reply with exit code 0 is no timeout. The runner reports it only for a training that ended before the request to stop.

**Cost:** None. The import still delays the report, and fails if it outlasts the timeout by `stop_grace_seconds` + 30 s.

**Test:** `test_the_import_in_a_new_runner_does_not_time_out_a_finished_training`.
