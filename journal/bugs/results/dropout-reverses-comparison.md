# A dropout reversed the verdict of `evaluate`

**Found by:** a model tester who tried to break the fix of bug 162.

**How it showed:** One of 10 sites stopped after it had scored both models, while another was still scoring. `evaluate` called a model of accuracy 0.625 better than one of 0.80, and named no missing site.

**Cause:** A site that has finished and then drops out counts as covered, since its score cannot cause its absence. A study can afford that: its search has compared the groups, and it repeats a confirmation
that has lost over 30% of the weight. A comparison does neither, so half of the sites had only the prior of a group's offset.

**Fix:** Up to 48 sites, a comparison treats a dropout like an offline site. The intervals allow for any score in its group, and the summary names that group.

**Rejected:** The same at any size. At 240 sites, 5% of dropouts split about a fifth of the groups, so no difference below 0.25 would have a verdict. Those groups are a random sample there.

**Cost:** Up to 48 sites, a dropout makes a small difference inconclusive. The summary still gives the difference at the other sites.

**Tests:** `tests/shared_models/test_comparison_dropouts.py`.
