# Trainings inherited an outdated directory from their runner

**Found by:** an independent tester of the clients and connectors (a model).

**How it showed:** After `mv site site.old; mv site.new site`, trainings ran the new code on the old records, and a study completed with 0.301 for 0.800.
After the directory was deleted and restored, or a `PYTHONPATH` directory was mounted late, every health check failed although `preflight` passed.

**Cause:** A training is a fork of its slot's runner, and inherits its working directory and import caches. Only 300 idle seconds replaced a runner.

**Fix:** The agent replaces a runner if the policy's directory has another inode, and after a training that exits with an error or gives an invalid result.
After a timeout it keeps the runner, because starting one in a hung mount would block the agent. A relative `--policy` is made absolute at the start.

**Rejected** on paper: A `chdir` in each training would undo that of a preloaded module, and leave the import caches.

**Cost:** One `stat` per training, which waits without a timeout on a hung mount. The training after a failure imports its libraries again, as does each probe after a failed one.

**Tests:** `tests/site/test_stale_runner.py`. The tester's scripts pass.
