# `sensitivity` was wrong for tied scores

**Found by:** an independent tester of the clients and connectors (a model).

**How it showed:** A tree gave all positives and 30% of the negatives one probability. It scored 0.000 for a true 0.333, and the
study recommended a model near chance.

**Cause:** The window's ramp was applied to each positive record's mid-rank. That is exact only for a linear function, as for the
AUC.

**Fix:** The ramp is averaged over the record's interval of tied ranks. One negative record moves each end of that interval by at
most 1/q, so the charge stays.

**Cost:** A study that runs across the upgrade has scores of both kinds, which differ only with ties.

**Test:** `test_sensitivity_is_the_mean_of_the_roc_curve_with_tied_scores`. The tests of the per-record bound draw tied scores and
padded classes.
