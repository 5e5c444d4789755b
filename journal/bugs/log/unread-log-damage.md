# Damage to old log entries stayed unnoticed until no copy was left

Found by a developer (a model), with a script that damages or deletes each file of the leader's data directory in turn. After `log.sqlite` had been
damaged twice and deleted twice, with all replicas ready in between, one replica never finished its repair, and another lacked 1,758 entries.

**Cause.** A replica starts from its snapshot, and nothing read the entries before it. That run's files were not kept. In a second run, a
damaged replica stayed ready through two restarts.

**Fix.** A replica that has peers verifies its whole archive at its start and every 6 hours. Damage starts the usual repair.

The test showed a second bug. If a store stopped for a repair while a caller waited for the next entry, that read took the error for damage to
an entry that did not exist yet, and kept waiting. It now raises the error.

**Rejected, not built.** Verifying the archive before the replica is ready makes every restart as slow as reading the log.

**Cost.** A pass reads 32 entries at a time on the archive's thread, and then pauses 20 times as long, but at most 0.25 s. An append can wait for one
such read. If no replica has an intact copy of an old entry, none is ready any more ([the recovery](repair-without-a-copy.md)).

**Limit.** Damage to all copies of an entry between two passes still needs a backup.

**Test.** `test_a_damaged_entry_that_no_caller_reads_is_found`.
