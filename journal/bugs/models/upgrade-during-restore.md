# Models of 0.3.0 were misjudged around a copy or restore

**Found by:** an independent tester of the kept models (a model), on processes of 0.3.0 and of the upgrade.

| How it showed | Cause | Fix |
|---|---|---|
| A model that was partly copied at the first upgraded start counted as damaged once it was complete. This was a regression. | Its first hash was trusted. | The hash stores the size. A model that has grown since is exported, with a warning that it cannot be verified. |
| A model that was still empty then was withheld permanently. This was a [regression](upgrade-exports-empty-model.md) too. | The result of that test was stored. | Each read of the record repeats it. |
| A model was missing then, and was trained again. A partly restored original then replaced the intact new one. | Without digests, any directory counted as restored. | Only a verified model replaces a usable one. |
| After a second end, `studies/` from before the upgrade brought back a withheld diverged model. | The merge did not recognize the withheld entry, and dropped `needs_ledger_check`. | It matches the stored names, and keeps that flag. |

**Rejected:** Hashing a grown model again would make a temporary extra file part of its digest.

**Cost:** An optional field. Damage that enlarges a model of 0.3.0 gives a warning instead of a refusal.

**No fix:** Nothing tells a complete restore of a model without digests from a partial one, so the site keeps exporting the retrained model after either.
The tester's script still reports that, and `test_a_restored_model_of_format_3_replaces_a_retrained_one` is expected to fail. The restored files are not deleted.

**Open:** A later tester (a model) damaged a model after its late copy had ended. The export accepted it, without a warning once the late file was deleted, because the partial digests matched again.
Hashing the grown model was not built: the end of a copy and a temporary extra file look the same, so deleting such a file would make an intact confirmed model count as damaged.
`test_a_model_that_was_completed_after_the_upgrade_is_verified` is expected to fail.

**Test:** `tests/site/test_migrated_model_restores.py`.
