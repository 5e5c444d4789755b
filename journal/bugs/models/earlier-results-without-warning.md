# Results and models of earlier releases were exported without their warnings

**Found by:** a tester (a model), as bug 217, and in a review of the known issues.

**How it showed:** A provisional result of 0.4.0 had no warning. A model of 0.3.0 lost its warning once the agent had hashed it, and a checkpoint of 0.3.0 was never hashed.

**Cause:** Such a result has no status. A digest from the upgrade says nothing about earlier damage.

**Fix:** A result without a status counts as provisional, as in `site report`. A model of 0.3.0 always has its warning. A checkpoint is hashed when it is adopted, so later damage restarts its trial.

**Still open:** damage before the upgrade. A damaged file and an intact one with those bytes are the same input, so only discarding all of them would help, and stored work must open whole. For a checkpoint, that would cost only its trial's training.
`test_a_model_of_format_3_that_was_damaged_before_the_upgrade_is_not_exported` is expected to fail again; it had been deleted without a fix.

**Cost:** The first start reads each checkpoint of 0.3.0 once.

**Tests:** `test_an_earlier_result_and_its_hashed_model_get_their_warnings`, and a case of `test_only_a_whole_checkpoint_is_migrated`.
