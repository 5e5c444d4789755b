# A log repair took the quorum from a rejoining cluster

An independent tester (a model) found it by reading the code. A repair stops the replica's etcd member, and the reads of a replica that rejoins as a
learner can start one.

**Fix.** Such a repair waits up to 300 s for the learner's promotion, which is also its cost. **Limit.** If the third replica is down, or the
replica's own replay meets the damage, etcd still has no quorum until the repair ends.

**Test.** `test_a_repair_waits_for_a_learner_that_the_quorum_needs`.
