# Why large studies reach the target late

**Decision.** Nothing was adopted for the time to target. Switches that gained in factorial sweeps gained nothing together on new landscapes.

## Method

On held-out objectives the time to target is about 0.8 of `d339344`'s, against a goal of 0.4. Those objectives were not read. Seven others were written instead,
in `experiments/search_tuning/irregular_objectives.py`. As there, the best of 5,000 random configurations has a regret of 0.06 to 0.09, and a regret of 0.04 takes 25 s.
They are easier below that: the target takes 37 s, against 66 to 96 s. The driver and the *effects* are those of [search-simplification.md](search-simplification.md).
The scripts and the switches were throwaway.

## Causes

Studies arrive late, and rarely leave for long. Of 105 studies cut at 70 s, 21 left the target again, but the median study entered it at 35 s and stayed from 37 s.
A trial within the target had started at 27 s, and its release takes about 5 s. So no recommendation rule can gain more than about a seventh.

| Ideal condition (162 runs) | Effect on the time to target, +- 9 |
|---|---|
| Every rung reports the last rung's score | -39 |
| 1 s instead of 3 s per rung besides the training, at the same limit on the rate | -20 |
| A fifth of the privacy noise | -9 |

The largest cause is that the first rung prefers other settings than the last. All three together would give about 0.5.

## Sweeps

Four sweeps of 288 to 360 runs, on these objectives, `FourBasins` and `SlowCliffBowl`, with eight landscapes each. Each started from the previous one's better values.
Effects on the time to target have standard errors of 3 to 4.

| Switch | Effect |
|---|---|
| Power of the cost in the promotion index: 2 to 1.2, to 0.6, to 0 | -3, -12, 0 |
| Global share of the jumps: 0.5 to 0.15, to 0 | -11, +4 |
| Standard deviations in jumps: 6 to 2, to 0 | -8, -4 |
| Best niche's share: 60 to 50%; 60 to 40%; from that to 95 to 90% | -7, -1, +5 +- 9 |
| Radii from 0.05 to 0.2; from that to 0.1 to 0.25 | -6, +6 |
| Warp's margin: 6 to 1.5; 6 to 25; 20 to 200 | +8, -5, -3 |
| Fewer redrawn settings at their bounds | -5, 0 |
| Cosine orders up to 15 | -5, for 8% more CPU |
| Half as many inducing points again | -4, for 23% more CPU |
| Inducing points concentrated on good releases | -1, but -14 +- 6 on the regret at 60 s |
| Six times the noise on poor releases | -2, but -10 +- 5 on that regret |
| Promotions spent by 62% of the trials | +2, -4 |
| More complete evaluations at the upper rungs | +7 |
| Larger tournaments, upper bounds in them, steps scaled by sensitivity, the share and size of jumps, more generations, more frequent or longer fits, smoother or rougher upper rungs, narrower coefficient priors, less cohort variance, more or less exploration in promotions, no information factor, less pruning, a wider cliff margin | -4 to +6 |

## The check

90 paired studies on new landscapes, with `RidgeAndCliff` added, a third of them with epochs three times as long:

| Options | Time to target | Regret at 70 s |
|---|---|---|
| Cost power 0.5, 15% global jumps with 2 standard deviations, 60 to 40% for the best niche, earlier promotions | +5 +- 4 | +6 +- 5 |
| Also the radii, the margin, the inducing points' concentration and the noise on poor releases | 0 +- 4 | -4 +- 6 |

The sweeps' effects add up to about -45. The largest were selected from about 50, so chance explains a part of the difference. The rest is not explained.
`SlowCliffBowl` lost 28 and 38, and with long epochs the second row lost 13.

No option was aimed at the best basin of `FourBasins`, and its share was not measured again.
