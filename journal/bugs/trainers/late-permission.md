# A disk stall let a pruned trial start

**Found by:** a tester (a model), as bug 156.

**How it showed:** The deletion that permits a trainer's call blocked for 25 s. The trial was pruned meanwhile, and its trainer was then called.

**Cause:** The permission had no expiry.

**Fix:** The agent marks the request, checks its lease, and then deletes the file. The child knows the last time at which the file was unmarked, so it bounds the check's age by its own clocks. From 0.4 s on, it asks again.

**Rejected** on paper: timing from the child's request, which a busy event loop would exceed every time; and an expiry on the agent's clock, which a trainer in another time namespace does not share.

**Cost:** One more write per call, and a `stat` every 2 s during a training.

**Tests:** `test_a_late_permission_starts_no_training`.
