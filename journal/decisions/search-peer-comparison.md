# The search against its peers

Measured at commit `0216ebb`, in virtual time, on 14 problems, with 5 seeds at 5,000 trials and 10 at
100. The seeds and six of the problems were not used for tuning. The figures in parentheses are those of
commit `43abf67` with 5 seeds, before [search-final-trial.md](search-final-trial.md).

| Target | 5,000 trials | 100 trials |
|---|---|---|
| Regret 2x lower than the best peer's (geometric mean) | Met: **9.3x held out** (4.6), 8.2x on tuning problems (11.7), 5.2x on LCBench alone (3.2) | **Missed**: 1.5x held out (1.4), 2.0x on tuning problems (1.5), 1.4x on LCBench alone |
| On no problem clearly worse than random + ASHA | Met | Met. `lcbench-126025` is a tie: 0.101 against 0.098 (0.140 against 0.091) |
| The peer's final regret in half of the peer's time | **Partly**: 10 of 14 problems (10), 3 of 6 held out. All four misses are LCBench tasks | **Partly**: 9 of 14 (8), 3 of 6 held out |
| Within 10% of wait-for-all's regret in half of its time | Time met (0.18), **regret missed** (1.54 times): [stragglers.md](stragglers.md) | Not measured |
| 500 proposals per second and core, refits included | Met: median 823, lowest 573, in 140 runs | 196; the target is for 5,000 trials |
| The 90% interval covers in 85 to 95% of studies | 133 of 140 (95%) with 10 seeds, but 60 of 60 held out | Met: 131 of 140 (94%) |

At 100 trials, the first 5 seeds alone give 1.4x held out, 2.1x on tuning problems, and 7 of 14 in half of
the time. The fall on the tuning problems at 5,000 trials is mostly `FourBasins`, whose median depends on
whether three of five runs find the best basin; 20 other seeds show no change there.

"The peer's time" is the strict reading: when its median regret reaches its final value. Against the
end of the peer's study, 12 of 14 problems pass with 5,000 trials.

## Commands

    uv run --group peers python -m benchmarks.search.compare_peers --lcbench-directory DIRECTORY
    uv run --group peers python -m benchmarks.search.compare_peers --lcbench-directory DIRECTORY --trial-count 100 --seed-count 10
    uv run --group peers python -m benchmarks.search --lcbench-directory DIRECTORY --problems all --first-seed 100 --seed-count 10

`DIRECTORY` holds the YAHPO Gym surrogate of LCBench. The third command gives the coverage and the
proposal rate. The peers take about 5 CPU hours; `--cache-directory` keeps finished runs. Versions:
Optuna 5.1.0, cmaes 0.13.1, Syne Tune 0.16.0. The machine was a shared AMD EPYC, one thread per run.

## Method

- 240 sites whose skew correlates with their speed, K = 160, groups of 4, 5% dropouts, about 3 s of
  protocol delay, and the production closing rule and noise planner. A study has 1/40 of epsilon 3 with
  2,000 records a site. At 100 trials the sites' noise floor binds, so a tenth of that is spent.
- Every method has 400 workers (16 for 100 trials). No trial starts after `trial_count` trials or
  `4 * trial_count` epochs. Open trials finish, and the peers are never refused for budget, so the
  model-based ones get about 50% more epochs than blindtune, and 8 to 17% more than their budget.
- No method's computation takes virtual time, which favors the slow peers.
- The peers share one implementation of ASHA's stopping rule, and recommend the best release of their
  highest rung. blindtune may recommend an open or pruned trial until its study ends.
- Regret is against a noise-free evolutionary search of the true score. On LCBench that reference is
  often in a corner of the surrogate, so regrets there are large for every method.

### Making the peers strong

Our first settings made TPE worse than random search, which would have flattered us. Geometric mean of
regret x 1000 over three tuning problems and two seeds, with 1,000 trials and 80 workers:

