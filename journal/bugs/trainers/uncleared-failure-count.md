# Clearing the alarms kept the failure count

**Found by:** an independent tester of recovery (a model). No release had this bug.

**How it showed:** With `max_failed_trainings = 10`, six transient crashes, `site clear-alarms` and four more blocked the trainer.

**Cause:** The agent looked for the command's marker file only while the trainer had a blocked region.

**Fix:** It also looks before it counts a failure or adds a region, and deletes the marker, so that one command resets the count once.

**Cost:** One `stat` call per failure.

**Test:** `test_clearing_the_alarms_resets_the_failure_count_once`.
