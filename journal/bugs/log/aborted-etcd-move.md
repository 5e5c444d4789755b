# A majority could not return from an aborted move to another etcd

Found by an independent tester of recovery (a model). While the third replica was down, two started once with another key prefix, and then with the old
one. They did not serve until the third returned.

**Cause.** A replica replaced [its tail's digest](move-back-to-earlier-etcd.md) as soon as it saw another tail. Neither could then prove that
the log had not moved.

**Fix.** It keeps the digest until it sees that all replicas use the other tail. The log still moves only when no replica stores the old digest.

**Cost.** For a move, every replica must reach all others. Before, one sufficed.

**Test.** `test_a_replica_returns_from_a_wrong_key_prefix_while_another_is_down`.
