# A confirmed model was lost across file systems

**Found by:** an independent tester who reproduced earlier leads (a model).

**How it showed:** With `studies/` or `checkpoints/` linked to another file system, the site had no model or a retrained one, and
`site status` exited with 0.

**Cause:** The model was moved with `rename`. The error was only logged, and the checkpoint was then deleted with its trial.

**Fix:** The model is hard-linked, or else copied, and flushed. After any failure the site raises an alarm, keeps the checkpoint
beyond its trial and across restarts, and retries. Deletions rename within their own directory.

**Cost:** An agent that cannot record a study's end in `studies/` exits with that error, and receives the end again at its next
start.

**Test:** `test_a_model_is_kept_across_file_systems`, and the test after it in `tests/site/test_kept_models.py`.
