# With syncs of 1 s, a responding majority elected no leader

Found by an independent tester of slow parts (a model). Nothing was released for 70 s, and evaluations were abandoned.

**Cause.** Raft's election timeout was 400 ms, and a vote follows a sync. The timeouts of probes, requests and heartbeats were fixed too, and a probe's timeout was reported as "it is starting".

**Fix.** [All of them follow the measured syncs](../../decisions/slow-disks.md) of a majority. The tester's script then had 16 releases and no abandonment, and 10 with three slow replicas.

**Tests.** `tests/store/test_slow_disks.py`.
