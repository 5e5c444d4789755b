# A slow group's other preference was never tested

**Found by:** a model tester, at 8, 12 and 20 sites without a fault.

**How it showed:** One slow site kept its group out of five in six releases. Results were confirmed 0.05 to 0.10 below the best settings that the study had tried.

**Cause:** The forecasts gave that group the others' preference and a constant offset, and the rule let only a tenth of a small error depend on the settings. So no distant candidate was a rival, and a rival at K sites lacked the group again.

**A first fix** assumed an error for every rare group, of 0.5 times the norm of their weights beyond 0.05. It was tuned on its own seeds, left a fifth of 25 sites uncovered, and made unseen consortia take 102 h instead of 79.
An error of 0.1 times the sum of the weights had changed almost nothing, and 0.6 times the sum beyond 0.2 had covered only the case of 8 sites.

**Fix:** The search measures that preference, and aims at the mean over all sites. [The decision](../../decisions/group-preferences.md) has the options and their numbers. On real processes, none of the tester's 18 studies was wrong with its first version.

**Cost:** Those consortia take 80 h.

**Tests:** `tests/scheduling/test_opposed_groups.py` and `tests/search/test_preferences.py`.
