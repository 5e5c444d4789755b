# An exported model had a dangling link

**Found by:** an independent tester of the API (a model).

**How it showed:** A checkpoint had a relative link to pretrained weights outside it. `export-model` exited with 0, and the link did not resolve.

**Cause:** The export copied the link's text to another directory.

**Fix:** The export makes such a link absolute if it resolves from the trainer's working directory. The checkpoint itself stays unchanged, because a trainer in
a container can resolve the link differently. A link whose target no longer exists is copied as it is.

**Cost:** Two directory listings per export. The linked file is not copied.

**Test:** `test_a_relative_link_out_of_the_checkpoint_resolves_in_the_export`.

**Second round:** An independent tester of the clients and connectors (a model) showed the same under the Slurm example, where the link is relative to the job's directory.
`job.sh` now makes it absolute. Test: `test_links_in_a_slurm_checkpoint_resolve_outside_the_job_directory`.

A tester of that fix (a model) showed that each rewritten link reset its directory's mtime, so a trainer resumed from an older directory, and released 0.460 for 0.480.
The rewrite of absolute links had the same mistake. Both now keep the times. Test: `test_a_slurm_job_keeps_the_modification_times_when_it_rewrites_a_link`.
