# Promote or prune

The method and the meaning of the percentages are in [search-surrogate.md](search-surrogate.md).

## The problem

Ranking by the released mean prunes the best trials wherever curves cross. It also spends the quota on
near-copies of the best trial, which teach the model nothing. The decision runs in the leader's event
loop, so it cannot call the surrogate.

## The choice

The worker sends a linear rule per open trial and rung: priority = intercept + slope x released mean. The
priority is an upper confidence bound on the last-rung score. The slope is the share of the surprise that is
not noise, times the fitted agreement between the rungs. The leader ranks priorities under a hard quota, and
falls back to released means when it has no forecast.

| Option | Early | Middle | Late | Duration | Runs, standard errors |
|---|---|---|---|---|---|
| **Forecast instead of released mean** | 0 | -7 | -19 | +3 | 240; 5, 8, 9. LCBench -28, synthetic -2; 16% more CPU |
| The same at 100 trials | 0 | -3 | -4 | +4 | 480; 3, 4, 4 |
| Bound of 3 standard deviations instead of 1.2 | +6 | +6 | -12 | +6 | 240; 4, 6, 8. An earlier sweep (1.5 to 3) gave +16 late |
| Bound of 4 instead of 2 (hard problems) | -5 | +1 | -13 | +7 | 192; 3, 7, 10 |
| Minimum slope 0.3 instead of 0.03 | +2 | +13 | +7 | -2 | 240; 4, 6, 8 |
| Rate 1/4 instead of 1/3 | +5 | +2 | +17 | -21 | 240; 5, 8, 9 |
| Rate 0.4 instead of 1/3 | +5 | -3 | +3 | +19 | 160; 5, 7, 10 |
| First-rung quota spent earlier in the study | -8 | -6 | +3 | -7 | the same |
| Higher rungs' quota spent earlier | +14 | +20 | +20 | -12 | the same |

**A quota that follows the rung agreement was not built.** It could only lower the rate, since the planner has
already spent the budget on the bound. A lower rate hurt the synthetic problems (+15), whose rungs agree, at
least as much as LCBench (+9), and a higher rate helped neither. The agreement acts through the slope instead.

Never promoting trials with a predicted risk above 95% failed: once a rung's first trials had all diverged,
nothing was promoted again and the model never learned better.

## Error rates

5,000 trials, 40 runs. "Top 1%" and "bottom half" rank a study's **own** trials by true last-rung score.

| Method | Top 1% pruned | Bottom half promoted from the first rung |
|---|---|---|
| random + ASHA | 27% | 16% |
| baseline | 86% | 23% |
| final | 66% | 15% |
| final, synthetic problems | 36-68% | 7-11% |
| final, LCBench | 86-92% | 22-26% |
| final, 100 trials (the top 1% is one trial) | 99% | 32% |

The first column is far worse than random's. A model-based study's best 50 trials are close neighbors,
and only 186 of 5,000 trials can complete. The upper bound gives those slots to uncertain trials on purpose. A pruned
trial can still be recommended, and the final regret is 12 times lower than random's. The cost is that the
recommendation often has no last-rung release of its own. On LCBench, the search often ran a trial better than its
recommendation and did not recognize it.

## One completed trial

The baseline promoted the first release of every rung, even a poor one. Now that happens only if no other trial is
open at that rung. An intermediate rule also counted trials open at lower rungs; random testing found 3 of 346
studies in which all of those were pruned and none completed.
