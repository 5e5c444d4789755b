# An outlier's new key raised an extension's share

**Found by:** a tester (a model), by reading the code. It was shown in a test, not on real processes.

**How it showed:** Where every group is needed for K, an extension's `budget_fraction` was computed as 1,000 instead of 0.02.

**Cause:** The plan's outliers are roster positions, and a new key has a new one. That site's small budget then set the share.

**Fix:** Outliers are matched by name, as in the sites' shares.

**Test:** `test_an_outlier_with_a_new_key_does_not_raise_an_extensions_share`.