| Peer | Options | Regret |
|---|---|---|
| Random + ASHA | | 95 |
| TPE | multivariate | 142 |
| TPE | multivariate, pruned trials told as complete | 131 |
| TPE | multivariate, 160 random start-up trials | 115 |
| TPE | **univariate** | 91 |
| CMA-ES | default population | 115 |
| CMA-ES | population of a quarter of the workers | 110 |
| CMA-ES | **population equal to the workers** | 82 |

To finish in time, TPE fits its densities once per batch of proposals, and Syne Tune's CQR refits
every 50 new trials (4 with 16 workers) on at most 1,000 of them. CQR was not tuned, and Syne Tune's
other methods were not run here.

### Limits of this comparison

- The synthetic objectives are ours and mostly smooth, which suits a Gaussian process: ratios of 30 to
  100 there say little about real tasks. The two held-out ones share a base class with the tuning ones,
  and `FastSiteBias` was used to design the correction for missing sites. LCBench is the better guide.
- Five seeds are few. Over 10 seeds, blindtune's geometric mean at 5,000 trials is the same as over 5.
- Choosing the best of four peers by the same five seeds favors the peers.
- At 5,000 trials the peers were not run again. They ran before the planner reserved budget for replacement trials, so their releases had a
  few percent less noise than blindtune's. A rerun will not reproduce their rows exactly.
- **Pruning is not accurate.** blindtune prunes 65% of a study's true top 1% at 5,000 trials and 64% at
  100, against 35% for random + ASHA. Many of its trials are nearly as good, and its quota is hard.

## 5,000 trials

Cells are medians (minimum-maximum) over the seeds. Times are virtual seconds.

### Held-out problems

| Regret x 1000 | blindtune | random | tpe | cma-es | cqr | Best peer / blindtune |
| --- | --- | --- | --- | --- | --- | --- |
| FastSiteBias | 0.7 (0.7-2.5) | 59.8 (43.0-74.6) | 34.3 (29.9-43.0) | 48.5 (46.1-60.4) | 34.9 (21.7-48.8) | 46.2 |
| RuggedFunnel | 3.2 (1.2-4.4) | 68.4 (53.1-70.6) | 41.7 (33.2-56.0) | 54.5 (29.5-56.3) | 46.1 (35.3-80.5) | 13.1 |
| lcbench-167152 | 1.3 (1.1-7.0) | 17.5 (13.0-18.9) | 11.2 (7.0-15.8) | 19.6 (17.4-20.8) | 16.2 (10.5-18.8) | 8.9 |
| lcbench-167184 | 6.8 (5.6-15.9) | 17.4 (15.6-25.0) | 18.7 (10.9-28.1) | 37.4 (27.0-39.8) | 34.7 (30.4-42.7) | 2.5 |
| lcbench-168330 | 4.1 (2.9-16.3) | 74.3 (56.7-102.0) | 81.6 (77.7-90.3) | 103.6 (90.3-119.0) | 109.3 (90.4-130.2) | 17.9 |
| lcbench-168908 | 19.0 (4.2-25.7) | 49.1 (45.8-53.4) | 56.1 (50.7-61.0) | 70.9 (50.7-80.2) | 67.0 (48.1-69.9) | 2.6 |
| Geometric mean |  |  |  |  |  | 9.3 |

| Seconds | Best peer | Peer at its final regret | Peer's study ends | blindtune at that regret | Ratio to the first | Ratio to the second |
| --- | --- | --- | --- | --- | --- | --- |
| FastSiteBias | tpe | 164 | 193 | 11 (10-20) | 0.07 | 0.06 |
| RuggedFunnel | tpe | 148 | 194 | 20 (14-26) | 0.13 | 0.10 |
| lcbench-167152 | tpe | 119 | 185 | 136 (70-364) | 1.14 | 0.73 |
| lcbench-167184 | random | 63 | 246 | 104 (64-140) | 1.66 | 0.42 |
| lcbench-168330 | random | 189 | 217 | 64 (52-136) | 0.34 | 0.29 |
| lcbench-168908 | random | 89 | 240 | 76 (59-108) | 0.85 | 0.32 |
| Median |  |  |  |  | 0.59 | 0.30 |

