# Restarts during a trainer's suspension use up `max_epochs` (open)

**Found by** an independent tester of the last fixes (a model), with real processes.

**Symptom.** One of four sites had a blocked trainer. Six restarts of it and of the coordinator left 4 usable trials instead of 11. The notice omits the cancelled ones.

**Cause,** by reading. The leader learns of a suspension from a decline, in each new session. The trials that it has offered by then are cancelled, and count towards `max_epochs`.

**Failed attempt.** [Refunding cancelled trials](../results/declined-evaluations-use-epochs.md) let the healthy sites train beyond `max_epochs`. Reporting a suspension in the handshake was not tried.

**Test.** `test_trials_that_all_sites_decline_do_not_use_up_max_epochs`, an expected failure.
