# An isolated leader kept its term through an external etcd

Found by an independent tester of the operator's tools (a model). A leader without sites or peers, or a replaced one, still sent heartbeats.

A leader resigned only to a peer that it could see. With an external etcd it now resigns, and is no candidate, while it reaches neither a majority of
the replicas nor K sites. So a lone replica without K sites accepts no command.

Test: `test_a_leader_that_reaches_only_an_external_etcd_is_replaced`.
