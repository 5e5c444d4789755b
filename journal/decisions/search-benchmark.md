# A search benchmark that does not flatter

## Problem

The earlier benchmark had weak peers, optima on the bounds, kind slow sites, and its own copy of the closing rules.

## Design

- **Problems.** Eight train a NumPy network with 12 settings, at 3 to 6 ms an epoch. Two use handwritten digits and six
  generated data; four have uneven shards. Their best learning rates, weight decays and noise levels are interior, but in five
  problems one or two settings, mostly of size, are at a bound. Regret is measured from the best score found, so it is a lower
  bound: eight more restarts per held-out problem raised one reference, by 0.0045. LCBench runs as it is and with reflected
  ranges (`interior`). Half of each family is held out (two of six for `synthetic`), with seeds from 100.
- **The product** runs through the production leader and scheduler, over modelled sites and ideal rounds, at 10 s an epoch.
  Its confirmations count against the common budget of 110, 312, 920 or 15,018 epochs.
- **Peers** get every site in every release, the least noise that the protocol allows, an end phase that finishes their best paused
  trials, and per cell the better of two recommendation rules. A diverged run scores 0, as for the product.
- **`cf0e848`** runs under that commit's own model (`experiments/previous_search`), which omits its fallback noise.

Peer options, on the tuning problems: regret x 1000 at 100 / 300 trials, 20 runs each.

| Peer | network | lcbench | interior |
|---|---|---|---|
| Random | 72 / 48 | 42 / 35 | 41 / 33 |
| TPE, default | 74 / 63 | 91 / 85 | 43 / 33 |
| TPE, univariate | 70 / 51 | 50 / 35 | 38 / 33 |
| TPE, univariate, from 3 epochs (added as a peer) | 69 / 36 | 37 / 21 | 32 / 23 |
| TPE, univariate, on 3-epoch scores only | 84 / 40 | 39 / 21 | 36 / 21 |
| GP on 3-epoch scores (the peer) | 77 / 43 | 23 / 12 | 35 / 26 |
| The same, with a divergence as the worst finite score | 72 / 37 | 23 / 12 | 35 / 26 |
| GP on 9-epoch scores | 80 / 43 | 36 / 11 | 37 / 20 |

The GP variants differ by about one standard error on `network`. They were not tried on `slow` and `synthetic`, where a
divergence is a larger outlier, so the lead there may be overstated.

## Held-out results

Two versions were measured: A is "Freeze the search's defaults", and B is "Freeze the search's defaults for early regret".
Held-out results were withheld from the tuning of both. Later changes of the scheduler are in neither.

### Regret

Suites `small`, `large`, `noisy` and `skewed`, without dropouts. Regret x 1000 (runs) is the mean over 10 seeds, then the
geometric mean over problems. Version B:

