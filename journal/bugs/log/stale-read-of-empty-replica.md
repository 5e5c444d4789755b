# An empty replica answered that there were no studies

Found by a tester (a model). With `--allow-stale`, a replica that had not caught up answered from its empty log, and `export-log` wrote 0 entries.

**Fix.** A stale read needs a [verified disk](../../decisions/old-disks.md), and a state that has replayed it. Otherwise it is treated like any other read. Only the
status is exempt, since it names the problem. **Cost.** After a reboot without a quorum, only `log backup` reads the log.

**Test.** `test_a_replica_that_has_not_caught_up_answers_no_stale_read`.
