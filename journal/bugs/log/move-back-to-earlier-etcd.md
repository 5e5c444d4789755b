# Moving back to an earlier etcd stopped the consortium, or forked its log

An independent tester of recovery (a model) found that the replicas exited with a divergence error after a move to an external etcd and back.
A review of the first fix (by a model) found the fork.

**Cause.** The earlier etcd still had its old head. To a replica with later entries, that looked like a loss. To two lagging replicas it looked
current, so they elected a leader without the entries that the third had acknowledged elsewhere.

**First fix.** Each archive stored a digest of the etcd cluster and key prefix that it last followed, and another tail that ended at an earlier
entry of the log was started again. That missed the lagging replicas, and a tail whose last append had been in flight at the move.

**Fix.** A replica that finds another tail first replaces its digest by a marker. A tail is started only while all replicas use it and none has
another digest, so a digest that is still stored proves that the log has not moved. A marked replica follows a tail once it has started it, or
another replica stores its digest. An earlier tail is overwritten only if its head or one of its entries follows from an entry of the log, which
protects another consortium's keys. Entries that contradict the log [were never acknowledged](move-loses-unarchived-entry.md).

**At the upgrade.** A tester of the operator's tools (a model) returned to the earlier etcd at the first start of 0.4.0, and all replicas exited. No archive had a digest
yet, so they adopted any tail. One that ends before an archive now counts as a move (`test_the_log_returns_to_an_earlier_key_prefix_at_the_upgrade`).

**Cost.** A replica with a new, repaired or upgraded archive needs another replica's answer before it follows, also with an external etcd.

**Tests.** `test_the_log_continues_under_a_key_prefix_that_it_had_left`, `test_lagging_replicas_do_not_continue_a_tail_that_the_log_has_left`,
`test_a_move_does_not_overwrite_the_tail_of_another_log` and `test_replicas_exit_if_the_etcd_that_they_last_used_has_lost_entries`.
