# A rejoin failed because of a member that was cut off

Reported by an independent tester of the core (a model). With five replicas, a new etcd member fetches the member list from the first member that
answers. If that one is cut from the majority, its list lacks the learner, etcd exits, and after six exits so did the replica.

etcd sorts the addresses, so the order cannot be chosen. The replica now reports that its rejoin is blocked, and a member without a Raft leader stops
until that has passed. Such an exit does not count as a failure.

Test: `test_a_member_without_a_leader_stops_while_it_blocks_a_rejoin`.
