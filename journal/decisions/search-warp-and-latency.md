# Search changes that did not win

The goal was a time to target of 20 s in the reference campaign, and less at hospitals with few slots. An oracle's recommendation among the started trials would need 0.27 to 0.6
of today's time, so extrapolation and recommendation looked like the levers. **None of these changes was adopted.** [A later attempt](search-time-to-target.md) gained 8%.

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

## The second generation

The sweep's driver has no leader, so this was traced in `simulation model`, with `experiments/search_tuning/campaign_start.py`. One study of the reference campaign, with 350 open trials and no other load:

| Time | What happens |
|---|---|
| 0 s | 350 trials of the initial design open. A first rung takes 3.7 s, a second 4.8 s and a third 8 s |
| 2.3 to 3.5 s | Their releases are planned, so the leader requests half as many steps ahead. The search has no release, and adds 168 trials to the initial design |
| 4.2 s | The first fit, recommendation and promotions. The pace of new trials assumes 10 initial ones, so none starts until the promotions have caught up with 520 |
| 9 to 10 s | The first second rungs are released, and **the first trials that the model proposed open** |
| 15 to 17 s | The first third rungs are released |
| 21 s | The target. In six other studies, the recommendation typically followed the model's optimum by 4 to 6 s: up to 2 s until a trial opens there, and 3.7 s until its release |

That looked like a lost generation, and the first 8 studies agreed: 21.8 s fell to 17.1 s. `second_generation.patch` requests steps ahead only in proportion to the releases, and paces a large study from its `concurrent_trials`.
The model's first trials then open at about 4.3 s. Effects, paired by objective and initial design:

| Problems | Pairs | Time to target | Regret at 8-14 s | 14-20 s | 20-26 s | 26-32 s | Final |
|---|---|---|---|---|---|---|---|
| Tuning, 7 studies at a time, an earlier form of the patch | 28 | -7 +- 5 | -26 +- 4 | -10 +- 6 | -17 +- 9 | -6 +- 8 | |
| The whole reference campaign, 42 s, seeds 101 to 103 | 120 | -3 +- 2 | -9 +- 1 | -11 +- 2 | -7 +- 3 | -9 +- 3 | |
| **Held out**, whole studies, 6 at a time | 78 to 90 | **+1 +- 4** | -12 +- 3 | -11 +- 4 | -4 +- 5 | +5 +- 6 | **+5 +- 7** |

The campaign's medians went from 22.7, 23.7 and 29.5 s to 21.2, 23.6 and 25.9 s. The held-out times are capped at 60 s, and three of their 90 pairs are `FourBasins`. **The lead is gone when the target is reached, so the patch was not adopted.**
The likely reason is that the earlier proposals optimize the first rung, whose optimum is far from the last rung's. The second rung's releases come at 9 s either way.

One held-out study of the unchanged search, `SlowStepFunnel` at seed 130, had not ended after 400 s, where the median is 166 s. It was not stuck: its search ended at about 90 s, and its recommendation changed at 238, 328 and 368 s, once to a trial with a regret of 0.15. That suggests serial confirmations at the slow sites, which was not traced.

Each change by itself, in two paired factorial sweeps on tuning problems, of 224 and 112 runs. `campaign_start_switches.patch` has the switches. Standard errors are 2.5 to 3.6.

| Change | Time to target | Regret at 14-20 s | 20-26 s |
|---|---|---|---|
| No steps ahead until half of the first generation is released | 0 | -6 | -6 |
| The pace starts at `concurrent_trials` | -4 | -6 | -2 |
| At 1.5 times that, instead of 1 | +7 | +10 | +2 |
| The newest advice opens first | +2 | +1 | +9 |
| 14 generations of the centers' evolution instead of 4 | 0 | -3 | -4 |
| 20 evaluations of the kernel's likelihood instead of 8, in each sweep | -2, -5 | -3, -4 | +2, -3 |
| A refit delays an advice from 10% more releases instead of 20% | -2 | -5 | -3 |
| The kernel is fitted again after 25% more releases instead of 50% | -3 | -7 | -3 |
| It is fitted to 320 releases instead of 240 | -3 | -4 | -3 |

On top of the patch, in the whole campaign, three of the changes to the fit together gave -1 +- 2 in time and -3 to -6 in regret. The model charges no time for their CPU, and real workers would.
A first generation of 180 trials, which grows by half of the releases, gave +1 +- 2.

## What is left

On real training, the surrogate ranks no better than the best released score, and an oracle would lower the regret by 40%. None of its constants closes that gap, so it probably needs more
information per trial, such as the score of every epoch. In the reference campaign the model reaches the target in 22.5 s, and real runs in 28 to 35 s. The difference is outside the search's rules.
Its likely causes are the real runs' slower rounds and busy proposal workers, and it was not measured.

The goal of 20 s probably needs the second rung's information a generation earlier. An epoch there takes a tenth of a release's latency, so some trials could train to the second rung at once, with both scores in one round. That was not built.
