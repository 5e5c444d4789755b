# One hung etcd member stopped the consortium

Found by an independent tester of the operator's tools (a model). The first endpoint answered probes, but applied no write.

The route depended only on probes. A member whose request takes over 0.5 s is now avoided for 30 s. Requests in flight are not cancelled for that, or
a cluster of slow members would finish none.

Test: `test_a_member_that_answers_probes_but_no_write_is_avoided`.
