# A model that changed before its digest was exported

**Found by:** an independent tester of the models (a model).

**How it showed:** The agent was killed while it hashed a 2 GB model, and a file was then overwritten with zeros. After the restart, `export-model` wrote that file, without an alarm.

**Cause:** The hash had moved to the background, so that its time would not show a divergence. It trusted whatever the files held when it ran.

**Fix:** A model is kept with a key of its files' mtimes in whole seconds, which must match until it has a digest, and again after the hash.
No file may be over 1 ms newer than the newest at that time: a write advances an mtime, and a backup only rounds it.

**Failed attempt:** With nanoseconds, the same tester's intact model from a tar backup counted as damaged. Whole seconds alone missed a write in the second of the trainer's.

**Cost:** Two optional fields. A copy that loses the mtimes of a model without a digest counts as damage, so the site trains the winner again.

**Replaced:** That fix missed damage that kept the mtimes, or came while the model was still in `checkpoints/`.
A model now [has its checkpoint's digest from the start](checkpoint-damage-keeps-sizes.md), and the two fields are gone.

**Test:** `test_a_model_that_is_overwritten_before_its_digest_is_damaged`, `test_a_model_that_is_overwritten_before_it_is_kept_is_damaged` and
`test_damage_in_the_second_of_the_save_is_detected`.
