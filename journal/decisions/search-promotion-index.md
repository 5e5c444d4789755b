# One index for promotions, and a search that does not stall

## The problem

On held-out LCBench the search was 1.1 to 1.7 times worse than `cf0e848`, and with interior optima often worse than
random + ASHA ([search-benchmark.md](search-benchmark.md)). Its tuning had used the geometric mean over runs, which hides the
runs that fail completely. The benchmark takes the mean.

## How it was measured

Factorial sweeps on the tuning problems, with 20 ideal sites, 100 trials and 4 open unless noted, at the noise of 240 or 12 sites.
They ran in a scratch copy of `experiments/search_tuning/sweep.py` in which evaluations end in lockstep, to halve the CPU time.
*Regret* is the mean over seeds plus 0.004, then the geometric mean over problems, times 1,000. An *effect* is 100 times the change of
its logarithm, from a gamma regression. `lcbench_variants.py` adds two families: *warped* ranges, and a *plateau* on which 65% of
the space stays near chance. The end of `sweeps.txt` has all 15 sweeps. About 130 effects were read, so several beyond two
standard errors are chance. No held-out result was seen before the defaults were frozen.

## What the traces showed

- LCBench's first rung has a rank correlation of 0.09 to 0.46 with the last, and depends on other settings. One kernel for all
  rungs learned its relevances from that rung, and pruned the best trials. The model now has one process per rung.
- A Matern term with a quadratic trend cannot see a W-shaped effect of one setting, so proposals kept most settings fixed.
- At 12 sites, a first rung at chance level (0.01 to 0.1) was within three standard deviations of 0. It counted as a divergence,
  so the best configurations were pruned, and then avoided.
- In 12 dimensions the variance is highest at the bounds, and many proposals had two or more settings there.
- Of the first 20 proposals, several were nearly the center itself. A minimum scale did not help (0 +- 8, -7 +- 6, +1 +- 3).

## The design

