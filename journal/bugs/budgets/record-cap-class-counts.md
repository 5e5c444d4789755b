# With `auc`, `record_cap` weighted by class counts

**Found by** an independent tester of the site agent (a model): 0.933 was released for 0.800.

**Cause.** The planner divided the metric's effective record count by the cap.

**Fix.** It divides `validation_records`.

**Cost.** With a class metric, a cap no longer lowers the noise that a site with few positives sets. The default weights do that.

**Test.** `test_record_cap_counts_validation_records_whatever_the_metric`.
