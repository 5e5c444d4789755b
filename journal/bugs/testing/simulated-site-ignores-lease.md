# A simulated site trained pruned trials after a blocked sync

A tester (a model) blocked the syncs of three of 12 simulated sites for 25 s, and `simulate` reported violations of P3 (bug 221).

**Cause.** The core starts a training under a valid lease, and the agent hands it over after the ledger's write. A real site's trainer asks for the lease again before each call. The synthetic back end did not, so the violation was the simulator's.

**Fix.** `SyntheticBackend` asks too. Without a lease it reports the trainings as interrupted, and the core queues those whose evaluations are still open.

**Test.** `test_a_training_whose_lease_expired_during_the_write_returns_to_the_queue`. The tester's script now reports no violation.
