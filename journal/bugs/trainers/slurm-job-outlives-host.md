# A Slurm job outlived a restart of the agent's host

**Found by:** an independent tester of the clients and connectors (a model).

**How it showed:** The agent and all its descendants were killed, and the study was cancelled. The job ran on, and its checkpoint
and predictions stayed on the shared file system.

**Cause:** `submit.sh` removed only an earlier job of the same trial.

**Fix:** Each job records the agent's scratch directory of its training. `submit.sh` removes this agent's jobs whose directory is
gone, and an agent that finds an interrupted training runs the health check at once, so that the script runs.

**Cost:** One health check per trainer after each kill, in an idle slot.

**Test:** `test_restart_after_a_power_loss_removes_only_this_agents_slurm_jobs`, with stand-ins for Slurm's commands.