- **The index** is gain / (cost x the rung's cost so far). The gain is the last-rung expected improvement times the next release's
  squared correlation to the power 0.4. The second divisor is the hedge. Without it, a power of 1.2 gave 2.6 promotions to 9 epochs in
  LCBench studies, and a model cannot learn that a rung matters if it never samples it. With it, the power matters little.
- **`trial_count` trials still start**, at the pace of the promotions' spending. Starting 70% of them changed nothing overall
  (0 +- 6; about -14 on LCBench and +4 on real training), so the option keeps its meaning.
- **The privacy cost needs no counts.** The planner fixes the noise per rung and the total precision. A step's cost in the index is its
  share of the scarcer of epochs and precision, after reserving the remaining first rungs and the confirmations.
- **Centrality is learned per setting.** A value near a bound has a lower prior weight, unless one of the five best trials has it there.

## What each change gains

| Change | Effect | Standard error | Condition |
|---|---|---|---|
| The index without the hedge, against quotas | +4 | 7 | -16 on real training, +8 and +12 on LCBench |
| The hedge | -14 | 7 | -28 on real training |
| The index with the hedge, at 5,000 trials and 400 open | -44 | about 30 | Synthetic, 8 runs, geometric mean; one LCBench run was worse |
| Correlation to the power 0.3 instead of 1 | -11 | 5 | |
| Additive cosine terms in the kernel | -13 | 6 | -38 on warped ranges |
| Shorter prior length scales | -10, -10, -5 | 6 | Three sweeps |
| More prior variance at higher rungs (0.5 against 0.15) | -18 | 6 | 1.0 was +11 |
| Divergence judged against the rung's median | -5 | 5 | -24 and -31 on two LCBench families at 12 sites |
| Exploration 1.8 instead of 0.9 | -11 | 5 | 300 trials; about +3 at 100, so it is 1.3 |
| Two generations of candidates instead of six | -13 | 5 | With the bound weights, four against two was +1 +- 3 |
| No extra probability of redrawing to a bound | -22, -10, 0 | 4 | Three sweeps |
| Bound weights that follow the best trials | -11 | 4 | Fixed weights: -1, with +11 on LCBench |
| Lifting them for one such trial of five, not half | -7 | 3 | Mostly 12 sites |
| Confirming the runner-up instead of the model's optimum | -6, -4, -3, 0 | paired | Real training, interior, LCBench, synthetic |

All together, with the new model, against the previous search on new seeds:

| Family | Before | After | Runs each |
|---|---|---|---|
| Plateau | 73 +- 14% | 36 +- 9% | 80 |
| Plateau, 12 sites | 124 +- 15% | 44 +- 26% | 32 |
| Warped | 60 +- 9% | 46 +- 3% | 80 |

## What failed

`joint_model_switches.patch` has the first three sweeps' switches, for the commit "Remove the unused cohort slowness and trial limit".
`proposal_variants.py` has Thompson sampling and the density weight. The regions are in the parent of "Explore more, and drop the
regional proposals".

- A share of uniform proposals: +4 and +12. The model does not promote them, so they teach only the first rung.
- A power that falls during the study (+3), exploration that falls (+6), marginal instead of relative variances (-1, +4).
- Thompson sampling (+3), the large studies' niches at 100 trials (+5), and a density of the best trials as a weight (+6 +- 3).
- Regional proposals: 0 and -1. They and their seven constants are gone.
- A wider initial design: +6, +9, +12. Three times as many waiting trials: +8.
- One confirmation at 100 trials: +14. Three: -2 and +1. At 300 trials the second gains only 1 to 5%.
- Maximizing the model's mean harder. Its optimum has 1.4 to 1.6 times the leader's regret on real training at both sizes.
- Wrong guess: a looser prior on the rungs' correlation, to learn that the first rung is useless, cost +18.

## Held-out results

Commit "Freeze the defaults of small studies", through the production scheduler:
`python -m benchmarks.search small noisy skewed --split held-out`. Regret x 1000, without a floor, with its standard error; 10 seeds
of 4 problems (2 for `synthetic`). The last four columns are from [search-benchmark.md](search-benchmark.md), on the same problems
and seeds; *Before* is its version B. The cells of 300 trials with 1 and 4 open at 240 sites were not run, for lack of CPU time.

| Family | Sites | Trials | Open | Regret | Worst run | Before | `cf0e848` | Best peer | Its regret / ours |
|---|---|---|---|---|---|---|---|---|---|
| interior | 12 | 100 | 4 | 66.8 +- 5.5 | 230 | 89.9 | 71.9 | 61.1 optuna-tpe-univariate | 0.91 |
| interior | 12 | 300 | 8 | 53.6 +- 5.7 | 244 | 85.3 | 56.0 | 43.3 dyhpo | 0.81 |
| interior | 240 | 100 | 1 | 53.4 +- 5.0 | 230 | 119.0 | 68.1 | 49.4 dyhpo | 0.93 |
| interior | 240 | 100 | 4 | 48.9 +- 4.2 | 200 | 71.9 | 65.3 | 51.5 dyhpo | 1.05 |
| interior | 240 | 100 | 8 | 57.4 +- 5.3 | 238 | 72.1 | 61.3 | 48.3 dyhpo | 0.84 |
| interior | 240 | 300 | 8 | 32.6 +- 3.6 | 230 | 48.7 | 37.1 | 32.6 dyhpo | 1.00 |
| lcbench | 12 | 100 | 4 | 63.7 +- 5.0 | 192 | 65.7 | 70.9 | 60.6 optuna-gp | 0.95 |
| lcbench | 12 | 300 | 8 | 46.8 +- 4.7 | 219 | 48.8 | 45.2 | 29.7 optuna-gp | 0.63 |
| lcbench | 240 | 100 | 1 | 50.9 +- 5.6 | 213 | 65.9 | 44.8 | 44.6 dyhpo | 0.88 |
| lcbench | 240 | 100 | 4 | 49.5 +- 5.0 | 202 | 52.6 | 47.5 | 50.8 dyhpo | 1.03 |
| lcbench | 240 | 100 | 8 | 48.1 +- 3.0 | 163 | 51.3 | 46.9 | 51.3 optuna-gp | 1.07 |
| lcbench | 240 | 300 | 8 | 31.2 +- 2.7 | 138 | 34.7 | 26.0 | 23.7 optuna-gp | 0.76 |
| network | 12 | 100 | 4 | 93.8 +- 4.6 | 218 | 123.7 | 149.2 | 118.2 dyhpo | 1.26 |
| network | 12 | 300 | 8 | 81.7 +- 3.6 | 147 | 89.9 | 105.0 | 79.4 dyhpo | 0.97 |
| network | 240 | 100 | 1 | 78.3 +- 4.0 | 126 | 86.9 | 101.5 | 110.7 dyhpo | 1.41 |
| network | 240 | 100 | 4 | 87.7 +- 4.1 | 167 | 90.0 | 101.3 | 115.7 dyhpo | 1.32 |
| network | 240 | 100 | 8 | 93.6 +- 4.1 | 143 | 88.4 | 112.2 | 135.7 mobster | 1.45 |
| network | 240 | 300 | 8 | 62.6 +- 3.8 | 132 | 60.6 | 76.9 | 69.2 dyhpo | 1.11 |
| slow | 240 | 100 | 4 | 38.6 +- 2.6 | 71 | 44.7 | 56.9 | 104.3 optuna-tpe | 2.70 |
| slow | 240 | 300 | 8 | 16.5 +- 1.9 | 49 | 19.4 | 25.7 | 80.5 dyhpo | 4.89 |
| synthetic | 240 | 100 | 4 | 14.7 +- 1.4 | 31 | 27.5 | 33.8 | 94.5 optuna-tpe | 6.42 |
| synthetic | 240 | 300 | 8 | 4.4 +- 0.5 | 13 | 6.0 | 9.9 | 68.2 dyhpo | 15.45 |

- **Half the best peer's regret is reached in no cell of real training or LCBench**, only on the synthetic families.
- **On LCBench as it is, the search is still worse than `cf0e848`** in five of six cells, by 3 to 20%. Each difference is within
  about two standard errors. Every other family is better in every cell.
- No run failed completely: the worst regret is about 0.25, where it was 0.7. On real training at 240 sites the mean did not change.
- Two of the 40 LCBench studies with 1 open recommended a trial without a confirmation.

## What limits it

- **LCBench: the proposals.** On the tuning tasks at 300 trials, the best trial that started has 0.85 of the result's regret. The optima
  are narrow and at bounds, which the bound weights resist at first, and a third of the epochs go to a first rung that predicts little.
- **Real training: recognition.** At 100 trials about 10 trials reach 9 epochs, and the model's optimum is worse than its leader. The best
  of four finalists has 17% less regret than the leader, but each costs 9% of the epochs.
- **Constants.** This work removed nine and added three. `search/` has more than before, because of the new model and the niches.