### Tuning problems

| Regret x 1000 | blindtune | random | tpe | cma-es | cqr | Best peer / blindtune |
| --- | --- | --- | --- | --- | --- | --- |
| SmoothBowl | 0.8 (0.3-2.0) | 72.5 (48.4-83.9) | 37.5 (28.3-54.6) | 54.6 (36.0-92.5) | 39.3 (24.4-63.5) | 46.7 |
| RidgeAndCliff | 6.7 (2.3-15.2) | 55.5 (50.3-69.2) | 38.6 (23.8-65.6) | 59.5 (50.0-73.0) | 55.1 (27.5-55.8) | 5.7 |
| FourBasins | 29.7 (0.9-46.9) | 96.4 (83.5-111.1) | 100.0 (87.9-103.5) | 82.1 (71.8-83.2) | 90.0 (83.9-102.6) | 2.8 |
| ConditionalOptimizers | 0.8 (0.3-17.4) | 68.0 (32.4-69.7) | 44.9 (29.0-61.5) | 47.7 (45.1-68.1) | 41.4 (32.9-73.0) | 49.2 |
| lcbench-3945 | 0.9 (0.3-1.2) | 1.1 (0.8-2.4) | 0.8 (0.6-3.2) | 2.7 (1.4-3.6) | 0.8 (0.7-1.1) | 0.9 |
| lcbench-7593 | 4.0 (3.5-34.3) | 151.4 (111.3-217.3) | 178.2 (144.0-199.2) | 235.8 (197.9-251.1) | 222.0 (171.7-268.7) | 38.2 |
| lcbench-126025 | 16.9 (16.7-17.5) | 59.9 (37.9-71.1) | 71.1 (24.6-92.3) | 79.3 (59.9-87.2) | 42.3 (23.5-79.7) | 2.5 |
| lcbench-146212 | 3.8 (1.9-4.3) | 23.8 (13.7-25.3) | 28.2 (15.3-38.6) | 40.0 (32.1-42.8) | 39.7 (28.2-43.8) | 6.3 |
| Geometric mean |  |  |  |  |  | 8.2 |

| Seconds | Best peer | Peer at its final regret | Peer's study ends | blindtune at that regret | Ratio to the first | Ratio to the second |
| --- | --- | --- | --- | --- | --- | --- |
| SmoothBowl | tpe | 161 | 204 | 15 (10-16) | 0.10 | 0.08 |
| RidgeAndCliff | tpe | 146 | 198 | 17 (15-94) | 0.12 | 0.09 |
| FourBasins | cma-es | 112 | 207 | 14 (14-21) | 0.13 | 0.07 |
| ConditionalOptimizers | cqr | 176 | 206 | 15 (9-20) | 0.09 | 0.08 |
| lcbench-3945 | cqr | 111 | 217 | never (199-never) | never | never |
| lcbench-7593 | random | 169 | 183 | 21 (9-59) | 0.12 | 0.11 |
| lcbench-126025 | cqr | 134 | 247 | 49 (20-113) | 0.37 | 0.20 |
| lcbench-146212 | random | 157 | 172 | 31 (40-79) | 0.20 | 0.18 |
| Median |  |  |  |  | 0.13 | 0.10 |

### All 70 runs of each method

