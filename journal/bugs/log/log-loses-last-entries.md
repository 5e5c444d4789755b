# One flipped bit hid a single replica's last entries

Found by an independent tester of recovery (a model). With a wrong cell count in the last page, or one wrong bit in `log.sqlite-wal`, the replica
started at an earlier index without a warning. `log backup` copied that short log.

**Cause.** Every prefix of a hash chain is valid, and nothing outside SQLite's files recorded the end.

**Fix.** A single replica writes its last synced index, with a checksum, to `log.head`. It refuses a shorter log, as do backup and restore. Without a
valid `log.head`, as after an upgrade, each runs SQLite's `quick_check` on the table of entries. Several replicas get lost last entries from etcd
or from each other.

**Regressions.** A tester (a model) broke the first version in four ways. It checked the whole file, and so refused a log whose entries were intact. Nothing
could restore the entries before lost ones, as `--allow-lost-entries` now does. A backup `log.bak` was compared with `log.head`. Each append opened
that file, so a lack of descriptors ended the replica.

**Later cases.** A tester of the operator's tools (a model) found that `log.head` stayed outdated under etcd, and then disabled the check. So
`log backup` copied a short log of a replica that had moved to etcd, or of a cluster's last disk. Every replica now writes the file, and never lowers its index.
An append recreates a deleted `log.head` (`test_the_next_write_recreates_a_deleted_file`).
`--allow-lost-entries` refused a damaged last entry or page, and now copies the entries before the first damaged one.

**Rejected, not built.** `quick_check` at every start reads the whole log, and misses the write-ahead log. Parsing that log for valid frames after
an invalid one misses damage in the last transaction.

**Cost.** One unsynced write of 12 bytes per append. A backup without `log.head` reads the log twice. A deleted `log.sqlite` no longer looks like a first start.

**After a power loss**, `log.head` could be some seconds old, so damage to just those seconds' entries passed. A single replica now syncs the file before it acknowledges,
which costs a second sync per append (`test_a_single_replica_syncs_the_file_before_it_acknowledges`). Under etcd, a majority has those entries.

**A new etcd or key prefix** continued a short archive whatever its `log.head` showed, as a tester of the operator's tools (a model) read in the code. The replicas now
exit instead (`test_another_etcd_does_not_continue_a_log_without_its_last_entries`).

**Tests.** `test_a_single_replica_refuses_a_log_that_has_lost_its_last_entries`,
`test_an_archive_of_etcd_is_not_backed_up_until_it_has_its_lost_entries_again` and `test_the_entries_before_a_damaged_end_are_restored_on_request`.
