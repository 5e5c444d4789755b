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

**One archive was too few.** A data directory that was discarded during the move could have the only archived copy of the last entries. An append now awaits a majority of the archives.
A request wakes the followers, which otherwise poll every 0.1 s. Sending them the entries instead would double the log's traffic between the replicas. In three alternating runs of 10 s, as above,
the median append rose from 5.5, 5.8 and 5.5 ms to 14.8, 12.0 and 11.9 ms, and the 99th percentile from at most 14 ms to at most 28 ms. Each follower now syncs its archive once per append.

**Limit.** A replica that is down, or that takes over 2 s for an entry, is not awaited until it has that entry. Otherwise one that fetches a long log would stop a majority that responds, against P4.
If that leaves one archive, and the move discards both it and etcd, no copy remains.

**Failed attempt** (`experiments/await_every_archive_majority.patch`, against 3c72601c). Every append awaits a majority of the archives, however long that takes. The entry of the expected failure is then never acknowledged, and so not lost.
But 3 of 91 store tests time out instead: that one, a single replica that leads beside an intact external etcd, and a majority that responds while its archives lag, which P4 covers.
So every such outage would stop the log, to protect against an operator who discards etcd, with its majority of copies, and a data directory, against the manual. Nor can the move refuse just this case:
the followers' disks are the same whether or not the leader appended after they stopped. It could [refuse every move that lacks a disk](../../decisions/review-of-impossibility-arguments.md), which was not tried.

**The loss was also not detected.** The remaining disks were verified, so the first leader suspected no rollback. It then ignored up to c sites that had seen a lost entry, and at a small K other sites could repeat a lost release (P1, P3).
Found by reading, by a model. A move in which any disk is unverified now makes all of them unverified, so the leader checks the sites' ledgers, as after a reboot. A disk also verifies itself only against a leader of the tail that it follows.
That costs one round trip, or at a small K the wait for n - K + 1 sites, and nothing in a move with all disks. `test_a_move_without_a_disk_makes_the_sites_check_the_log` shows it.

**Tests.** `test_an_entry_that_no_archive_has_is_not_acknowledged` and `tests/store/test_etcd_moves.py`, where the limit is an expected failure.