| family | site_count | trial_count | concurrent_trials | blindtune | bounds | dyhpo | cf0e848 | mobster | optuna-gp | optuna-tpe | optuna-tpe-3 | optuna-tpe-univariate | random | Best peer / blindtune | Share of epochs to its regret |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| interior | 12 | 100 | 4 | 89.9 (40) | 81.1 (40) | 64.3 (40) | 71.9 (40) | 89.1 (40) | 74.2 (40) | 124.1 (40) | 72.3 (40) | 61.1 (40) | 62.0 (40) | 0.68 +- 0.07 | never |
| interior | 12 | 300 | 8 | 85.3 (40) | 69.8 (40) | 43.3 (40) | 56.0 (40) | 76.5 (40) | 58.0 (40) | 108.9 (40) | 63.3 (40) | 44.5 (40) | 56.5 (40) | 0.51 +- 0.05 | never |
| interior | 240 | 100 | 1 | 119.0 (40) | 94.6 (40) | 49.4 (40) | 68.1 (40) | 94.5 (40) | 67.2 (40) | 120.2 (40) | 62.5 (40) | 55.7 (40) | 65.6 (40) | 0.41 +- 0.09 | never |
| interior | 240 | 100 | 4 | 71.9 (40) | 96.0 (40) | 51.5 (40) | 65.3 (40) | 88.9 (40) | 75.1 (40) | 122.7 (40) | 66.7 (40) | 56.3 (40) | 65.9 (40) | 0.72 +- 0.07 | never |
| interior | 240 | 100 | 8 | 72.1 (40) | 93.5 (40) | 48.3 (40) | 61.3 (40) | 84.1 (40) | 64.9 (40) | 109.5 (40) | 69.3 (40) | 56.4 (40) | 64.1 (40) | 0.67 +- 0.06 | never |
| interior | 240 | 300 | 1 | 53.2 (40) | 72.9 (40) | 31.3 (40) | 45.3 (40) | 73.9 (40) | 48.5 (40) | 103.6 (40) | 44.5 (40) | 33.8 (40) | 54.8 (40) | 0.59 +- 0.07 | never |
| interior | 240 | 300 | 4 | 50.1 (40) | 72.6 (40) | 31.2 (40) | 40.1 (40) | 80.7 (40) | 54.9 (40) | 110.9 (40) | 52.3 (40) | 36.6 (40) | 54.9 (40) | 0.62 +- 0.08 | never |
| interior | 240 | 300 | 8 | 48.7 (40) | 72.0 (40) | 32.6 (40) | 37.1 (40) | 74.0 (40) | 47.5 (40) | 101.1 (40) | 58.0 (40) | 38.3 (40) | 53.2 (40) | 0.67 +- 0.08 | never |
| interior | 240 | 5000 | 400 | 20.6 (38) | 43.1 (40) |  | 22.3 (40) |  | 24.5 (40) | 39.4 (40) | 26.3 (40) | 25.2 (40) | 29.6 (40) | 1.19 +- 0.09 | 0.90 |
| lcbench | 12 | 100 | 4 | 65.7 (40) | 53.4 (40) | 65.5 (40) | 70.9 (40) | 86.4 (40) | 60.6 (40) | 123.5 (40) | 83.0 (40) | 75.4 (40) | 81.0 (40) | 0.92 +- 0.11 | never |
| lcbench | 12 | 300 | 8 | 48.8 (40) | 40.9 (40) | 37.7 (40) | 45.2 (40) | 76.0 (40) | 29.7 (40) | 128.9 (40) | 64.8 (40) | 52.2 (40) | 62.0 (40) | 0.61 +- 0.07 | never |
| lcbench | 240 | 100 | 1 | 65.9 (40) | 49.9 (40) | 44.6 (40) | 44.8 (40) | 100.7 (40) | 58.0 (40) | 104.6 (40) | 69.2 (40) | 63.3 (40) | 78.1 (40) | 0.68 +- 0.09 | never |
| lcbench | 240 | 100 | 4 | 52.6 (40) | 48.9 (40) | 50.8 (40) | 47.5 (40) | 87.7 (40) | 53.5 (40) | 132.6 (40) | 67.5 (40) | 57.5 (40) | 77.8 (40) | 0.97 +- 0.12 | never |
| lcbench | 240 | 100 | 8 | 51.3 (40) | 51.8 (40) | 53.5 (40) | 46.9 (40) | 78.6 (40) | 51.3 (40) | 130.1 (40) | 65.5 (40) | 65.1 (40) | 72.8 (40) | 1.00 +- 0.15 | 1.00 |
| lcbench | 240 | 300 | 1 | 36.8 (40) | 30.2 (40) | 27.1 (40) | 24.4 (40) | 75.5 (40) | 23.5 (40) | 92.6 (40) | 55.7 (40) | 45.3 (40) | 62.0 (40) | 0.64 +- 0.09 | never |
| lcbench | 240 | 300 | 4 | 30.6 (40) | 29.9 (40) | 28.9 (40) | 23.8 (40) | 76.8 (40) | 23.2 (40) | 122.1 (40) | 56.2 (40) | 40.5 (40) | 62.3 (40) | 0.76 +- 0.07 | never |
| lcbench | 240 | 300 | 8 | 34.7 (40) | 30.6 (40) | 29.6 (40) | 26.0 (40) | 67.8 (40) | 23.7 (40) | 123.5 (40) | 58.1 (40) | 43.8 (40) | 59.9 (40) | 0.68 +- 0.09 | never |
| lcbench | 240 | 5000 | 400 | 18.3 (40) | 15.6 (40) |  | 12.5 (40) |  | 8.3 (40) | 39.9 (40) | 32.5 (40) | 29.1 (40) | 36.1 (40) | 0.45 +- 0.05 | never |
| network | 12 | 100 | 4 | 123.7 (40) | 250.4 (40) | 118.2 (40) | 149.2 (40) | 141.8 (40) | 187.0 (40) | 173.6 (40) | 164.8 (40) | 152.3 (40) | 122.7 (40) | 0.96 +- 0.11 | never |
| network | 12 | 300 | 8 | 89.9 (40) | 179.0 (40) | 79.4 (40) | 105.0 (40) | 91.4 (40) | 100.2 (40) | 139.6 (40) | 125.1 (40) | 104.2 (40) | 82.8 (40) | 0.88 +- 0.06 | never |
| network | 240 | 100 | 1 | 86.9 (40) | 241.0 (40) | 110.7 (40) | 101.5 (40) | 137.0 (40) | 173.1 (40) | 143.9 (40) | 140.8 (40) | 137.4 (40) | 113.3 (40) | 1.27 +- 0.13 | 0.70 |
| network | 240 | 100 | 4 | 90.0 (40) | 241.0 (40) | 115.7 (40) | 101.3 (40) | 134.0 (40) | 170.8 (40) | 154.2 (40) | 150.0 (40) | 152.1 (40) | 120.1 (40) | 1.29 +- 0.13 | 0.64 |
| network | 240 | 100 | 8 | 88.4 (40) | 239.6 (40) | 135.9 (40) | 112.2 (40) | 135.7 (40) | 149.9 (40) | 144.2 (40) | 166.8 (40) | 171.6 (40) | 126.4 (40) | 1.54 +- 0.14 | 0.30 |
| network | 240 | 300 | 1 | 62.9 (40) | 171.3 (40) | 69.0 (40) | 73.0 (40) | 76.1 (40) | 94.6 (40) | 119.2 (40) | 81.2 (40) | 70.7 (40) | 76.5 (40) | 1.10 +- 0.08 | 0.87 |
| network | 240 | 300 | 4 | 61.6 (40) | 170.8 (40) | 68.7 (40) | 75.5 (40) | 83.8 (40) | 95.9 (40) | 135.0 (40) | 104.6 (40) | 77.3 (40) | 77.9 (40) | 1.11 +- 0.07 | 0.69 |
| network | 240 | 300 | 8 | 60.6 (40) | 171.7 (40) | 69.2 (40) | 76.9 (40) | 80.5 (40) | 80.4 (40) | 124.1 (40) | 123.3 (40) | 91.8 (40) | 78.8 (40) | 1.14 +- 0.08 | 0.74 |
| network | 240 | 5000 | 400 | 43.5 (39) | 75.0 (40) |  | 40.7 (40) |  | 40.4 (39) | 72.2 (40) | 64.1 (40) | 60.7 (40) | 46.4 (40) | 0.93 +- 0.04 | never |
| slow | 240 | 100 | 4 | 44.7 (40) | 154.0 (40) | 106.2 (40) | 56.9 (40) | 113.4 (40) | 121.0 (40) | 104.3 (40) | 112.5 (40) | 117.0 (40) | 114.0 (40) | 2.33 +- 0.16 | 0.27 |
| slow | 240 | 300 | 8 | 19.4 (40) | 137.7 (40) | 80.5 (40) | 25.7 (40) | 83.6 (40) | 84.6 (40) | 83.4 (40) | 96.0 (40) | 83.7 (40) | 99.1 (40) | 4.14 +- 0.36 | 0.17 |
| synthetic | 240 | 100 | 4 | 27.5 (20) | 162.6 (20) | 95.8 (20) | 33.8 (20) | 101.1 (20) | 111.5 (20) | 94.5 (20) | 109.0 (20) | 105.8 (20) | 111.2 (20) | 3.44 +- 0.50 | 0.18 |
| synthetic | 240 | 300 | 8 | 6.0 (20) | 144.8 (20) | 68.2 (20) | 9.9 (20) | 71.9 (20) | 71.7 (20) | 80.6 (20) | 76.0 (20) | 75.2 (20) | 96.4 (20) | 11.31 +- 1.14 | 0.12 |

