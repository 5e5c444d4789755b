# A model with a changed link was exported

**Found by:** an independent tester of the operator's tools (a model), by reading the code.

**How it showed:** In a test, a kept model's `latest` was redirected to its first epoch's file, and the export succeeded.

**Cause:** The digests covered only a link's name.

**Fix:** The content digest covers its target.

**Cost:** None. No release has stored such a digest.

**Test:** `test_a_model_with_a_changed_link_target_is_not_exported`.
