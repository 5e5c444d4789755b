# A smaller and cheaper search

## The problem

At `d339344` the search cost 1,960 us per release in a campaign of 40 studies, every advice waited for a refit, and a new leader opened
nothing for 7 s. It had 151 constants (a tuple counts per element), no test of its quality, and often missed the best basin of `FourBasins`.
One run each suggested that it needed 2,100 releases to stay within a regret of 0.02, against 1,400 at `cf0e848`.

## How it was measured

`experiments/search_tuning/rate_limited_sweep.py` runs any of the three versions under one driver: 240 sites in groups of 4, 14% of the groups
absent, 330 open trials, at most 62 releases a second in rounds of 0.75 s, and 3 s per rung plus training. Each run draws every switch at random.
An *effect* is 100 times the change of a logarithm by one switch: of the time to the target on the synthetic objectives (standard error 2), and otherwise of
the final regret plus 0.004 (2 to 5 for small studies, 4 to 8 for whole large ones, 11 for the two stress objectives). About 1,000 effects were read, so
some of those below are chance. Only tuning problems were used.

**The 2,100 releases did not reproduce.** Over 336 studies each, `d339344` needed 1,483 releases (geometric mean) and `cf0e848` 1,753. One study needs from 400 to over
5,000, mostly by its landscape, so single runs cannot show a factor of 1.5. Recommending only released trials then cost 9% (1,622).

## Faults that the restored tests found

- **It promoted the worst trials first.** With 90 trials released at once on a smooth bowl, the median rank of the promoted ones was 75. A rung's slope on the previous one is uncertain, and
  that variance grows with a score's distance below the best. Forecasts are now conditional on the slopes: -8 on real training at 300 trials, and 0 on the synthetic objectives.
  Remote trials are still promoted early, because they inform the next rung's model most.
- **The incumbent was rarely promoted,** because its variance relative to itself is nearly 0. Its own variance now counts: -14 on LCBench and -12 on `FourBasins` at 5,000 trials, +2 to +4 on real training.
- **One release with a noise of 30** became the warp's best score, and poor trials then had forecasts of 25. Releases with 8 times the lowest noise now set no scale.
- **Small studies had no complete evaluation above the first rung.** At the default K, 4 of 22 runs of the screening tutorial had a last-rung noise of 0.032. Each rung's first evaluation is
  now complete, and 22 of 22 stayed at 0.025. Grouping its hospitals by size gave 0.043.
- **`plateau_trials = 12` ended at trial 13,** because the first trial was within the early model's wide interval. Only trials that could learn from the best results now count.

## CPU and latency

| Change | Gain | Cost in time to target |
|---|---|---|
| Refit between advices, and prepare the proposals there | Median advice 46 to 8 ms | 0 to +2 |
| Kernels and triangular products in float32 | -28% CPU | Not measured alone |
| One Kalman step per new release, instead of adding it to the posterior | Advice 6 to 4.4 ms | Not measured alone |
| Neighbors compete by their mean, not their upper bound | -11% CPU | +1 |
| No model in a new instance's first advices | 40 studies of 3,100 trials on one core: 16 to 21 s, now 0.24 to 0.43 s. Their fits take 11 to 13 s afterwards. | |
| Rejected: refit after 10% instead of 5% | -20% CPU | +7 |
| Rejected: a quarter fewer inducing points | -16% CPU | +8 on `FourBasins` |
| Rejected: ignore open evaluations in the variances | -2% CPU | +15 |

The profile is now flat: kernels take a quarter, triangular products an eighth, and the kernel's fit a tenth. Accuracy of the model is what
buys time to target, so most of the remaining CPU cannot be cut for free.

## Deletions

| Deleted | Effects |
|---|---|
| Visited points of niches, their wider radii, their penalty in tournaments, shared choices | -1 to -2; -31 for shared choices on the stress objectives |
| Choice niches, and the low weight of choices in distances | -11 and -26 on `FourBasins`; +14 and -8 on the stress objectives |
| The prior mean that favored the center | -5; -2 to +4 in small studies |
| More complete evaluations when cohorts are biased | 0. The fixed share rose from 0.2 to 0.3, since 0.6 gave -6. |
| Numeric redraws in neighbors, the quantile of good scores, the initial design's scale, separate prior widths, per-rung inducing counts | Within two standard errors |

The first round of deletions raised the regret of real training at 300 trials from 31 to 36, although none had an effect alone. Restored: the limit on the gain's prior (-8),
an exact posterior for 240 releases (about -7), partial inheritance of the kernel (-6), the exploration factor (-4), the ratio of the rungs' spreads (-3), ten initial trials (-7 at 100 trials),
and the incumbent's larger loss for failures (-7 at 5,000).

