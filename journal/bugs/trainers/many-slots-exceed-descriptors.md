# Hundreds of slots exceeded the descriptor limits

**Found by:** a tester (a model), as bug 203.

**How it showed:** From about 500 slots the agent exited with "Too many open files". With a higher limit, trainings failed without output.

**Cause:** Only replicas raised their soft limit. The runner's socket keeps the agent's descriptor number, which `select` refuses from 1,024 on.

**Fix:** The agent raises its soft limit to at most 65,536, and refuses `training_slots` that the hard limit cannot hold. The runner uses `poll`.

**Cost:** Trainers inherit the higher limit.

**Tests:** `tests/site/test_many_slots.py`.
