# A return to the replicas' own etcd members never started

Found by an independent tester of the core (a model). While the log was in an external etcd, two replicas got empty data directories. After
the return, no replica led.

**Cause.** The third still had its member's old data, so the others waited to rejoin a cluster that could have no quorum.

**Fix.** A replica marks its member as abandoned in `etcd/state.json` once it follows a leader in an external etcd. Adopting that etcd's tail would be too early, because a foreign
log shows only afterwards. A return then creates a new cluster, which continues the longest archive.

**First version.** It deleted `etcd/`. A tester (a model) kept the external etcd's own files there, and lost them.

**A disk that missed the move** still had its data, and blocked the return in the same way. Each archive now stores a term that it followed in an external etcd, and each member
the log's term at its creation. A member that is older than any replica's external term is abandoned, and no replica joins it meanwhile
(`test_etcd_data_that_missed_a_move_does_not_prevent_the_return`). Comparing the tails' digests instead cannot tell which of two is the older.

**Test.** `test_replicas_return_to_their_own_members_after_two_disks_were_replaced`.