## Jumps

Half instead of a quarter of small studies' batches as jumps gave -8 on LCBench and +3 on real training; a quarter instead of none gave +5 on real training. A fifth are jumps.
They first tripled the trials in an always failing region (6 to 16 of 100), so their limit on the risk is lower (8 of 100).

On `FourBasins`, global jumps in the interior gave -19, four generations of the centers instead of two -20, and a lower early share for the best niche -21. Seeding niches
from a sample of the trials gave -35 on the stress objectives.

**No gain or a loss on `FourBasins`:** giving converged niches fewer trials (+9), holding a new niche still for 50 trials (+14), slower centers (+6), seeds with high residuals (+11) or from
random points (+11), more or shorter niches, inducing points by recency, and 15 standard deviations in jumps (+13). In the landscapes that still fail, the best basin holds 1 to 3% of the initial design.

**No gain elsewhere:** complete evaluations for the best trials, failure labels from complete evaluations only (+12), a lower threshold for collapsed trials (+10), a cliff margin of 0.035 (+7), and
earlier or later promotions (+1, +8).

## Results

The defaults were frozen before any held-out result was read. Regret x 1000 is the mean over seeds, then the geometric mean over four problems.

    python -m experiments.search_tuning.rate_limited_sweep --first-seed 100 --lcbench-directory DIR \
        --cases 'tiny:held-out:network*48' 'small:held-out:lcbench*32' 'early:held-out:slow*48' ...

| Held-out, one driver | Runs each | Now | `d339344` | `cf0e848` |
|---|---|---|---|---|
| Real training, 100 trials | 192 | 88.6 +- 1.6 | 86.9 +- 1.8 | 114.3 +- 4.5 |
| 300 trials | 128 | 66.0 +- 1.8 | 64.7 +- 1.6 | 74.0 +- 2.1 |
| 5,000 trials | 32 | 29.2 +- 1.8 | 32.2 +- 1.7 | 32.9 +- 1.4 |
| LCBench, 100 trials | 192 | 43.6 +- 1.3 | 46.4 +- 1.9 | 46.7 +- 1.9 |
| 300 trials | 128 | 26.0 +- 0.8 | 27.7 +- 1.2 | 24.2 +- 1.0 |
| 5,000 trials | 96 | 7.4 +- 0.5 | 9.5 +- 0.8 | 7.8 +- 0.5 |
| Six synthetic objectives, cut at 70 s: median releases to the target | 288 | 1,772 | 1,841 | 2,485 |
| Their geometric mean | | 1,953 | 1,904 | 2,404 |
| Median seconds to the target | | 32 | 33 | 44 |
| CPU per release, us | | 1,000 | 1,387 | 936 |
| Median advice, ms | | 6.6 | 52 | 37 |

CPU times are from fully loaded virtual machines. On the tuning objective `FourBasins`, 67% of 192 studies end in the best basin, against 45% and 43% of 96.

Through the production leader, beside the recorded runs of the same problems and seeds. Five runs of the last row had not ended.

    python -m benchmarks.search small --split held-out --families network lcbench --set trial_count=100 concurrent_trials=4 \
        --lcbench-directory DIR --output-path output/search.jsonl

| Held-out, 240 sites | Now (runs) | `d339344` | `cf0e848` | Best packaged peer | Its regret / ours |
|---|---|---|---|---|---|
| Real training, 100 trials, 4 open | 89.0 +- 4.3 (40) | 87.7 | 101.3 | 115.7 DyHPO | 1.30 |
| Real training, 300 trials, 8 open | 68.4 +- 2.7 (40) | 62.6 | 76.9 | 69.2 DyHPO | 1.01 |
| LCBench, 100 trials, 4 open | 40.7 +- 2.8 (40) | 49.5 | 47.5 | 50.8 DyHPO | 1.25 |
| LCBench, 300 trials, 8 open | 25.3 +- 1.5 (40) | 31.2 | 26.0 | 23.7 Optuna GP | 0.94 |
| LCBench, 5,000 trials, 400 open | 10.1 +- 0.9 (35) | 15.1 | 12.5 | 8.3 Optuna GP | 0.82 |

- **Real training at 300 trials may be worse than at `d339344`:** by 2% and 9%, neither beyond 1.3 standard errors.
- **LCBench at 300 trials** is 7% worse than `cf0e848` under one driver (1.4 standard errors), and 3% better through the leader.
- **The releases needed did not fall** against `d339344`, and the CPU fell by only 28 to 37%. 5,000 releases a second need about five cores.
