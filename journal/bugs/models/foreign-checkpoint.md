# A trial resumed from another study's checkpoint

**Found by:** an independent tester of the site (a model).

**How it showed:** After a log restore, a new trial had a lost trial's id and settings. An agent that exited before it deleted the
lost checkpoint resumed a study of one dataset from the model of another.

**Cause:** A checkpoint's key had only the trainer's name and the settings.

**Fix:** The key covers the study's name and creation id, the dataset, the trial's number and id, and the trainer's `function`,
`command` and `environment`.

**Cost:** An edit of one of those three policy keys makes the open trials train from epoch 0.

**Test:** `tests/site/test_checkpoint_identity.py`.
