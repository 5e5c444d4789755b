# Four search changes that did not win

The goal was a time to target of 20 s in the reference campaign, and less at hospitals with few slots. An oracle's recommendation among the started trials would need 0.27 to 0.6
of today's time, so extrapolation and recommendation looked like the levers. **No change was adopted, and the search is as before.**

## Method

`experiments/search_tuning/rate_limited_sweep.py` draws each factor at random per run. An *effect* is 100 times the change of a logarithm, with its standard error, and negative is better.
*Large* is the first 42 s of 5,000 trials at 62 releases a second. *Small* is 100 trials with 4 open, and *hospital* 40 with 3. LCBench is [corrected](search-peer-comparison.md#corrected-lcbench-and-equal-rungs).

## A warp chosen by likelihood

The first rung fits its kernel under several margins, and keeps the one with the highest likelihood of the unwarped scores. `likelihood_warp.patch` has it, for 150 releases or more.

| Size | Problems | Margins | Runs | Time to target | Last regret |
|---|---|---|---|---|---|
| Large | Tuning, synthetic | 1.5, 6, 24 | 210 | **-15 +- 5** | -24 +- 7 |
| Large | The same, new seeds | 0.5, 2, 6, 24 | 198 | -5 +- 5 | -7 +- 8 |
| Large | The same runs | Always 24 | | -5 +- 5 | -15 +- 8 |
| Large | **Held out**, synthetic | 1.5, 6, 24 | 127 | **+11 +- 5** | +17 +- 8 |
| Large | **Held out**, LCBench | 1.5, 6, 24 | 51 | +9 +- 7 | +10 +- 16 |
| Small | Tuning, real training | 0.3, 1.5, 6 | 64 | | -15 +- 14 |
| Small | The same runs | Always 1 | | | -22 +- 14 |
| Small | The same, new seeds | 0.5, 2, 6, 24 | 160 | | +2 +- 8 |
| Hospital | Tuning, synthetic; real training | 0.5, 2, 6, 24 | 168; 89 | | +2 +- 7; +2 +- 10 |

The first row would have justified the change, and the held-out problems reversed it. The likelihood does tell the families apart: it chose 24 in 60 of 65 synthetic studies, and 1.5 in half of
LCBench's. But it rewards the fit of all releases, and the regret depends on the best few. It also cost 20 to 30% more CPU time. Letting each rung choose changed nothing (0 +- 5).

## Fewer open trials

| Driver | Open trials | Time to target | Also |
|---|---|---|---|
| The sweep's | 220 instead of 330 | -19 +- 6 | A third fewer releases are needed |
| The same | 150 instead of 220 | +12 +- 5 | |
| `simulation model`, the first 50 s of the reference campaign, one seed | 8,700 instead of 14,200 | Median 22.3 s against 22.5 s | Regret 0.0093 against 0.0080 |

The sweep's driver has a queue for releases, and the gain is that queue's delay. The product's window has already removed it: a first rung took 4.3 s, and 3.9 s with the cap.

## Earlier proposals

The surrogate's optimum is as good as the recommendation is 4 to 8 s later. `early_proposals.patch` has the first two switches.

| Change | Time to target, large |
|---|---|
| Start the optimum after every refit, ahead of any promotion | -11 +- 6, and +5 +- 5 on new seeds. With two close variants: +5 +- 6 |
| More new trials and fewer promotions in the second generation | +3 +- 6 |
| 80% of the early proposals in the best niche, instead of 50% | +9 +- 5 |
| Tournaments of 20 instead of 7 | -1 +- 5 |

The optimum was nearly always proposed already. Its lag is the time until its release. Modelling from 10 trials instead of 20 changed the last regret by -14 to +13 in six cells, with errors of 7 to 19.

## The ranking

`replay.py` ranks recorded states under each variant. Being paired, it resolves 1 to 4% in a minute, where a sweep resolves 8% in a quarter of an hour. Cells are effects on the leader's regret.

| Ranking | Large, synthetic | 60 trials: real training | LCBench | Synthetic |
|---|---|---|---|---|
| An oracle, among the released trials | -16 | -50 | -26 | -16 |
| The best released score | +66 | -1 | +4 | +11 |
| The best of the highest rung | +96 | +8 | +38 | +16 |
| Eight variants: margins, lower bounds, nugget, relevances, and the priors of slopes and gains | -4 to +1 | -2 to +4 | -1 to +4 | -2 to 0 |
| A new fit to all releases, instead of the running one | -3 | -3 | -1 | |
| The ranking's leader, instead of the result rule's choice | -1 | 0 | -3 | 0 |

**A wrong reading:** the recommendation first seemed 7 to 18% worse than the leader. It had been recorded one batch of releases earlier. The last two rows are from running studies.

## What is left

On real training, the surrogate ranks no better than the best released score, and an oracle would lower the regret by 40%. None of its constants closes that gap, so it probably needs more
information per trial, such as the score of every epoch. In the reference campaign the model reaches the target in 22.5 s, and real runs in 28 to 35 s. The difference is outside the search's rules.
Its likely causes are the real runs' slower rounds and busy proposal workers, and it was not measured.