Version A:

| family | site_count | trial_count | concurrent_trials | blindtune | Best peer / blindtune | Share of epochs to its regret |
| --- | --- | --- | --- | --- | --- | --- |
| interior | 12 | 100 | 4 | 95.4 (40) | 0.64 +- 0.07 | never |
| interior | 12 | 300 | 8 | 103.6 (40) | 0.42 +- 0.09 | never |
| interior | 240 | 100 | 1 | 73.5 (40) | 0.67 +- 0.06 | never |
| interior | 240 | 100 | 4 | 70.5 (40) | 0.73 +- 0.08 | never |
| interior | 240 | 100 | 8 | 93.4 (40) | 0.52 +- 0.08 | never |
| interior | 240 | 300 | 1 | 45.9 (40) | 0.68 +- 0.08 | never |
| interior | 240 | 300 | 4 | 47.0 (40) | 0.66 +- 0.09 | never |
| interior | 240 | 300 | 8 | 52.6 (40) | 0.62 +- 0.09 | never |
| interior | 240 | 5000 | 400 | 19.5 (40) | 1.26 +- 0.11 | 0.90 |
| lcbench | 12 | 100 | 4 | 66.4 (40) | 0.91 +- 0.10 | never |
| lcbench | 12 | 300 | 8 | 46.3 (40) | 0.64 +- 0.06 | never |
| lcbench | 240 | 100 | 1 | 83.4 (40) | 0.53 +- 0.12 | never |
| lcbench | 240 | 100 | 4 | 42.1 (40) | 1.21 +- 0.12 | 0.70 |
| lcbench | 240 | 100 | 8 | 51.6 (40) | 0.99 +- 0.13 | never |
| lcbench | 240 | 300 | 1 | 37.9 (40) | 0.62 +- 0.08 | never |
| lcbench | 240 | 300 | 4 | 33.8 (40) | 0.69 +- 0.07 | never |
| lcbench | 240 | 300 | 8 | 38.6 (40) | 0.61 +- 0.07 | never |
| lcbench | 240 | 5000 | 400 | 16.6 (40) | 0.50 +- 0.07 | never |
| network | 12 | 100 | 4 | 109.1 (40) | 1.08 +- 0.10 | 0.83 |
| network | 12 | 300 | 8 | 83.9 (40) | 0.95 +- 0.06 | never |
| network | 240 | 100 | 1 | 81.5 (40) | 1.36 +- 0.13 | 0.32 |
| network | 240 | 100 | 4 | 98.9 (40) | 1.17 +- 0.14 | 0.62 |
| network | 240 | 100 | 8 | 92.8 (40) | 1.46 +- 0.14 | 0.39 |
| network | 240 | 300 | 1 | 58.6 (40) | 1.18 +- 0.10 | 0.65 |
| network | 240 | 300 | 4 | 63.1 (40) | 1.09 +- 0.07 | 0.80 |
| network | 240 | 300 | 8 | 61.7 (40) | 1.12 +- 0.07 | 0.81 |
| network | 240 | 5000 | 400 | 39.0 (40) | 1.04 +- 0.05 | 0.89 |
| slow | 240 | 100 | 4 | 56.2 (40) | 1.86 +- 0.11 | 0.39 |
| slow | 240 | 300 | 8 | 27.7 (40) | 2.91 +- 0.29 | 0.25 |
| synthetic | 240 | 100 | 4 | 31.7 (20) | 2.98 +- 0.32 | 0.28 |
| synthetic | 240 | 300 | 8 | 8.5 (20) | 8.06 +- 1.14 | 0.16 |

