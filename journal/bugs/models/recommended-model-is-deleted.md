# The only copy of a recommended model was deleted after an hour

Two testers (models) found it (bug 185). In one run an outage abandoned the recommended trial's middle rung. In the other, a study was reopened by `confirm` and then cancelled. The view named a file that `model download` no longer found.

**Cause.** The view took the model from the jobs that evaluations had opened. Retention took it from the jobs that later steps may reuse, and each logged queue drops a stopped trial from those.
The view could also name the file of a rung that never got a release.

**Fix.** `find_result_job` returns the job of the recommended trial's last release. The view and `list_referenced_files`, which retention and replication use, both call it, in every state of a study.

**A wrong first idea** was to keep the trial among the reusable jobs. Those decide which steps get a new job index, so an existing log would have replayed with other indices than its `ModelAttached` records.

**What remains.** The recommendation can move to any trial, whose file a replica [keeps while it has the space](../../decisions/model-space.md). Otherwise it is gone. The study's notice then says so, and `confirm` trains it again.

**Tests.** `tests/shared_models/test_result_files.py`.
