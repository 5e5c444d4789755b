# One search in which trials wait

The joint model and the regions below have been replaced: see [search-large-studies.md](search-large-studies.md).

## The problem

The search of `cf0e848` had to decide each release at once, under a quota. On real training it was no
better than random + ASHA at 100 trials. Its correction for missing sites was a line in mean slowness,
which cannot represent a cliff. It had 98 module constants; `search/` now has 88, tolerances included.

## How it was measured

`experiments/search_tuning/sweep.py` runs factorial sweeps on the tuning problems only, with the ideal
sites of `tests/search/driver.py`. `experiments/search_tuning/sweeps.txt` has every sweep, in order.
*Regret* is the geometric mean over runs of the true regret plus 0.001, times 1,000. It is lower than
the benchmark's mean over seeds, so the two must not be compared. An *effect* is 100 times the change of
log regret by one switch, averaged over the others. About 200 effects were read, so several of those
beyond two standard errors are chance, and the chosen values are fitted to some noise.

Switches that lost are in the commits "Add regions, group offsets and the switches that the search was
tuned with" and "Try a regional share that follows the expected improvement, and later promotions". The kernel
variants and a few others of one or two lines were not committed.

## The design

- **One Gaussian process with a block per trial.** It is exact for small studies and sparse for large ones, so one code
  path serves both. A release adds one row to its precision matrix.
- **Planned counts per rung, and the model chooses within a rung.** The alternative, one index of improvement
  per epoch over all steps, was not built: its prototype needed a different exponent per family, and
  it would not start `trial_count` trials.
- **Expected improvement of the difference to the leader.** With marginal variances, a trace showed 30 near repeats of
  the leader. This change was not measured by itself.
- **Confirmations are outside the model**, so they stay independent of the choice that they check.

## What each change gains

| Change | Effect | Standard error | Condition |
|---|---|---|---|
| A function of the settings per cohort direction | -96 | 16 | Slow sites differ, 1,000 trials |
| 40% complete at the first rung instead of none | -105 | 16 | The same |
| More complete evaluations when the groups differ (a linear first version) | -24, -13 | 14 | The same, and `SmoothBowl` |
| Averaging two parents | -31 | 10 | 400 open, 27 to 55 s; nothing at 100 trials |
| 48 parents instead of 16 | -13 | 8 | The same |
| Sampling inducing points by first-rung rank | -10 | 8 | The same |
| Regions | -21 | 10 | 1,000 trials; but +22 in the first 55 s, so their share ramps up |
| A prior that favors the center | -15 | 5 | 100 trials; +10 on LCBench |
| Fitting that prior's weight | -15 | 5 | 100 trials |
| More promotions at low rungs than halving has | -12, -10, -10 | 5 | 100 trials, three sweeps |
| Extra noise on poor scores | -10 | 7 | 100 trials |
| A stronger warp (margin 0.15 against 0.8) | -26 | 11 | 300 trials; nothing at 100 |
| Confirming the model's optimum, which never ran | -9 | 4 | 100 trials |
| Refitting at 10% growth instead of 25% | -9 | 5 | 100 trials |

## What failed

- **A wrong sign in the gradient of the relevances.** The first nine sweeps ran with it, because its
  finite-difference test came late. Regret at 1,000 trials on the synthetic objectives fell from 18 to 9 with the
  fix and the next one. The rows above for regions, the prior and its weight, poor scores and the model's optimum predate it.
- **Linearizing the warp at each release's own score** to estimate the groups' offsets. The regressor then revealed the
  target, and the offsets' variance grew to 0.56. It is now linearized per rung.
- **Failure risk at the last rung only.** Survivors never fail, so that risk was low exactly where first rungs failed:
  a test study had over 500 failures. The risk is now that of the riskiest remaining rung.
- A curvature of either sign in the kernel (+12) sent proposals to the corners. A ceiling per rung (+17) magnified the
  first rung's misleading differences. Cubic and quartic trends cost +9.
- Fitting the extra noise of poor scores was 11 to 18 worse than a constant in three sweeps.
- Half of the trials, nearly all promoted: about -26 on LCBench and +23 on real training.
- No effect: a Matern 3/2 settings kernel, a Cauchy rung kernel, later promotions, a regional share that follows the
  expected improvement, more mutations to the bounds, 384 inducing points, and one confirmation against two at 100 trials.
- Sixteen rules for the provisional recommendation, on the same 70 runs: none reached and kept 0.02 sooner than the mean
  less half a standard deviation (median 55 s; 74 s with six).

## Result on the tuning problems

| Measurement | Result |
|---|---|
| 100 trials, 4 open, just before the last changes | Real training 44, LCBench 22 |
| 5,000 trials, 400 open | Synthetic 6.6, LCBench 9.1 (5.4 and 7.5 before the changes for early regret; about 20% standard error) |
| Production leader in virtual time, one such study, 12 runs | Median 42 s to stay within 0.02 (57 s before those changes); 10 stay |
| CPU per 5,000 trials, on a loaded machine | 8.1 s with the test driver, and 11 to 15 s under the production leader, which asks for advice more often |
| Slow sites differ, 1,000 trials, against waiting for all | 1.5 times the regret in 0.71 of the time |
| 60 trials with a warm start, mean regret (`warm_start.py`) | Cold 42, related 15, unrelated 40, inverted 45, all three 15; standard errors 2 to 4 |
| Failed trials per 100: a forbidden pair of choices; a memory limit | 2 to 5 (uniform: 25 to 37); 10 to 16 (74 to 93) |

## What limits it

- **Recognition at 100 trials.** Eight trials reach 9 epochs. In several traces the best trial that reached 3 epochs had
  half the regret of the result. The last sweeps moved no constant by more than their noise.
- **Basins.** Two of three `FourBasins` studies end in a wider, worse basin.
- **The confirmation's duration.** It trains 27 epochs at the slowest site. With sites 8 times slower than the median, that
  alone is about a third of the time of waiting for all. It overlaps only the last-rung promotions; an earlier start was not measured.
