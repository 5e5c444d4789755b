# A healthy replica exited because of another's etcd member

An independent tester (a model) found it by reading the code. A replica that read through a diverged remote member saw its log contradicted, and
compared only its local member with the others.

**Fix.** If a remote member's keys differ from another's, the replica uses another member. **Cost.** While they differ, a replica whose own log is
wrong exits only once a majority of the replicas contradicts it.

**Test.** `test_a_replica_that_reads_through_a_diverged_remote_member_continues`.

The comparison of etcd members, and its tests, were later [deleted](../../decisions/old-disks.md).
