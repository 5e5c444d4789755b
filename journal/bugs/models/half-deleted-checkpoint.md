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

**Cost:** The checkpoint format changes, and each rung lists the checkpoint's files a few times. A damaged checkpoint of 0.3.0 or
earlier looks like a whole one, so it gets a manifest only if it is the trial's only one, is not empty, and the ledger has a score
other than NaN or the worst for every rung up to it under the current roster. Other trials train from epoch 0. So do those that
0.2.0 started after a roster change, because their seed has changed. `tests/site/test_checkpoint_migration.py` has the cases.

**Test:** `tests/site/test_checkpoint_interruptions.py` continues from a copy of the data directory before each file operation,
also with every unflushed file truncated. `tests/deployment/test_random_site_faults.py` compares real releases and models with
plaintext.

**Time:** A resumed rung that only writes 2,000 small files took 1.27, 1.27 and 1.94 s before, and 1.47, 1.74 and 3.02 s after. With one file it
took 22 to 33 ms, and 33 to 45 ms. These are medians of 5, from three alternating runs on a loaded machine.
