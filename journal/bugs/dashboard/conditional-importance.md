# Conditional settings distorted the importances

**Found by:** the measurements in journal/decisions/api.md (a model).

**How it showed:** One study had an error of 0.45, against 0.13 without weights. On uniform samples of three settings, true shares of 0.8
and 0.2 came out as 0.53 and 0.47.

**Cause:** All trials without a setting share one bin, which counted as a dense region, so they lost most of their weight.

**Fix:** Densities are relative to the uniform one, and an inactive setting has 1. On ten new searches of `ConditionalOptimizers`, the mean
error fell from 0.21 to 0.18 (0.23 without weights). Twelve searches without conditional settings have 0.21, and up to 0.48. The original
study was not available; in its 12 settings the same change had gained only 0.02.

**What lost:** Raking to uniform marginals (0.18 to 0.25 on the ten searches) and kernel densities (0.16 to 0.24) were not clearly better.

**Cost:** None.

**Test:** `test_trials_without_a_conditional_setting_keep_their_weight`.