| Method | Regret x 1000 | Geometric mean | Seconds to 0.02, 0.01, 0.005 | Seconds | Epochs | Evaluations | Budget | Top 1% pruned | Bottom half promoted | Covered | Completed | Estimate error x 1000 | Proposals/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| blindtune | 3.8 (0.3-46.9) | 3.61 | 49, 94, 194 | 200 | 15018 | 5000/1667/556/186 | 0.93 | 65% | 15% | 66/70 | 70/70 | +0.3 | 767 |
| random | 56.1 (0.8-217.3) | 39.46 | never, never, never | 210 | 15075 | 5000/1641/540/200 | 0.94 | 34% | 22% | 30/70 | 70/70 | +1.4 | 70728 |
| tpe | 40.2 (0.6-199.2) | 33.98 | never, never, never | 194 | 23423 | 2792/1562/979/636 | 1.08 | 30% | 40% | 29/70 | 70/70 | +1.5 | 33 |
| cma-es | 55.5 (1.4-251.1) | 46.93 | never, never, never | 203 | 21827 | 4658/2208/1006/331 | 1.17 | 33% | 37% | 31/70 | 70/70 | +0.9 | 149 |
| cqr | 43.1 (0.7-268.7) | 37.83 | never, never, never | 213 | 21856 | 3571/1766/946/508 | 1.10 | 50% | 40% | 30/70 | 70/70 | +2.5 | 39 |

## 100 trials

### Held-out problems

| Regret x 1000 | blindtune | random | tpe | cma-es | cqr | Best peer / blindtune |
| --- | --- | --- | --- | --- | --- | --- |
| FastSiteBias | 27.7 (4.1-38.8) | 112.4 (76.1-123.7) | 96.7 (84.4-129.8) | 97.9 (44.3-112.6) | 109.1 (77.1-127.2) | 3.5 |
| RuggedFunnel | 64.8 (49.9-84.9) | 115.5 (73.7-120.7) | 109.9 (64.6-144.7) | 88.8 (52.8-125.9) | 95.7 (67.3-140.2) | 1.4 |
| lcbench-167152 | 21.0 (17.1-27.2) | 21.3 (17.9-65.3) | 26.5 (21.6-60.1) | 26.9 (21.6-65.1) | 22.0 (16.2-39.6) | 1.0 |
| lcbench-167184 | 32.6 (9.1-192.2) | 57.5 (33.6-162.4) | 63.0 (24.1-91.7) | 67.8 (27.0-188.6) | 43.9 (28.9-224.2) | 1.3 |
| lcbench-168330 | 132.7 (115.1-176.6) | 147.7 (99.7-172.8) | 147.6 (131.8-193.2) | 153.1 (126.4-181.6) | 129.3 (89.5-189.8) | 1.0 |
| lcbench-168908 | 41.2 (0.0-97.6) | 83.1 (65.3-133.6) | 86.5 (50.7-129.3) | 105.0 (60.1-151.8) | 84.9 (58.6-109.4) | 2.0 |
| Geometric mean |  |  |  |  |  | 1.5 |

| Seconds | Best peer | Peer at its final regret | Peer's study ends | blindtune at that regret | Ratio to the first | Ratio to the second |
| --- | --- | --- | --- | --- | --- | --- |
| FastSiteBias | tpe | 117 | 116 | 15 (11-38) | 0.13 | 0.13 |
| RuggedFunnel | cma-es | 120 | 111 | 44 (13-62) | 0.36 | 0.39 |
| lcbench-167152 | random | 42 | 80 | 76 (41-never) | 1.82 | 0.95 |
| lcbench-167184 | cqr | 83 | 111 | 57 (8-never) | 0.68 | 0.51 |
| lcbench-168330 | cqr | 140 | 104 | never (59-never) | never | never |
| lcbench-168908 | random | 91 | 112 | 35 (13-never) | 0.38 | 0.31 |
| Median |  |  |  |  | 0.53 | 0.45 |

### Tuning problems

