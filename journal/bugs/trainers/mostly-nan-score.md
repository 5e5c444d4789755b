# The documents promised the worst score for mostly NaN predictions

**Found by:** an independent tester of the trainers (a model).

**How it showed:** 60% NaN predictions gave an accuracy of 0.4.

**Cause:** The reference confused two rules: each NaN prediction is the worst for its own record, and mostly NaN predictions get a
diverged run's delay.

**Fix:** The reference states both. The code stays: with the worst score from 50% on, one record would move a score by 0.5, where
the site is charged for 1 / `validation_records`. That would break the budget promise, which takes precedence.

**Test:** `test_one_nan_prediction_moves_no_later_rung_by_more_than_its_charge` holds the bound.
