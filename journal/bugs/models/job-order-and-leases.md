# Jobs were withheld, unlimited or out of order

A tester (a model) found three faults with random commands and failovers (bug 194).

| Fault | Cause | Fix |
|---|---|---|
| After each failover, no worker got a job for 30 s | A new leader knew no lease, so it reserved every pending job | A job's first lease is logged (`JobLeased`, format 6). Only those jobs are reserved, for their own `lease_seconds` |
| 300 external requests became 300 jobs | The driver queued every outstanding request | It queues `concurrent_trials`, and keeps those that have a job |
| A proposal started before an enqueued configuration | Trained steps were sorted to the front | A proposal waits for the enqueued configurations' jobs |

Reserving for the asking worker's `lease_seconds` needs no record, but with the default it still withholds jobs that nobody has. The record costs one commit per job.

**Tests.** The last three of `tests/shared_models/test_jobs.py`.
