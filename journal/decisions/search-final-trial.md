# The final trial, and a second attempt at small studies

**Decision.** A study's last trial runs the surrogate's best configuration to the last rung, on reserved
promotions, and the final recommendation prefers completed trials. The first proposals are a Latin
hypercube with stratified scales. The quota, the epochs and the privacy budget are unchanged.

Paired runs on the 14 benchmark problems, with seeds from 100 that no sweep used. Regret is the
geometric mean of the true regret plus 0.0005, times 1,000. *Before* is commit `5c8e81c` (at 5,000
trials, the earlier comparison's runs), and *after* is `0216ebb`.

| Trials | Pairs | Regret before, after | Change of log regret in %, standard error | Held-out problems alone | Median seconds before, after |
|---|---|---|---|---|---|
| 100 | 280 | 45.8, 34.8 | -27, 4 | -20, 7 | 94, **120** |
| 300 | 140 | 18.3, 14.3 | -24, 7 | -17, 9 | 155, **199** |
| 5,000 | 140 | 6.0, 4.6 | -26, 8 | -51, 14 | 208, 209 |

**The cost is time: a small study takes 28% longer**, because its last trial trains through every rung.
The gain does not come from that time: on the tuning problems, the regret at 80 s is 13 to 17% below the
old final regret. The recommendation was a completed trial in 837 of 840 studies, against 22% (100
trials) and 66% (5,000) before.

    python -m benchmarks.search --lcbench-directory DIRECTORY --problems all --first-seed 100 --seed-count 20 --trial-count 100

## The problem

Promotions are irrevocable, and the proposals improve during a study. The four last-rung promotions of a
100-trial study therefore went to early trials. On the synthetic problems the best completed trial had a
regret of 0.121, and the recommended, pruned one 0.071. At 5,000 trials on LCBench the fault was the
opposite: the best last-rung release had 0.0065, and the model's recommendation 0.0095.

## Method

The sweeps of [search-small-studies.md](search-small-studies.md) had standard errors of 4 to 8%, above
most effects. These had 1,800 to 3,300 runs each, with errors of 2 to 3%, and used the four synthetic
tuning problems, `Crossing`, `Needles`, and all 30 LCBench tasks that are not held out. Seeds were from
1,000. The scripts were throwaway. The switches, with every option that lost, are
`experiments/search_tuning/small_study_switches.patch` in commit `d02b113`. Figures are changes of the log
regret in percent, and pairs are synthetic, then LCBench. Among about 130 comparisons, six are expected to
exceed two standard errors by chance.

## The final trial

100 trials, 210 runs a row, with the earlier patch applied and before the preference for completed trials:

| Final trials | They start | Recommended regret x 1000 | Best release's regret | Seconds | Recommendation completed |
|---|---|---|---|---|---|
| 0 | | 66, 48 | 123, 55 | 95 | 14% |
| 1 | At once | 68, 50 | 73, 53 | 123 | 62% |
| 1 | After the others' second rungs | 66, 49 | 67, 51 | 128 | 72% |
| 1 | After all other trials | 65, 49 | 65, 50 | 153 | 76% |
| 2 | After the others' second rungs | 68, 48 | 71, 51 | 132 | 67% |

The guess that the final trial would lower a small study's regret was wrong. It makes the same regret
available as a completed trial. Waiting for the first rungs is as good as waiting for the second ones
(-1, -2 in two sweeps). It gains 5% over starting at once, for 5% more time, and nothing at 2,000 trials.

The final trial is a new configuration, so no proposal is repeated and no pruned trial runs again. It is
identified by its number, so a new leader needs no state for it.

| A pruned trial's bound in the final recommendation | Regret x 1000 at 100 trials | Completed |
|---|---|---|
| 1 standard deviation | 56.3, 43.3 | 76% |
| **3** | 56.5, 44.8 | 98% |
| 30 | 56.8, 45.0 | 100% |

## What each change gains at 100 trials

| Change | Effect | Adopted |
|---|---|---|
| Latin hypercube with scales from 0 to 2.4, against uniform points | -9 | Yes |
| Its scales alone, against one common scale | -6, and -14 in a second sweep | Yes |
| Proposal bound from the second rung's variance instead of the last rung's | -4, -3, -7 in three sweeps | Yes |
| Promotion bound that falls with the remaining quota | -4 | Yes |
| Minimum slope that starts at 0.8 | -3 | Yes |
| Six generations instead of one in the search for the final trial | -3 | Yes |
| Prior of the third rung's gain scaled by the first two rungs' agreement | -3 on stored studies, 0 in whole ones; -12 at 45 s of 2,000 trials (error 6) | Yes |
| A wider prior on that gain (0.12 to 0.5) | -8 | 0.45 |
| A larger share for the best region at the start (0.35 to 0.9) | 0, -4, -7; 0.55 is +6 over 0.35 early in 5,000 trials (error 4) | 0.55 |
| Fewer proposals of the best center (0.4 to 0.03) | -7 | 0.06 |
| Higher rungs' kernel prior from the lower rung's fit; its ratio from 0.25 to 1 | Within 5 | 0.45 |
| A completed trial's own last-rung residual, in the ranking | -1, -3 | Yes |
| Logarithm of the error rate as the target | +8, -8; at 2,000 trials +17, -7 | No |
| Variance conditioned on the open evaluations | -1, 0, -4 | No |
| Promotion bound from the next rung's variance | +2 | No |
| A kernel refit at every rebuild | -4, -5, then +1 in the last sweep | No |
| A random bound per proposal | +5 | No |
| D-optimal choice among 100 hypercubes | -1 | No |
| More promotions from the first batch | +2 to +4 | No |
| First-rung quota spent earlier | +2; at 45 s, -22 with 2,000 trials but +22 with 5,000 | No |
| Fewer open trials towards the end | -5, for 16% more time and +10 at 45 s | No |
| Pairwise or Fourier terms in the trend; about 25 priors and radii | Within 5 | No |
| Intermediate recommendations that prefer trials with more releases | -7 to +118 | No |

**The rest is a trade-off between the two kinds of problem.** A wider first design (+21, -18), a higher
proposal bound (+8, -21) and longer length scales (+11, -12) all help LCBench, whose optima are in
corners, and hurt the synthetic problems, whose optima are interior. The sum is flat. On LCBench the first
rung ranks trials at random (correlations of -0.6 to 0.5), so a 100-trial study is in effect 34 evaluations
in 7 dimensions. The peers take 31 to 53% more epochs there. Promoting more was not tried, because it
would spend more budget.

## The interval

With completed recommendations the old formula covered 97 to 99%: it ignored the trial's own release,
apart from its weight in the smooth fit. The nugget mixes the trial's own effect with the sampling error
of its cohort. Coverage in percent on stored final states, without the shift for selection bias:

| The trial's share of the nugget | 100 trials | 300 | 1,000 | 5,000 |
|---|---|---|---|---|
| Before | 99, 99 | 94, 98 | 100, 98 | 97, 100 |
| 0.4 | 98, 93 | 90, 95 | 97, 94 | 97, 96 |
| **0.5** | 97, 89 | 88, 93 | 97, 93 | 97, 96 |
| 0.6 | 96, 85 | 86, 91 | 97, 92 | 100, 96 |

The constant was then frozen, and run on seeds from 100:

| Trials | Tuning problems | Held-out problems | All | Median width x 1000 |
|---|---|---|---|---|
| 100 | 94% of 160 | 89% of 120 | 92% | 17.3 |
| 300 | 88% of 160 | 88% of 120 | 88% | 11.5 |
| 1,000 | 91% of 80 | 90% of 60 | 91% | 8.9 |
| 5,000 | 91% of 80 | **100% of 60** | 95% | 6.1 |

At 100 trials the interval is a third as wide as before. At 5,000 it is too wide on the held-out problems.
On `FastSiteBias` with K = 160 and the leader's margins it is too narrow: 48 of 60 ([stragglers.md](stragglers.md)).

## Still open

- `FourBasins` ends in a second-best basin in 14 or 15 of 20 studies of 5,000 trials, before and after.
- A study that `max_seconds` or `max_epochs` ends has no final trial. It still prefers a completed one.
- Nothing that was tried lowered the regret in the first minute of a 5,000-trial LCBench study by more
  than about 12%: not 320 inducing points, larger tournaments or a larger quota advance (582 runs).

## A last trial that never finishes

Virtual seed 515526, one of 50,000, did not end in its 600 s. It has K = n = 6 and frequent failures, so few trials pass
three rungs. Its last trial was promoted so that one trial would complete, was abandoned, and was replaced, 53 times. The
final trial has the same loop, and a last rung that always fails would have kept either going until the budget was spent.
Promotions are now forced only until 8 last trials have been abandoned beyond their first rung.
On `4e6bbdf`, that seed and the other 49,999 from 500,000 on pass.
