# Which trial a study recommends

**Decision.** A provisional recommendation has a release, and changes on a lead of a quarter of a standard deviation. The finalists are
trials. A trial whose forecast exceeds the winner's interval gets one further confirmation.

All figures are from virtual time with 5% dropouts. The scripts were throwaway.

## The provisional recommendation

At `d339344` more than half of the large studies left the target again after they had reached it. The rules below ran side by side in the same 144
studies of 5,000 trials on 12 synthetic objectives, which they do not affect.

| Releases required | Lead in standard deviations | Seconds to stay within 0.02, geometric mean | Studies that leave the target again | Changes, median |
|---|---|---|---|---|
| 0 | 0 | 23.2 | 81 | 52 |
| 1 | 0 | 24.9 | 58 | 39 |
| **1** | **0.25** | 25.0 | 21 | 16 |
| 1 | 0.5 | 26.8 | 19 | 11 |
| 1 | 1 | 27.3 | 11 | 7 |
| 2 | 0.25 | 28.1 | 22 | 18 |

The guess that a lead would shorten the time to target was wrong: it only makes the recommendation stable. Three replayed campaigns on real processes agree.
Subtracting 0.5, 1 or 2 standard deviations from the forecasts made no difference. The leader passes the logged recommendation to the search, so the rule
survives a failover.

On real training (40 studies), the recommendation is still at some time 0.1 worse than an earlier one in 25 studies, against 32.

## The finalists

Regret x 1000, plus 1, as a geometric mean, with the confirmations drawn again 40 times:

| Finalists | Synthetic, 5,000 trials (120) | Real training, 5,000 (40) | Real training and LCBench, 300 (54) |
|---|---|---|---|
| None: the best forecast when they would start | 3.5 | 23.5 | 26.8 |
| The best, the model's optimum, then by expected improvement | 3.3 | 21.6 | 25.8 |
| **The best, then by expected improvement** | 3.3 | 21.5 | 25.7 |
| The best forecasts | 3.3 | 22.2 | 25.7 |
| None: the best forecast at the study's end | 3.4 | 21.0 | 25.1 |

The model's optimum is deleted. The last row explains why a confirmation could make the result worse: the finalists are chosen while the last
promotions run, and one of those can turn out best. The earlier challenge used only a trial's own release, with the worst score for the sites that
it lacked, and did not trigger in any of 508 studies.

| A challenger's forecast must exceed | Real, 5,000: regret, second stages | Real, 300 | Real, 30 | Synthetic, 5,000 |
|---|---|---|---|---|
| No challenge | 21.5 | 25.7 | 65.8 | 3.3 |
| The winner's upper bound | 21.0, 12% | 24.7, 20% | 65.6, 29% | 3.3, 2% |
| **That, by a standard deviation if two or more rungs remain** | 21.0, 12% | 24.6, 16% | 63.6, 9% | 3.3, 2% |
| That, always by a standard deviation | 21.5, 1% | 25.4, 3% | 65.8, 0% | 3.3, 0% |

Comparing with the winner's estimate gave a second stage to 17 to 38% of the large synthetic studies, for no gain.

A first version needed the margin for every unfinished trial. On 468 new studies it lowered the regret of real training at 5,000 trials from 50.2 when the
confirmations started, and 40.3 for the last provisional recommendation, to 37.8. It had two faults, which were then corrected:

- A trial one rung from the end, with a regret of 0.038, did not challenge a winner with 0.069.
- With `max_epochs` spent, a trial that diverged at the slow sites replaced a confirmed winner: 0.063 for 0.003. Studies with more than two confirmations now keep
  the epochs for a challenger, and one that cannot be confirmed needs the last row's margin.

With those corrections, 32 further real-training studies of 5,000 trials went from 53.2 and 43.1 to 40.8, and all ended confirmed. Half had a second stage. One result was
worse than the last provisional recommendation by more than 0.01: 0.036 for 0.021.

In a campaign on real processes, all four `SlowStepBowl` studies then had a useless second stage of 65 s. The first guess, a lucky cohort in a complete release, was wrong,
though such a release now needs a lead of 0.05. Every forecast was 0.012 too high. Up to 0.025 of the winner's shortfall therefore counts as a common bias. A limit of
one standard deviation of its forecast did not help. The chosen row above becomes 21.2, 7%; 24.8, 9%; 64.7, 3%; 3.3, 0%.

## Starting the confirmations earlier

In the campaign they start 6 to 8 s after the last trial, and the study ends 0.6 s after them. Not waiting for the last first rungs saved 2 to 3% of a large study's
time, for 2 to 4% more regret (144 pairs). Choosing the finalists 10% earlier costs 4 to 13%. Neither is better than a smaller study, so neither was adopted.
