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