**Half the best peer's regret is reached in no cell of real training or LCBench.** On LCBench the search is mostly worse than
`cf0e848`, although it tied on the tuning tasks. MOBSTER and DyHPO did not run at 5,000 trials. There the GP sees 300 trials at
most, and one of its runs raised a `ValueError`.

Three of A's worst runs were replayed. In two, no release at any rung exceeded 0.28, where 0.99 is possible. In the third,
a release at 9 epochs was 0.96, both confirmations were 0.71 or less, and no other trial had reached the last rung.

### Coverage

Suite `coverage`: 5% dropouts, six objectives, 10 seeds. Widths are medians x 1000. Version A covers 86% of 1,053 studies.
27 runs of 5,000 trials with 2 slots had not ended when their machines were released.

| trial_count | site_count | training_slots | blindtune | cf0e848 | wait-for-all |
| --- | --- | --- | --- | --- | --- |
| 30 | 12 | 0 | 90% of 60, width 71.8 | 92% of 60, width 134.6 | 93% of 60, width 71.8 |
| 30 | 12 | 2 | 87% of 60, width 71.8 |  | 85% of 60, width 71.8 |
| 30 | 71 | 0 | 85% of 60, width 14.5 | 82% of 60, width 43.4 | 83% of 60, width 14.8 |
| 30 | 71 | 2 | 88% of 60, width 15.0 |  | 77% of 60, width 14.8 |
| 30 | 240 | 0 | 87% of 60, width 8.7 | 70% of 60, width 29.0 | 82% of 60, width 7.9 |
| 30 | 240 | 2 | 87% of 60, width 8.6 |  | 88% of 60, width 8.2 |
| 300 | 12 | 0 | 85% of 60, width 80.7 | 78% of 60, width 72.3 | 82% of 60, width 89.8 |
| 300 | 12 | 2 | 88% of 60, width 71.8 |  | 92% of 60, width 71.8 |
| 300 | 71 | 0 | 93% of 60, width 15.0 | 67% of 60, width 20.4 | 95% of 60, width 13.8 |
| 300 | 71 | 2 | 80% of 60, width 13.8 |  | 88% of 60, width 14.4 |
| 300 | 240 | 0 | 85% of 60, width 6.0 | 58% of 60, width 11.6 | 83% of 60, width 5.3 |
| 300 | 240 | 2 | 87% of 60, width 5.5 |  | 77% of 60, width 5.5 |
| 5000 | 12 | 0 | 85% of 60, width 88.7 | 73% of 60, width 42.5 | 95% of 60, width 88.7 |
| 5000 | 12 | 2 | 95% of 60, width 88.7 |  |  |
| 5000 | 71 | 0 | 87% of 60, width 19.3 | 63% of 60, width 13.0 | 85% of 60, width 19.0 |
| 5000 | 71 | 2 | 84% of 55, width 19.4 |  |  |
| 5000 | 240 | 0 | 77% of 60, width 6.5 | 63% of 60, width 11.7 | 83% of 60, width 6.0 |
| 5000 | 240 | 2 | 76% of 38, width 6.7 |  |  |