| Regret x 1000 | blindtune | random | tpe | cma-es | cqr | Best peer / blindtune |
| --- | --- | --- | --- | --- | --- | --- |
| SmoothBowl | 18.2 (9.2-42.5) | 126.5 (85.6-139.1) | 123.3 (86.1-143.3) | 104.1 (75.0-127.7) | 124.6 (79.9-135.3) | 5.7 |
| RidgeAndCliff | 85.3 (13.8-125.5) | 116.8 (108.5-148.1) | 117.9 (77.3-129.3) | 96.5 (63.4-113.0) | 118.8 (80.2-163.8) | 1.1 |
| FourBasins | 69.3 (52.2-107.5) | 156.4 (129.3-170.6) | 149.5 (118.9-173.6) | 134.2 (108.1-149.3) | 136.8 (113.4-168.8) | 1.9 |
| ConditionalOptimizers | 24.5 (7.7-53.4) | 124.8 (103.0-199.0) | 145.2 (99.5-178.0) | 126.2 (72.1-192.6) | 121.0 (71.2-189.5) | 4.9 |
| lcbench-3945 | 1.7 (0.8-12.6) | 3.4 (2.3-9.6) | 2.5 (1.4-6.2) | 4.6 (1.4-20.1) | 1.8 (0.6-3.6) | 1.1 |
| lcbench-7593 | 138.2 (69.5-252.1) | 276.7 (241.5-293.3) | 289.8 (226.2-310.5) | 289.8 (246.4-300.0) | 289.9 (237.0-317.4) | 2.0 |
| lcbench-126025 | 100.9 (17.1-165.1) | 97.9 (84.0-184.4) | 94.2 (53.6-131.6) | 126.0 (85.7-181.2) | 107.9 (75.6-183.3) | 0.9 |
| lcbench-146212 | 23.6 (14.2-53.6) | 52.6 (30.1-74.7) | 50.0 (37.5-86.8) | 55.5 (45.7-71.8) | 55.5 (19.9-64.7) | 2.1 |
| Geometric mean |  |  |  |  |  | 2.0 |

| Seconds | Best peer | Peer at its final regret | Peer's study ends | blindtune at that regret | Ratio to the first | Ratio to the second |
| --- | --- | --- | --- | --- | --- | --- |
| SmoothBowl | cma-es | 110 | 110 | 16 (11-32) | 0.15 | 0.15 |
| RidgeAndCliff | cma-es | 113 | 118 | 54 (22-never) | 0.48 | 0.46 |
| FourBasins | cma-es | 114 | 109 | 16 (11-44) | 0.14 | 0.15 |
| ConditionalOptimizers | cqr | 144 | 107 | 17 (5-33) | 0.12 | 0.16 |
| lcbench-3945 | cqr | 111 | 113 | 107 (50-never) | 0.97 | 0.95 |
| lcbench-7593 | random | 81 | 104 | 23 (5-109) | 0.28 | 0.22 |
| lcbench-126025 | tpe | 126 | 126 | never (47-never) | never | never |
| lcbench-146212 | tpe | 71 | 77 | 29 (15-never) | 0.41 | 0.38 |
| Median |  |  |  |  | 0.35 | 0.30 |

### All 140 runs of each method

| Method | Regret x 1000 | Geometric mean | Seconds to 0.02, 0.01, 0.005 | Seconds | Epochs | Evaluations | Budget | Top 1% pruned | Bottom half promoted | Covered | Completed | Estimate error x 1000 | Proposals/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| blindtune | 38.2 (0.0-252.1) | 34.94 | never, never, never | 117 | 312 | 100/34/12/4 | 0.10 | 64% | 27% | 131/140 | 140/140 | -1.0 | 196 |
| random | 110.7 (2.3-293.3) | 78.15 | never, never, never | 113 | 409 | 100/33/14/8 | 0.10 | 35% | 25% | 65/140 | 140/140 | +0.7 | 12655 |
| tpe | 99.8 (1.4-310.5) | 76.31 | never, never, never | 110 | 478 | 82/40/20/11 | 0.10 | 34% | 38% | 69/140 | 140/140 | +0.7 | 170 |
| cma-es | 102.2 (1.4-300.0) | 78.86 | never, never, never | 108 | 450 | 92/35/17/10 | 0.10 | 29% | 33% | 65/140 | 140/140 | +0.5 | 934 |
| cqr | 103.7 (0.6-317.4) | 70.59 | never, never, never | 108 | 474 | 75/35/19/13 | 0.10 | 40% | 38% | 66/140 | 140/140 | +1.0 | 9 |

