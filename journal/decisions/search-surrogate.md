# The surrogate, the proposals and the recommendation

## How it was measured

All figures come from the virtual-time benchmark (`benchmarks/search/`, 240 sites) on its eight tuning
problems, plus `Crossing` and `Needles` from `experiments/search_tuning/stress_objectives.py`. No
held-out problem or seed was used for tuning. *Regret* is the geometric mean over runs of the true regret
plus 0.0005, times 1,000. The scripts that ran the sweeps were throwaway and are not in the repository.
For the eight tuning problems alone:

    python -m benchmarks.search --lcbench-directory DIR --methods blindtune random

One run's log regret has a standard deviation of about 0.7, so pairs of runs decide nothing. Changes were
measured in *factorial* sweeps: every run draws each switch at random, balanced within a (problem, seed),
and a regression gives each switch's own effect on log regret, in percent. *Early* is at 20 and 40 virtual
seconds, *middle* at 70 and 100, *late* at 150 and the end. A placebo switch with two equal values measured
+3, +10, +12, so **effects under about 15% are not established**.

## Result

The baseline is commit `951cef8`: one sparse Matern process over settings and rung, local Thompson
sampling in four regions, promotion by released mean. The final version is `7e67c9b`. Seeds from 50 were
not used for tuning.

| Study | Method | Regret at 20 s | 40 s | 70 s | 100 s | End | Duration |
|---|---|---|---|---|---|---|---|
| 5,000 trials, 400 open (40 runs) | random + ASHA | 108 | 122 | 66 | 57 | 51.2 | 224 s |
| | baseline | 119 | 123 | 40 | 27 | 17.1 | 188 s |
| | final | 50 | 22 | 9.6 | 6.7 | **4.1** | 233 s |
| 100 trials, 16 open (100 runs) | random + ASHA | 194 | 171 | 119 | 97 | 88.5 | 121 s |
| | baseline | 201 | 177 | 161 | 120 | 110.2 | 97 s |
| | final | 119 | 78 | 59 | 58 | **53.7** | 98 s |
| 1,000 trials, about 6 times the noise (40 runs) | random + ASHA | 159 | 154 | 81 | 72 | 63.0 | 187 s |
| | baseline | 179 | 158 | 85 | 53 | 36.6 | 151 s |
| | final | 95 | 49 | 31 | 24 | **21.5** | 143 s |

Two more sets of seeds ended at 6.1 and 4.2 for 5,000 trials; the 6.1 had `FourBasins` at 32, in the
wrong basin. The median time to regret 0.02 at 5,000 trials fell from 138 s to 44 s; 34 of 40 runs reach
it, against 21 for the baseline and 5 for random + ASHA. Final regret by problem, 4 seeds each:

| | Bowl | Ridge | Basins | Conditional | Crossing | Needles | 3945 | 7593 | 126025 | 146212 |
|---|---|---|---|---|---|---|---|---|---|---|
| random + ASHA | 58 | 62 | 97 | 72 | 126 | 112 | 1.4 | 196 | 56 | 24 |
| baseline | 3.8 | 16 | 15 | 11 | 78 | 38 | 1.2 | 73 | 45 | 20 |
| final | 1.5 | 4.3 | 2.2 | 0.9 | 9.6 | 17 | 1.0 | 14 | 17 | 2.7 |

At 100 trials the search ties with random + ASHA on LCBench 126025 (108 against 107) and is behind on 3945
(3.7 against 2.3). There, ASHA has no quota and spends a third more epochs.

With the step driver of `tests/search/` (four built-in objectives, 24 runs), 1,000 trials end at 4.8 with
noise 0.001 and at 52 with noise 0.05, against 85 and 126 for the `random` sampler. A 100-trial study ends
at 55 cold, at 27 with a warm start from 500 trials of the same objective, and at 56 with an unrelated one.

## The problem with the baseline

On LCBench, ranks at 1 and 27 epochs correlate between -0.2 and 0.3, and the baseline was no better than
random on two tasks. One kernel over all rungs cannot express that. It also recommended only from the
highest rung with a release, so its regret *rose* when the first poor trial reached a new rung.

## What each change gains

Switches are in `search/knobs.py` of commit `950b3c3`; later rows changed module constants.

