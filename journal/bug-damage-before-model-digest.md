# A model that changed before its digest was exported

**Found by:** an independent tester of the models (a model).

**How it showed:** The agent was killed while it hashed a 2 GB model, and a file was then overwritten with zeros. After the restart, `export-model` wrote that file, without an alarm.

**Cause:** The hash had moved to the background, so that its time would not show a divergence. It trusted whatever the files held when it ran.

**Fix:** A model is kept with a key of its files' mtimes in whole seconds, which must match until it has a digest.

**Failed attempt:** With nanoseconds, the same tester's intact model from a tar backup counted as damaged.

**Cost:** An optional field. A copy that loses the mtimes of a model without a digest counts as damage, so the site trains the winner again.
Damage that keeps the sizes and mtimes, or that happens during the hash or in the second of the trainer's write, is still not detected.

**Test:** `test_a_model_that_is_overwritten_before_its_digest_is_damaged`. The tester's script passes.
