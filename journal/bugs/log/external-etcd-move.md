# A rolling move to another etcd gave two leaders

Found by an independent tester of the operator's tools (a model). The first replica with `--etcd-endpoint` led there, the others kept
their leader, and the studies that those acknowledged were lost.

Starting a log in an empty etcd needed only an answer from every replica. Each now reports its etcd cluster and key prefix. The log starts once all
are equal, and a replica of a minority does not lead. `status` fails with two leaders. The cost is an outage from the second restart to the last.

Test: `test_replicas_that_move_to_another_etcd_in_turn_lose_nothing`.
