# A rejoining member took its removed voter's ID

Found by a tester (a model). One of five replicas was cut from three others, and a fifth started on an empty disk. It looped, and exited.

**Cause.** A joining etcd asks the other members for the member list, in the order of their URLs, and takes its ID from the first answer. The cut member had not
applied the replacement. So an empty member ran under a voter's ID, which Raft's safety forbids.

| Option | Result |
|---|---|
| Omit that member from `--initial-cluster`, or reorder it | etcd requires every member's exact URL, and sorts them itself (from memory of its source; not run) |
| Wait until every reachable member knows the new ID | Safe, but the replica stays out for as long as the cut lasts |
| **Also ask the cut member's replica to stop it meanwhile** | Chosen. A member without a Raft leader serves nothing, and it is down for about a second |

The supervisor also compares the running member's ID with the one that it added, and rejoins if they differ. A member without a leader no longer delays readiness.

The first version asked the members' client ports. A member that restarts while it is cut serves only its peer port, so the check now asks that, as etcd does.

**Tests.** `test_a_member_does_not_join_while_a_cut_member_lists_its_former_id` and `test_an_outdated_member_stops_until_the_other_has_joined`.