## Corrected LCBench and equal rungs

Every LCBench figure above, and in the other search entries, has two faults of the benchmark.

- **The surrogate's epoch 1 is the untrained network.** On the tuning tasks its mean accuracy is at chance, and its rank correlation with epoch 28 is -0.19 to 0.36, against 0.37 to 0.85 for epoch 2.
  The first rung was noise, so "the first rung predicts little" was partly an artefact. The benchmark now adds one epoch.
- **The strongest peers started at 3 epochs, and the product at 1.** `first_rung` now applies to every method but DyHPO, which needs evenly spaced rungs.

`python -m benchmarks.search peers --set first_rung=0 --split held-out --families lcbench network --seed-count 8`: 100 trials, 4 open, 240 sites, at `08eb02bc`. Regret x 1000, of 32 runs each.

| Problems | blindtune | Optuna GP | Optuna TPE, univariate | Random | Best packaged peer / blindtune |
|---|---|---|---|---|---|
| LCBench | 37.8 | 44.3 | 67.4 | 55.0 | 1.17 +- 0.18 |
| Real training | 98.8 | 148.0 | 127.2 | 126.1 | 1.29 +- 0.11 |

The lead on LCBench is within its error. DyHPO takes a minute a run, and finished only 14, on two tasks: 27.0 against blindtune's 20.1 on the same seeds (1.34, with an error of about 0.3).

The same with `--set first_rung=0 trial_count=300 concurrent_trials=8 --seed-offset 8`, at `d1c4001f`, on seeds 108 to 115:

| Problems | blindtune | Optuna GP | Optuna TPE, univariate | Random | Best of Optuna / blindtune | MOBSTER and blindtune, 8 runs |
|---|---|---|---|---|---|---|
| LCBench | 19.4 | 29.1 | 40.5 | 45.5 | 1.50 +- 0.21 | 51.9 and 16.9 |
| Real training | 68.3 | 83.1 | 76.9 | 81.9 | 1.13 +- 0.07 | 93.0 and 63.2 |

- **The lead is not on every problem.** Optuna's GP is ahead on LCBench's 167152 (0.83 +- 0.11) and level on 168908 (0.98 +- 0.32); the other tasks give 1.57 and 2.34. The four networks give 1.04 to 1.18, each within about one standard error of 1, and random search is level on `friedman` (75.6 against 77.1).
- Optuna's GP sees only the first rung, here one epoch. It was stronger from 3 epochs in [search-benchmark.md](search-benchmark.md), and `first_rung = 1` was not run again for any method.
- MOBSTER (Syne Tune 0.13, defaults) was no better than random search. It takes about 100 s a run, and had time for two seeds.
- 4 of blindtune's 64 runs spent all 920 epochs and recommended a trial without a confirmation, two of them with the interval [0, 1]: `network-shells` at seed 114, and `network-teacher` at 115. They count in the table. In those two, both planned confirmations were released, but another trial was forecast to be better, and `max_epochs` left no third. The result is labelled provisional.

DyHPO at 300 trials, the `interior` family, and 1,000 and 5,000 trials were not run: a run of 300 trials takes 45 s, for blindtune and for the GP alike. The changes that were tried next are in [search-warp-and-latency.md](search-warp-and-latency.md).

## At 0.5.0, and with 1,000 trials