| Change | Early | Middle | Late | Runs, standard errors |
|---|---|---|---|---|
| One process per rung, tournament proposals and any trial eligible, all together (with first versions of the next three rows and of forecasts) | regret at the end, 100 trials: 121 to 70 | | | 40 pairs; not separated |
| Divergence model | -14 | -12 | -10 | 240; 5, 8, 9 |
| Six regions instead of one | +7 | -14 | -19 | the same |
| Proposing the best center itself | -5 | 0 | +4 | the same; kept because only a trial can be recommended |
| Quadratic trend in the kernel | -8 | 0 | -6 | the same |
| The same at 100 trials | -10 | -13 | -12 | 480; 3, 4, 4 |
| Cohort-slowness regression | +3 | -2 | +3 | 240; kept because coverage rose from 10 of 20 to 28 of 30 |
| Three logistic units instead of one (cliff problems) | +2 | -2 | -23 | 96; 7, 14, 13 |
| Counting late drops as divergence (hard problems) | -3 | -15 | -3 | 128; 5, 7, 10 |
| Region separation 0.65 instead of 0.45 (basin problems) | -4 | -30 | -63 | 120; 4, 11, 13 |
| A region per categorical choice | -14 | -19 | -14 | 160; 3, 8, 11; -91 on `ConditionalOptimizers`, +35 on `FourBasins` |
| Proposal bound of 3 standard deviations instead of 1 | -1 | -20 | -36 | the same |
| Compressing the lowest 5% of scores instead of 30% | +2 | -10 | -21 | 240; 4, 6, 8 |
| 200 candidates per proposal instead of 40, at 100 trials | -7 | -11 | -8 | 480; 3, 4, 4 |

The rows do not add up to the total gain. Most of it is in the first row, whose parts have no switches.

## What failed or made no difference

- **More capacity.** 450 inducing points instead of 250 cost 43% more CPU and gained nothing (-6, 0, +13).
  Neither did a kernel sample of 500 instead of 300, nor 28 candidates instead of 10 at 2,500 trials.
- **Optimistic region centers** (mean plus one standard deviation): +23 late, and 17% more CPU.
- **A floor of 0.15 on length scales**, meant to keep cliffs out of the kernel: +18 late. The floor is 0.04.
- **More proposals for regions that are true local maxima**: -9 late, within the noise. Not kept.
- **Extra noise on releases with a high predicted risk**: -10 late, within the noise. Not kept.
- **Redrawing a setting at its bounds**: no effect in two sweeps. It is kept because it lets a center
  jump to a corner in one step.
- **A wide prior on the divergence model's rung terms** (15 instead of 3). When a rung's first trials all
  diverged, the model blamed the rung, and recommended a diverging trial in 3 of 8 runs.
- **Penalizing recommendations that lack high-rung releases.** It raised the final regret from 54.5 to 60.9
  at 100 trials and gained nothing at 5,000. It had been added to hide the next fault.
- **A bug:** a trial's residual was carried from every rung to the last. On LCBench 3945 a first-rung residual
  of +0.2 made a trial with regret 0.06 the final recommendation. Only the two highest rungs count now.
- **A bug:** when nearly every trial diverged at a rung, none was labeled, because the threshold came from
  that rung's own scores. 7 of 8 runs of the late-cliff test recommended a diverging trial.

Still open: with 2,500 trials, `FourBasins` and `Needles` often end in the second-best basin (regret 0.025 and
0.04). With a cliff that appears only at 27 epochs, 1 of 8 runs of 600 trials ended far short of it.

## The interval

The posterior's variance is summed over the rungs, which overstates it, so it was scaled. A calibration
per study has replaced this constant: see [search-small-studies.md](search-small-studies.md#the-interval).

| Scale | 5,000 trials (of 40) | 100 trials (of 100) | Noisy (of 40) |
|---|---|---|---|
| baseline | 57% | 87% | 88% |
| 1.0, two sets of seeds | 90%, 97% | 92%, 95% | 95%, 100% |
| 0.75 | 82% | 91% | |
| **0.85**, new seeds | 90% | 96% | 88% |

That is 93% of 180 studies; 100-trial studies alone are one point above the 85-95% target. In the step
driver, whose cohorts have no bias, coverage is higher: 22 to 24 of 24.

## Cost

One core of an AMD EPYC on a loaded machine, with a call every 0.5 virtual seconds.

| Figure | Value |
|---|---|
| CPU for a 5,000-trial study: proposals, refits, forecasts, recommendations | mean 6.4 s (780 proposals/s), worst of 40 runs 7.9 s (630/s); baseline 9.3 s |
| A new leader's first call at 5,000 trials, for 100 proposals | 0.26 to 0.29 s |
| `decide_promotions` at 5,000 trials | 40 microseconds |

The first version took 10.2 s. Updating the posterior only after 2.5% more releases, with fewer inducing
points and finalists, brought it to 6.9 s.
