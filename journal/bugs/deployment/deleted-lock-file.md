# Deleting a lock file admitted a second agent

**Found by:** an independent tester who reproduced earlier leads (a model).

**How it showed:** After `agent.lock` was deleted, `site status` called the agent stopped, and a second one opened the same
ledger. A replica's `log.lock` had the same flaw.

**Cause:** The lock was on a file that can be replaced.

**Fix:** Agents and replicas also lock the directory itself. The file's lock stays, against earlier releases and for network file
systems.

**Test:** `tests/site/test_directory_lock.py`.
