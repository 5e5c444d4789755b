# A killed agent's paused runner blocked the next agent

**Found by:** an independent tester of the trainers (a model).

**How it showed:** The new agent trained nothing, reported no problem, and ignored SIGTERM.

**Cause:** It waited for the trial's lock in a thread, without a timeout.

**Fix:** It [stops the earlier runner](orphaned-trainer.md), and polls the lock in the event loop. A lock that stays held
fails the training.

**Test:** `test_a_new_agent_stops_the_trainings_of_a_killed_one`, with SIGSTOP.
