# Measuring which settings the slow groups prefer

## Problem

Where K does not need a slow group, it is in about 15% of a search's releases. The search treated its difference as a constant, so studies [confirmed settings that only the fast groups prefer](../bugs/results/rarely-measured-group-prefers-other-settings.md).
Assuming a large error for every such group cost mid-sized consortia 20% of their time.

## Decision

- `model/preferences.py` fits the rare groups' preference, a quadratic function of the settings, to the first rungs. It weighs no preference against one in a single setting or in all, of all rare groups or of a single one.
- From a probability of 50% on, both samplers subtract it from the releases, so the search aims at the mean over all sites.
- With up to four settings, the initial design's complete evaluations are far apart, once a release has lacked a group.
- The result rule has three hypotheses: none, that preference, and [one that only longer trainings have](../bugs/results/last-rung-preference.md). The last rungs weigh them. A rival trains at every site if most of its expected gain rests on a preference.

## Options

`experiments/opposed_groups/sweep.py`, seeds 0 to 239, of which each cell has 80. Each row adds to the previous one. The hours are those of 16 tuning consortia of `benchmarks.consortia`, with a standard error of 3%.

| Variant | Opposed slopes: wrong and confirmed, regret | Opposed optima | Agreeing groups: confirmations, seconds | Hours |
|---|---|---|---|---|
| An assumed error of 0.6 times the rare weight beyond 0.2 | 17.5%, 0.028 | 6.2%, 0.013 | 2.9, 68 | 93.1 |
| Instead, 0.5 times its norm beyond 0.05 | 5.0%, 0.012 | 0%, 0.005 | 4.7, 89 | |
| Instead, the fit, with a prior of 10% | 3.7%, 0.009 | 0%, 0.006 | 2.2, 62 | 88.4 |
| A large offset raises that prior, and the squares have half the deviation | 2.5%, 0.006 | 0%, 0.006 | 2.2, 62 | |
| Spread complete evaluations | 1.3%, 0.005 | 0%, 0.004 | 2.3, 61 | |
| A prior of 25%, which two scripted cases need | | | | 90.5 |
| A late preference, with odds of 0.1 | 0%, 0.003 | 0%, 0.004 | 2.4, 63 | 88.9 |

Where all sites agree at the first rung, 56 studies with opposed slopes were wrong and confirmed in 32% with the first row, 3.6% with the second, 61% with the sixth, and 3.6% with the last.
Odds of 0.2 gave none, but cost 11.5 +- 1.9% of the time on 72 runs of consortia.

**Wrong guesses.**

- That first rungs which agree rule a preference out. That made the late case twice as frequent as before any fix.
- That the search can measure it at hospitals. With 12 settings and 15 to 150 trials, the probability stayed near its prior, also in the consortia whose slow sites do differ. There the prior alone sets the cost.
- That a wide hypothesis leaves the means alone. Only the upper bound of the scores lowered them, which reordered tied candidates.
- That a group which is rare through an outage deserves the same prior. Scripted outages then ran up to two more confirmations than their tests allow, so it has 2% of the odds.

## Held-out results

| 24 consortia, seed 11 | Hours | Ratio by pairs, and the worst | Confirmed | Regret | Covered | Interval |
|---|---|---|---|---|---|---|
| The first row above | 78.6 | | 97% | 0.089 | 97% | 0.049 |
| The second | 102.4 | 1.20 +- 0.06, 2.83 | 91% | 0.089 | 96% | 0.049 |
| The final rule | 79.9 | 1.02 +- 0.03, 1.31 | 100% | 0.089 | 96% | 0.045 |

On the sweep's seeds 9,000 to 9,119, none of 120 studies was wrong, and 119 were confirmed. The consortia from number 80 on ran only in their tuning half, where the regret stayed at 0.10.
The reference campaign was not measured apart for this change.

## What it costs

**`hospital_week` takes 86 h instead of about 70,** at the same regret: 77 h with the fit alone, 79 h with the late preference, and 86 h once every rung chooses the rare groups. 0.5.0 takes 65 h.
Its 71 sites have many rare groups, which the prior treats like one.

Letting more than two groups average out gave 74 h (`experiments/average_many_groups.patch`). With three to six opposed slow groups, 3 of 154 studies were then wrong and confirmed, against 1.
That is within chance, but [more seeds](campaign-regression.md#the-hospitals-week-the-late-preference) went the same way, so the patch is not applied.
