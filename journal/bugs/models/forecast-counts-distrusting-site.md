# The forecast counted a site that could not pay

A tester (a model) found it (bug 193). With one of four sites distrusting the supplier, `evaluate` forecast a noise of 0.07 and ended without a score.

**Cause.** The plan disregards such a site as an outlier, and the forecast still counted it and its group.

**Fix.** The forecast omits the distrusting outliers that cannot pay. If the others cannot serve the study, by the scheduler's own predicate, `create` and `evaluate` refuse it.
Planning for that site instead would raise everyone's noise about 6 times, which small consortia cannot use.

**Tests.** `test_forecast_omits_the_group_of_a_site_that_cannot_pay` and the next, in `tests/shared_models/test_comparisons.py`.
