# A move to another etcd lost an acknowledged entry

Found in a review (by a model) of the [return to an earlier etcd](move-back-to-earlier-etcd.md).

**Cause.** An append returned once etcd had it, and the archives were written in the background. If all replicas stopped in between and restarted
with another etcd, the longest archive lacked the entry.

**Fix.** An append, and the confirmation of a term, also wait until one archive has the log's head. A move needs all replicas, so it finds that one.

**Rejected, not built.** Draining the old etcd needs it to run, although its loss is a reason to move. Waiting only for the leader's archive would
make every append as slow as that one disk.

**Cost.** One more sync in series per append. With three stores in one process on three shared cores, and 300 appends of 10 kB per run, the
median of three alternating runs rose from 5.9, 6.5 and 8.0 ms to 8.3, 8.6 and 10.7 ms, and the 99th percentile from 12 to 16 ms to about 21 ms.
While the leader's disk is slow, an append waits for a follower's next status.

**Limit.** A data directory that is discarded during the move can have the only archived copy of the last entries.

**Test.** `test_an_entry_that_no_archive_has_is_not_acknowledged`.
