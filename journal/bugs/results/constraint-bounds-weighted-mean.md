# A constraint bounded an undisclosed weighted mean

**Found by:** a model tester in the role of a researcher (bug 163).

**How it showed:** With `metric = "auc"`, `latency_ms <= 60` was confirmed at 46.5 ms. The mean over the sites was 70 ms, and no output mentioned weights.

**Cause:** The planner lowers the weights of sites with few positives, and a site has one weight for all values of a study.

**Fix:** A study with constraints gets no such weights. Where weights differ, by that rule or by `record_cap`, `plan` and the result's summary say so.

**Rejected:** A weight per metric. It changes the plans, the sites' charges and the audit.

**Cost:** Such a study has more noise, and `create` can refuse one that it accepted before. `record_cap` then restores weights.

**Tests:** `test_a_constraint_keeps_the_weights_equal`, `test_the_summary_discloses_unequal_weights`.
