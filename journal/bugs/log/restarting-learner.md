# A replica that kept restarting delayed another's rejoin

Found by an independent tester of host faults (a model). Two of five replicas started on empty disks. One had no room for etcd's files, and was
restarted after each exit. The healthy one needed 37 to over 70 s to rejoin, instead of 15 s.

**Cause.** etcd allows one learner. [The timeout of another's learner](slow-learners.md) was kept by member ID, which each restart replaced.

**Fix.** It is kept by peer URL, until the waiting replica has added its own learner. That can still take the timeout of 30 s.

**Test.** `test_a_learners_timeout_outlasts_its_restarts_but_not_the_rejoin`.
