# An outage of trainers counted towards `max_seconds`

**Found by** an independent tester of the clients' history (a model). Two of four sites suspended their trainers for 60 s. A study with `max_seconds = 55` ended during that wait, after 2 of 8 trials.

**Cause.** The running time stopped only for disconnected sites.

**Fix.** It stops whenever the study cannot run: if the connected sites that have not declined it cannot serve it, if the log awaits a new roster, or if it is idle because its search fails,
its model files are lost or no worker has asked for a job within its `lease_seconds`. A first version required a lease, and so also stopped the time between a healthy worker's jobs.

**Cost.** A joint study with `max_seconds` and no worker now waits for one, and does not end. The time until an outage is noticed still counts, such as a dead worker's lease.

**Tests.** `tests/commands/test_running_time.py`.
