# The dashboard misdescribed the intervals of reported metrics

**Found by:** an independent tester of the clients and connectors (a model), by reading the code.

**How it showed:** A footnote said that the intervals cover only the privacy noise.

**Cause:** It omitted the terms that `_pool_metrics` adds for missing groups and the training seed.

**Fix:** The footnote names them. The same commit documents another of that tester's findings: a `--job-name` among the options of the Slurm example's `submit.sh` hides the job from it.
The script does not refuse that option.

**Test:** None. Only text changed.