At `02f3774d`, on held-out problems and seeds from 300. The paired sweeps of [search-time-to-target.md](search-time-to-target.md) used some of these seeds too, and nothing was adopted from those.

    python -m benchmarks.search peers --set first_rung=0 trial_count=1000 concurrent_trials=32 --split held-out --families lcbench network \
        --seed-count 3 --seed-offset 200 --methods blindtune optuna-gp optuna-tpe-univariate random --lcbench-directory DIR --output-path RESULTS

| Problems | Trials, open | Runs | blindtune | Optuna GP | Optuna TPE, univariate | Random | Best of Optuna / blindtune |
|---|---|---|---|---|---|---|---|
| Real training | 100, 4 | 32 | 96.2 | 158.3 | 126.9 | 121.6 | 1.32 +- 0.11 |
| | 300, 8 | 16 | 62.2 | 84.5 | 83.2 | 79.3 | 1.34 +- 0.13 |
| | 1,000, 32 | 12 | 49.1 | 51.2 | 60.3 | 64.8 | **1.04 +- 0.10** |
| LCBench | 100, 4 | 32 | 36.9 | 44.5 | 63.5 | 53.6 | 1.21 +- 0.12 |
| | 300, 8 | 16 | 24.7 | 24.8 | 54.0 | 42.0 | **1.00 +- 0.16** |
| | 1,000, 32 | 12 | 11.1 | 21.1 | 40.4 | 34.3 | 1.91 +- 0.26 |

- **Optuna's GP is level in two of six rows.** On real training at 1,000 trials, the last rung's trials are near duplicates, and [no switch helped](search-time-to-target.md#what-did-not-hold).
- At 300 trials it is ahead on the two LCBench tasks where it was ahead or level before: 167152 (0.58 +- 0.22) and 168908 (0.53 +- 0.14). The row was 1.50 +- 0.21 on seeds 108 to 115. The cause was not traced.
- Random search is ahead on `friedman` at 100 and 300 trials: 84 against 117, and 68 against 84.
- The GP now gets wide integer ranges as floats, which are rounded. That cut a run of 1,000 trials from about 7 to 3 minutes. Three LCBench runs had 8.9, 20.2 and 37.7 before, and 6.1, 17.8 and 45.6 after.
  At 1,000 trials it sees only the best 150 and the latest 150 trials. blindtune's search takes 8 s.
- 119 of blindtune's 120 results had a confirmation. 5,000 trials, MOBSTER and DyHPO were not run.

## At 0.6.0, with all peers

The problems and seeds are those of 0.5.0's table, with more of them from 300 trials on. blindtune ran at 471ffd66, and the peers with the benchmark of 98f85b9a. [The manual](../../docs/reference-performance.md#search) has the table.

**0.5.0's table flattered blindtune.** It lacked DyHPO, and the GP from 3 epochs. With them, the best peer's regret is 0.99 to 1.27 times blindtune's, where Optuna's alone had been 1.00 to 1.91 times.

| Regret x 1000 at 100, 300, 1,000 and 5,000 trials | Real training | LCBench |
|---|---|---|
| blindtune | 97.1, 67.7, 46.3, 40.3 | 37.0, 20.3, 9.1, 7.2 |
| GP from 1 epoch. At 5,000 trials, no run ended within 18 minutes | 161.1, 93.0, 61.2 | 41.7, 24.2, 17.6 |
| GP from 3 epochs | 170.2, 104.0, 54.3, 41.8 | 46.8, 21.4, 11.5, 7.1 |
| TPE, univariate, from 1 epoch | 126.9, 79.3, 60.1, 63.3 | 63.5, 50.4, 54.8, 29.7 |
| The same from 3 epochs | 144.3, 89.7, 62.5, 61.7 | 60.7, 37.5, 32.7, 24.8 |

On LCBench at 5,000 trials, the GP has 0.54, 0.59 and 0.64 times blindtune's regret on three tasks, and 4.6 times on 168330. So that tie rests on one task.
