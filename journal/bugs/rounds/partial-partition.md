# One cut link blocked the handover

Found by an independent tester of the core (a model). A leader without sites kept its term, because it was cut from the follower that had them.

Priorities travelled only on direct links. Each replica now relays those that it sees.

Test: `test_a_third_replica_relays_a_higher_priority`.
