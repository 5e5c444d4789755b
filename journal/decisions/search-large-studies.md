# Large studies: one process per rung, and niches

## The problem

At 5,000 trials the search of [search-waiting-trials.md](search-waiting-trials.md) was worse than that of `cf0e848`:
in final regret on LCBench and real training, in the time to a regret of 0.02, and in CPU. Its code is the parent of
"Model each rung with its own Gaussian process, and propose around niches".

## How it was measured

One study of 5,000 trials, 400 open, at 1 s an epoch, on tuning problems and seeds below 100. Early figures come from the
production leader in virtual time (240 sites, 5% dropouts, a round trip of 0.9 s), and most final ones from
`tests/search/driver.py`. The scripts were throwaway; `experiments/search_tuning/sweep.py` runs the same kind of sweep.
*Regret* is the geometric mean of the true regret plus 0.001, times 1,000. An *effect* is 100 times the change of log regret by
one switch in a factorial sweep. About 60 effects were read, so a few of those near two standard errors are chance.

## Why the older surrogate recognized better

Both were fitted to the same recorded releases of 8 synthetic studies. Each cell has the regret of the three best-ranked
trials, then that of the model's own optimum.

| Model | At 25 s | At 35 s | At 120 s |
|---|---|---|---|
| Joint process, 256 inducing points | 53 / 29 | 19 / 15 | 5.9 / 5.2 |
| With 768 | 41 / 21 | 18 / 15 | 5.2 / 5.1 |
| With 768, and no extra noise on poor scores | 33 / 21 | 22 / 15 | 5.1 / 5.6 |
| `cf0e848`: one process per rung | 32 / 15 | 18 / 11 | 4.4 / 4.1 |
| New, per rung, first version | 61 / 52 | 24 / 17 | 6.0 / 10.3 |
| The same, with deep outliers as labels of the failure model | 35 / 23 | 18 / 11 | 4.4 / 3.6 |

- 256 points were shared by four rungs, and a constant noise on poor scores discarded what a smooth objective's poor trials show.
- A release in which only some sites diverged was neither a failure nor a usable score.
- **Every model's optimum had about half the regret of its best trial**, but only a trial with a release could be recommended.

## What each change gains

| Change | Gain | Standard error | Condition |
|---|---|---|---|
| Per-rung model, niches and an open leader, together | Median time to stay within 0.02: 84 s to 33 s | | 8 whole runs; 76 cut at 55 s |
| Tournaments around centers, against one batch by expected improvement | -35 | 12 | 25 to 50 s; also 38% less CPU |
| An open trial may lead | -16 | 5 | 18 to 33 s |
| A weaker warp (margin 4 against 1) | -16 | 5 | The same; nothing on real training (6 +- 15) or at 100 trials |
| Pairwise interactions in the kernel | -9 | 5 | 33 to 55 s |
| A gain prior of 0.7 against 0.3 | -23 | 4 | 33 to 45 s. It costs +17 at 100 trials, so it follows the second rung's slope, which costs nothing there |
| Young niches, against six centers at a fixed distance | `FourBasins` studies in the best basin: 3 to 7 of 14 | | Driver |
| Young niches avoid where earlier ones were, with wider radii | -33 | 14 | The same; 9 of 14, and 7 and 8 with later versions |
| 384 inducing points against 256 | -39 | 13 | `FourBasins`, final; -12 early for 24% more CPU, so the count grows with the releases |
| Jumps (40% against none) | -16 | 25 | LCBench, 2,500 trials: not established |
| Every rung's variance in the upper bound | -33, +3 | 14, 12 | Interior and LCBench, final. With more jumps it cost +6 +- 3 on the synthetic objectives at 35 to 70 s |
| A margin of 0.02 at cliffs | `RidgeAndCliff` studies above 0.02 after 40 s: 11 to 3 of 14 | | With a new leader at 70 s, and its first fit finding outliers. A margin of 0.04 gives 8 of 14 |
| Cached forecasts, and the kernel in blocks | 13.2 to 8.8 CPU seconds | | One run each, on a loaded machine |

At 100 trials the new model alone tied with the joint one (49 against 52, standard errors 5%) at two thirds of its CPU.

## What failed

- **False outliers.** When a lower rung's warp moved, the higher rung tested its releases with its old coefficients, and
  labelled 65 of 90 as collapsed. The recommendation jumped from a regret of 0.008 to 0.29. It now solves again first.
- **An outlier was discounted for its own trial too**, so a partly diverged trial led for the last 10 s of a run.
- **Every contender was an open trial**, and the recommendation raised `IndexError`. Released trials now have their own list.
- An exact process with two latent kernels, fitted by automatic differentiation, was no better on the synthetic objectives, and
  many of its fits failed. Capacity on the same data is not what limits the early regret.
- Inducing points by predicted last-rung score (+10 early) or by recency (+26 on `FourBasins`).
- No effect: the best niche's share (40 against 75%), the radii, the leader's caution, 200 releases instead of 300 in the
  kernel's fit, more evaluations of that fit, a wider initial design, and a niche's lifetime (100 against 200 trials).
- Sharing a tournament's choices made no difference early. It is kept because a trace showed a niche with the wrong optimizer for
  3,000 trials; its effect on that was not measured by itself.

## Held-out results

    python -m benchmarks.search large --split held-out --lcbench-directory DIR --output-path output/large.jsonl

One run of the suite at `86e964d`, after the defaults were frozen. Regret x 1000 is the benchmark's: the mean over seeds, then the
geometric mean over problems. The other columns are from [search-benchmark.md](search-benchmark.md), with 10 seeds.

| Family | Now (runs) | Standard error | Worst run | Before | `cf0e848` | Best packaged peer |
|---|---|---|---|---|---|---|
| Real training | 37.2 (20) | 4% | 56 | 43.5 | 40.7 | 40.4 |
| Interior | 15.1 (40) | 7% | 61 | 20.6 | 22.3 | 24.5 |
| LCBench | 15.1 (40) | 10% | 60 | 18.3 | 12.5 | 8.3 |

**No family has half the best peer's regret, and LCBench is still worse than at `cf0e848`.** Its tasks end at 10, 8, 18 and 37.
They were not examined. On the tuning tasks, the misses are optima in another corner of the space. Real training had time for 5 seeds.

**The goal of 500 proposals per second was not reached.** One whole study under the production leader in virtual time, on three
held-out problems, gave 246 to 275 per CPU second, and the previous search 239 to 270 beside it. The machine was shared: minutes
earlier the same runs gave 350 to 389. More inducing points, more niches and larger tournaments spent what the per-rung model had
saved: with 256 points and six fixed centers, a tuning study took 8.8 s. No idle machine was measured.

## What limits it

- **Basins.** The best basin of `FourBasins` holds 2 to 30% of the initial trials. A study has about 12 young niches, most of which
  slide down a known basin's flattest side, and about 4 in 10 studies never start one in the best basin.
- **Generations.** Staying within 0.02 takes five or six generations of trials, and the second rung first reports in the third.
- **Real training** differs between neighbors by 0.003 to 0.006 at the last rung, which no model predicts. At 1,500 trials the new
  search tied with the previous one (21.5 against 21.0, 8 runs each).
- **Constants.** `search/` has 126 module constants, tolerances included. It had 88, and the goal was fewer.