| problem | blindtune | cf0e848 | wait-for-all |
| --- | --- | --- | --- |
| slow-OutlierBasins | 93% of 177, width 16.0 | 87% of 90, width 27.8 | 93% of 150, width 14.7 |
| slow-SlowCliffRidge | 71% of 175, width 24.2 | 16% of 90, width 40.8 | 72% of 150, width 19.2 |
| slow-SlowRegionFunnel | 91% of 175, width 15.3 | 88% of 90, width 27.1 | 90% of 150, width 14.4 |
| slow-SlowStepFunnel | 80% of 174, width 17.3 | 51% of 90, width 28.6 | 85% of 150, width 16.5 |
| synthetic-FastSiteBias | 89% of 178, width 15.2 | 96% of 90, width 27.0 | 85% of 150, width 14.5 |
| synthetic-RuggedFunnel | 93% of 174, width 15.1 | 94% of 90, width 25.0 | 90% of 150, width 13.8 |

Version B, at 30 and 300 trials only, covers 92% at 12 sites, 88% at 71 and 80% at 240:

| problem | blindtune |
| --- | --- |
| slow-OutlierBasins | 91% of 120, width 14.4 |
| slow-SlowCliffRidge | 79% of 120, width 18.4 |
| slow-SlowRegionFunnel | 85% of 120, width 13.4 |
| slow-SlowStepFunnel | 85% of 120, width 15.0 |
| synthetic-FastSiteBias | 88% of 120, width 13.7 |
| synthetic-RuggedFunnel | 91% of 120, width 13.2 |

`SlowCliffRidge` misses 80% in both. The likely cause is that a group's effect does not depend on the candidate: on the tuning
objective `RidgeAndCliff` at 300 trials, the model's standard deviation of a group was 0.021, and its error 0.058.

Without dropouts, 221 of 228 of A's confirmations in 30-trial studies had every site. Each of the others lacked one group, which
needed 0.74 to 1.16 of the deadline. Nine sites that score 0.9 and three slow ones that score 0.6 give B a mean estimate of
0.831 in 20 studies, with every site in each. The truth is 0.825.

### Against waiting for every site

