# A half-deleted checkpoint was resumed

**Found by:** an independent tester of the trainers (a model).

**How it showed:** SIGKILL during the deletion of the previous rung's checkpoint left 999 of its 2,000 files. The trainer was
called with them, and the release was 13 `noise_sd` off.

**Cause:** A directory named `<key>-<epochs>` counted as a checkpoint, and was deleted under that name. The runner and the slot
each chose a checkpoint by themselves.

**Fix:** Only `manifest.msgpack` names a checkpoint. It is written atomically after the content is flushed under a unique name,
and holds the trial, the epochs and a digest of the files' names and sizes. The digest is checked on the checkpoint and on each
working copy, and any doubt means epoch 0.

**Rejected:** A hash of the contents would read every byte twice per rung, and guards against no interruption that the flush does
not.

**Cost:** The checkpoint format changes. Checkpoints of 0.3.0 and earlier have no manifest, and a damaged one looks like a whole
one, so trials that are open at the upgrade train again from epoch 0. Each rung lists the checkpoint's files a few times.

**Test:** `tests/site/test_checkpoint_interruptions.py` continues from a copy of the data directory before each file operation,
also with every unflushed file truncated. `tests/deployment/test_random_site_faults.py` compares real releases and models with
plaintext.
