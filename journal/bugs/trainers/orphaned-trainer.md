# An orphaned trainer wrote into the next training's checkpoint

**Found by:** an independent tester of the trainers (a model).

**How it showed:** The agent and its runner were killed. The command ran on at the checkpoint's fixed path, so the restarted
training had about 59 epochs instead of 30.

**Cause:** Only the runner held the trial's lock and knew the training's processes.

**Fix:** Each runner has an id in its environment that starts with the data directory's. Before it trains, an agent stops every
process with such an id, their descendants and the sessions that they lead. It does the same when one of its own runners dies, now
with SIGTERM first. The trainer also inherits the lock, and gets SIGTERM when the runner ends.

**Rejected:** A stored session id misses workers in sessions of their own, as under `torchrun`, and can name another process after
a reboot.

**Cost:** After such a kill, the first training waits up to `stop_grace_seconds`. A process that a daemon starts for the trainer,
such as a Docker container, has neither the id nor the lock, so the trainer must stop it.

**Test:** `tests/site/test_orphaned_trainings.py`.