This reference did not have every site. `journal/decisions/complete-evaluations.md` has the corrected comparison, and
`journal/decisions/confirmation-interval.md` the later coverage.

Version A. The regret is within 15% on each objective over all sizes together, but the duration is not halved. The reference
also stops waiting for an overdue site, so it is faster than one that waits for the deadline.

| trial_count | site_count | training_slots | blindtune | wait-for-all | Regret ratio | Duration ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 30 | 12 | 0 | 139.7 (60) | 130.4 (60) | 1.07 +- 0.05 | 0.90 |
| 30 | 12 | 2 | 139.3 (60) | 136.7 (60) | 1.02 +- 0.05 | 0.83 |
| 30 | 71 | 0 | 116.4 (60) | 111.4 (60) | 1.04 +- 0.04 | 0.86 |
| 30 | 71 | 2 | 113.6 (60) | 111.7 (60) | 1.02 +- 0.05 | 0.89 |
| 30 | 240 | 0 | 109.6 (60) | 107.8 (60) | 1.02 +- 0.06 | 0.78 |
| 30 | 240 | 2 | 110.0 (60) | 112.9 (60) | 0.97 +- 0.07 | 0.86 |
| 300 | 12 | 0 | 75.8 (60) | 66.3 (60) | 1.14 +- 0.07 | 0.78 |
| 300 | 12 | 2 | 77.1 (60) | 78.2 (60) | 0.99 +- 0.06 | 0.91 |
| 300 | 71 | 0 | 30.6 (60) | 26.8 (60) | 1.14 +- 0.13 | 0.76 |
| 300 | 71 | 2 | 27.3 (60) | 25.1 (60) | 1.09 +- 0.11 | 0.83 |
| 300 | 240 | 0 | 21.7 (60) | 19.1 (60) | 1.13 +- 0.10 | 0.74 |
| 300 | 240 | 2 | 23.2 (60) | 19.3 (60) | 1.21 +- 0.11 | 0.79 |
| 5000 | 12 | 0 | 39.6 (60) | 40.8 (60) | 0.97 +- 0.06 | 0.89 |
| 5000 | 71 | 0 | 12.8 (60) | 11.2 (60) | 1.14 +- 0.11 | 0.82 |
| 5000 | 240 | 0 | 8.7 (60) | 7.3 (60) | 1.19 +- 0.12 | 0.78 |

| problem | blindtune | wait-for-all | Regret ratio | Duration ratio |
| --- | --- | --- | --- | --- |
| slow-OutlierBasins | 85.8 (150) | 85.1 (150) | 1.01 +- 0.06 | 0.82 |
| slow-SlowCliffRidge | 78.1 (150) | 71.2 (150) | 1.10 +- 0.10 | 0.80 |
| slow-SlowRegionFunnel | 69.7 (150) | 69.3 (150) | 1.01 +- 0.09 | 0.84 |
| slow-SlowStepFunnel | 76.9 (150) | 72.8 (150) | 1.06 +- 0.09 | 0.83 |
| synthetic-FastSiteBias | 53.2 (150) | 49.8 (150) | 1.07 +- 0.11 | 0.84 |
| synthetic-RuggedFunnel | 64.4 (150) | 65.2 (150) | 0.99 +- 0.09 | 0.81 |

### Small rosters with offline sites

Suite `offline`, version B: 100 trials, two objectives, 10 seeds. At 8 sites with 2 offline, 4 of 20 studies gave no result.
The interval allows for any score at the sites that are in no release. For A its median width with 0, 1 and 2 offline was 0.10,
0.33 and 0.45 at 8 sites; 0.07, 0.17 and 0.34 at 12; and 0.04, 0.08 and 0.13 at 24.

| site_count | offline_count | blindtune | cf0e848 |
| --- | --- | --- | --- |
| 8 | 0 | 93.9 (20) | 90.9 (20) |
| 8 | 1 | 119.7 (20) |  |
| 8 | 2 | 112.8 (16) |  |
| 12 | 0 | 93.9 (20) | 91.1 (20) |
| 12 | 1 | 87.0 (20) |  |
| 12 | 2 | 113.7 (20) |  |
| 24 | 0 | 51.2 (20) | 65.2 (20) |
| 24 | 1 | 57.1 (20) |  |
| 24 | 2 | 66.4 (20) |  |
