# A model that changed before its digest was exported

**Found by:** an independent tester of the models (a model).

**How it showed:** The agent was killed while it hashed a 2 GB model, and a file was then overwritten with zeros. After the restart, `export-model` wrote that file, without an alarm.

**Cause:** The hash had moved to the background, so that its time would not show a divergence. It trusted whatever the files held when it ran.

**Fix:** A model is kept with a key of its files' mtimes in whole seconds, which must match until it has a digest, and again after the hash.
No file may be over 1 ms newer than the newest at that time: a write advances an mtime, and a backup only rounds it.

**Failed attempt:** With nanoseconds, the same tester's intact model from a tar backup counted as damaged. Whole seconds alone missed a write in the second of the trainer's.

**Cost:** Two optional fields. A copy that loses the mtimes of a model without a digest counts as damage, so the site trains the winner again.

**Open:** Before the hash, damage that keeps the sizes and mtimes is not detected, nor is damage that keeps the sizes while the model is still in `checkpoints/`.
Hashing before the report was built, and [showed a divergence](bug-model-copy-shows-divergence.md) as the copy did. It would also only shorten the interval, since the trainer supplies no digest.

**Test:** `test_a_model_that_is_overwritten_before_its_digest_is_damaged`, `test_a_model_that_is_overwritten_during_its_hash_is_damaged`, and
`test_damage_in_the_second_of_the_save_is_detected`, which is expected to fail with an unchanged mtime. The tester's script passes.
