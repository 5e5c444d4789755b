# A rollback of every replica released a trial and rung again

**Found by** a review of [the restore's fix](repeated-releases.md) (a model). With K = 2 of 8, four sites that had been offline
released 13 evaluations again, while the four that had seen the first releases were connected.

**Cause.** A site that had seen a lost entry refused the leader, but did not tell it why. Only a new roster made the leader look for lost entries.

**Fix.** A site sends its position also to a leader that it refuses. Once more than c sites, and at least two, show entries that the log
lacks, the leader logs `LogRestored`. That ends the unfinished trials, and stops every study until the roster is reissued. A deposed
leader gets such reports too, but cannot append.

| Rejected | Problem |
|---|---|
| Stop at the first report | One faulty ledger, or the colluders, could stop the consortium under every roster |
| After a restart, wait for n - K + 1 sites | P4 requires releases from any K |

**What remains, and why.** Take K sites that went offline at the time of the disks' copy. They and the replicas have the same state after a
rollback as after a power cut at that time, in which P4 requires a release. So they repeat it, until enough other sites connect. With
2K > n + c and intact ledgers, every quorum has a site that confirmed the lost release. Otherwise run `log restore` after a rollback.
A site that has seen a lost commit, but no lost update, reports nothing. Nor does one whose roster is newer than the replicas'.

**Cost.** After a detected rollback, the sites that saw no lost entry wait for the new roster too.

**Tests.** `tests/virtual/test_rolled_back_log.py`.

**Fixed later.** The leader now [waits for n - K + 1 sites](../../decisions/old-disks.md) if no majority of disks is verified, and compares their locks too.
