# A damaged score file ended a training slot

**Found by:** an independent tester of the trainers (a model).

**How it showed:** After a score file of 3 bytes, or one too large for the agent's memory, the site never trained again, and `site
status` exited with 0.

**Cause:** The slot caught a list of exception types, and the end of a worker was only logged.

**Fix:** Any exception in a training is a failed training. Only its type is logged, because its text can quote a score. A worker
that ends anyway raises an alarm.

**Test:** `test_score_file_of_three_bytes_is_a_failed_training`, and the two tests after it in
`tests/site/test_trainer_faults.py`.
