# An unconfirmed rehearsal had no model, and a Slurm site's model a dangling link

**Found by:** an independent tester of the trainers (a model).

**How it showed:** `export-model` failed on a rehearsal whose `max_epochs` left no room for a confirmation. At a Slurm site, an
exported link pointed into the removed job directory.

**Cause:** The rehearsal stopped its agent at the study's end. The agent made links relative only if they pointed into its own
path of the checkpoint.

**Fix:** The rehearsal waits until the winner is kept or its training has failed. `job.sh` makes links into the job's checkpoint
relative.

**Test:** `test_rehearsal_without_a_confirmation_leaves_a_model` and
`test_links_in_a_slurm_checkpoint_resolve_outside_the_job_directory`.
