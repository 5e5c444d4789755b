# Moving back to an earlier etcd stopped the consortium

Found by an independent tester of recovery (a model). After a move to an external etcd and back, the replicas exited with a divergence error.

The earlier etcd still had its old head, which looked like lost entries. Each archive has a counter, `tail_digest`, for the etcd cluster and key
prefix that it last followed; it needs no migration. If the current ones differ, and their head is an earlier entry of the log, the tail starts
again after the longest archive, once all replicas use it. Lost entries in the etcd that a replica last followed remain an error.

Open: if the earlier etcd has a committed entry that no replica archived before the move, it contradicts the log, and the replicas exit. Overwriting
it would delete that entry's only copy, or the tail of another consortium that reuses the prefix.

Tests: `test_the_log_continues_under_a_key_prefix_that_it_had_left`, whose second case is expected to fail, and
`test_replicas_exit_if_the_etcd_that_they_last_used_has_lost_entries`.
