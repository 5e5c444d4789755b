# The intervals of reported metrics omitted the seed

**Found by:** a model tester in the role of a researcher (bug 164).

**How it showed:** 15 of 32 intervals covered the mean over seeds.

**Cause:** Their own estimator assumed no seed effect until three confirmations had shown one.

**Fix:** They use the [common posterior](../../decisions/mean-over-all-sites.md), with a prior of the seed's effect that flattens with each repeat. 28 of 32 now cover.
The prior is wider than the score's, since no search has measured these metrics, and a sensitivity on the digits varied from 0.71 to 0.84.

**Cost:** At 12 sites, one confirmation's interval is 0.19 wide near 0.5, even without a seed effect. `study confirm` narrows it.

**Test:** `test_reported_metrics_keep_an_interval_and_include_the_seeds`.
