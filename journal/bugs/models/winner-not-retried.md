# The winner's training was not retried

**Found by:** an independent tester of the trainers (a model).

**How it showed:** After one killed trainer, `export-model` said that the agent had yet to train the winner, until the agent's
next start.

**Cause:** Any failure removed the winner from the queue.

**Fix:** It is retried after 5 s, doubling up to an hour. `site studies` and `export-model` show the cause, and the second failure
raises an alarm.

**Test:** `test_a_failed_training_of_the_winner_is_shown_and_retried`.
