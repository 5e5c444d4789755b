# Small logits got a trainer refused

**Found by:** an independent tester of the trainers (a model).

**How it showed:** Two-column logits near 0, at the lowest learning rate, failed the first check for `auc` because their rows do
not sum to 1.

**Cause:** Any two columns within [-0.02, 1.02] were taken for two independent sigmoids, which define no order.

**Fix:** A negative value rules sigmoids out. For values within [0, 1], the check trains other settings, and refuses the trainer
only if none gives a value outside. No score changes.

**Cost:** Refusing two sigmoids takes up to 8 more short trainings, and one per corner of the settings.

**Test:** `test_two_columns_within_the_unit_range_need_logits_at_some_setting`.
