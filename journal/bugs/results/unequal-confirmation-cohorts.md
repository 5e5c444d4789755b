# A group that missed one confirmation decided against the baseline

**Found by:** an independent tester of the clients (a model).

**How it showed:** One agent restarted during the baseline's confirmation, which removed a group that scores high. Settings that were 0.05
worse at every site won, with a gain of 0.049. In a second case, settings that crash one site removed a group that scores low, and won in 5 of 6 studies.

**Cause:** The intervals allowed for unfinished sites, but the choice compared bare estimates over different groups.

**Fix:** A first confirmation is attempted again if it lacks a group that its counterpart has, and a uniform offset could reverse their order. While the groups
differ, a candidate must lead the baseline by one standard deviation of that difference, from the model's offsets. Both cases pass on real processes.
In the first, the site was still down for the repeat, so the margin decided.

**What lost:** A lead for any score of those groups, on paper. One late group of three would need a gain of up to a third of the range.

**Cost:** Further confirmations, within the usual three attempts. A better candidate that one group never finishes can lose to the baseline, and the summary then says that
other settings may be better. A group that differs by more than its modelled offset can still reverse the order.

**Tests:** `tests/search/test_unequal_cohorts.py`.

**Without a baseline:** See journal/bugs/results/crashing-settings-win.md.
