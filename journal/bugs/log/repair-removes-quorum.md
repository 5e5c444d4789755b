# A log repair took the quorum from the cluster

An independent tester (a model) found it by reading the code. A repair stops the replica's etcd member for as long as it copies the log. With the third
replica down or a learner, etcd had no quorum meanwhile. Two damaged replicas could also stop together.

**First fix.** A repair waited up to 300 s for a learner's promotion. That left out a third replica that is down, and damage that the replica's own
replay meets.

**Fix.** A repair starts only while the others have a quorum without this replica, and lower names go first. Until then the replica keeps
running, and reads the damaged entries from a replica with the same hash chain. The other archives no longer have to be intact, or three replicas with
different damage would never start.

**Rejected, not built.** Replacing the file under a running store: other readers open it by name, and could pair the old file with the new
write-ahead log. Overwriting only the damaged rows does not repair SQLite's own structures.

**Cost.** The file stays damaged, and the replica not ready, for as long as the quorum needs it.

**Limit.** A replica that cannot open or write its file still repairs it at once, without its member. If another replica is down, the log then stops for the time of the copy
(`test_a_replica_that_cannot_open_its_archive_keeps_the_quorum`, expected to fail).
Two remedies were rejected on paper, because each weakens durability to shorten an outage that needs two faults:

- **Start on an empty archive, and let the follower copy the log.** The restart marker would have to verify a disk that lacks acknowledged entries, and the damaged file's intact entries, which can be the last copies, would not be read.
- **Run the member during the repair.** With a status, its partial archive would count when the others choose the longest one or declare an entry lost. Without one, they would not learn its generations, by which they recognize an old disk.

**Tests.** `test_a_repair_waits_for_a_learner_that_the_quorum_needs` and
`test_replicas_that_the_quorum_needs_read_damaged_entries_from_each_other`.
