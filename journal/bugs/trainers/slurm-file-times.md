# A Slurm job resumed from an older file

**Found by:** an independent tester of the clients and connectors (a model).

**How it showed:** A trainer with `max(paths, key=os.path.getctime)` released 0.440 for 0.460 under the Slurm example.

**Cause:** `job.sh` copies the checkpoint after [the agent has ordered its ctimes](../models/checkpoint-file-times.md).

**Fix:** `job.sh` orders them again.

**Cost:** 20 ms for each of the newest 64 entries. Sites must copy the script again.

**Test:** `test_a_slurm_job_gets_change_times_in_the_order_of_modification`. The tester's script, with mock Slurm commands, passes.
