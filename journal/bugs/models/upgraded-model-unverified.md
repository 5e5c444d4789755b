# A damaged model of 0.3.0 was exported

**Found by:** an independent tester of the operator's tools (a model).

**How it showed:** After the upgrade, a file of an earlier model was deleted or truncated. `export-model` exited with 0, and the agent never trained that winner again.

**Cause:** Format 3 has no listing digest, and every check skipped a model without one.

**Fix:** The background hash adds both digests to such a model. A missing directory counts as damage without any digest.

**Cost:** The first start reads each earlier model once. Its files at that time count as the original, since 0.3.0 recorded nothing to compare them with.

**Test:** `test_a_damaged_model_of_format_3_is_trained_again`.
