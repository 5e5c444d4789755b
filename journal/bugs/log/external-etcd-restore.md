# A restore with an external etcd hung silently

Found by an independent tester of the operator's tools (a model). etcd kept the old head, and the replicas polled for entries that none had.

If all replicas answer and none has the next entry, they exit and name the remedy, a new key prefix. The restore's steps include it.

Test: `test_replicas_exit_if_etcd_continues_a_log_that_none_has`.
