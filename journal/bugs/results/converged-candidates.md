# A converged search had no candidate that the slow group prefers

**Found by:** the developer, in 2 of 14 studies of 200 trials after [the fix for a late preference](last-rung-preference.md).

**How it showed:** The slow groups reverse a slope at the last rung. The confirmations showed that, and the posterior believed it. The study still confirmed settings with a regret of 0.05 to 0.12, in 16% of 203 such studies.

**Cause:** The candidates were the search's 32 best trials, and 32 others at growing gaps between their ranks. After 200 trials nearly all of them lie at the fast groups' optimum.
The trials at the other end of the slope have the lowest ranks, where the gaps are widest, so the rule chose the best of a table without them.

**Fix:** From a probability of 30% for a preference on, the decision is computed again with the best trial in each quarter of each setting's range.

| `experiments/opposed_groups/sweep.py --late --trial-count 200`, seeds from 20,000 | Wrong and confirmed | Regret | Confirmations |
|---|---|---|---|
| 203 with opposed slopes | 33 to 7 | 0.022 to 0.011 | 5.2 to 5.4 |
| 204 with opposed optima | 1 to 0 | 0.008 to 0.006 | 5.3 to 5.4 |
| 204 whose groups agree | 0 | 0.002 to 0.001 | 2.5 to 2.4 |

The first version chose by `Ranking.scores`, most of which are outdated forecasts, and left 8. With fresh ones, the test's objective had a regret of 0.006 on 44 seeds, against 0.013 on 36 of them, and 0.033 without any fix.

**Cost:** A second decision in such studies. With the first version, studies of up to 60 trials had the same results, since their table has every trial. In two reference campaigns, the probability stayed below 10%.

**Wrong guess:** That the late hypothesis needed higher odds. It had 62 to 93% in the three studies that were traced.

**Open:** Most of the remaining studies have two slow groups, of which K needs either. Every cohort then has a part of the loss, and all last rungs are at similar settings, so it resembles a common overfit.
[A stricter test of rivals](../../decisions/undetectable-faults.md#a-stricter-test-of-rivals) is the attempt for that.

**Tests:** `test_a_converged_search_has_candidates_that_a_late_preference_favors`. `test_a_late_preference_of_groups_that_every_cohort_has_in_part_is_not_missed` is expected to fail.
