# One flipped bit hid a single replica's last entries

Found by an independent tester of recovery (a model). With a wrong cell count in the last page, or one wrong bit in `log.sqlite-wal`, the replica
started at an earlier index without a warning. `log backup` copied that short log.

**Cause.** Every prefix of a hash chain is valid, and nothing outside SQLite's files recorded the end.

**Fix.** A single replica writes its last synced index, with a checksum, to `log.head`. It refuses a shorter log, as do backup and restore. Without a
valid `log.head`, as after an upgrade, it runs SQLite's `quick_check`. A backup always does. Several replicas get lost last entries from etcd
or from each other.

**Rejected, not built.** `quick_check` at every start reads the whole log, and misses the write-ahead log. Parsing that log for valid frames after
an invalid one misses damage in the last transaction.

**Cost.** One unsynced write of 12 bytes per append. A backup reads the log twice. A deleted `log.sqlite` no longer looks like a first start.

**Limit.** After a power loss, `log.head` can be some seconds old, so damage to just those seconds' entries still passes.

**Test.** `test_a_single_replica_refuses_a_log_that_has_lost_its_last_entries`.
