# An outage of trainers counted towards `max_seconds`

**Found by** an independent tester of the clients' history (a model). Two of four sites suspended their trainers for 60 s. A study with `max_seconds = 55` ended during that wait, after 2 of 8 trials.
A second tester (a model) showed the same for a plain outage beside a connected site that declines the study.

**Cause.** The running time stopped only if the connected sites could not serve the study, whether or not they had declined it.

**Fix.** It stops if the connected sites that have not declined cannot serve the study, if the log awaits a new roster, or if the study is idle because its search fails, its model files are lost or its end awaits a lease.

**Tried and undone.** It also stopped while no worker asked for jobs, and while a dataset had no group. Neither is an outage that passes by itself, and the last release lets `max_seconds` end such a study.
An existing test and another bug's script showed that.

**Cost.** The time until an outage is noticed still counts.

**Tests.** `tests/commands/test_running_time.py`.
