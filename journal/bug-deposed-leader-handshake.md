# A deposed leader caused a rollback alarm

Found by an independent tester of the core (a model). A site that had followed the successor reconnected to an isolated, idle
leader, and took its `Lead` for a shortened log.

A message without a record left without a check of the term. `Lead` and `Lease` now wait for one, which costs a linearizable read.

Test: `test_a_deposed_leader_starts_no_handshake`.
