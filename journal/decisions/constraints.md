# Constraints and a second objective

## The problem

A researcher could tune one score. `reported_metrics` came only with the confirmations, too late to guide anything, and a trainer could not report a latency.

## Releases

Every evaluation releases its *tracked metrics* as further values of its round, through the path of the reported metrics. Each has the noise at which it costs no site more
than the score, and at least the score's noise, which keeps the floor. A *measurement* is charged as a mean over records, with its range from the site's policy.

| Option | Outcome |
|---|---|
| Release them only at the last rung | Rejected. A small study has at most a few such releases. |
| Charge a measurement for its whole range | Rejected. It would cost n^2 times as much, and a trainer's own score is trusted in the same way. |
| Fold infeasibility into the search's failure risk | Rejected without a run. That penalty avoids the bound, where the optimum lies, and the result rule reads the risk as a crash. |

A review found that a diverged run without its measurement failed visibly. It now has the worst value.

**At the noise floor that rule wasted the share.** With 8 hospitals of 1,200 records or more, `sensitivity@0.9` had a noise of 0.146 at a `budget_fraction` of 0.25 and of 1. `create` refused both, and advised
a larger share. Tracked metrics now get up to half of what the score cannot spend, which gives 0.088 and 0.044. The other half is for further confirmations and the reported metrics.
In return, the study spends more (8% of the smallest budget instead of 5%), and a split release pays up to the score's exposure for such a metric.

## Search and result

`search/goals/` has one surrogate per metric, and ranks by the expected improvement, or that of the hypervolume, times the probability of feasibility. The candidate table gets a
`GoalTable`. Only a candidate with a probability of 90% can win, and another is a rival as far as a confirmation could admit it.

| Step | How it showed | Effect |
|---|---|---|
| Rivals that are not yet admissible | A random sampler's result had x = 0.06 at a bound of 0.4 | Alone, it spent 11 confirmations on infeasible trials, and left 3 of 6 results provisional |
| A measurement without drift is modeled by its first rung, and the forecasts' error scale is learned (not measured apart) | The chain of rungs stayed unsure of a constant latency | x = 0.39 after 3 confirmations, in 3 of 3 runs |
| A further error that all forecasts share | A tester's cost rose only at the last rung. Five confirmations contradicted the search, and their neighbor kept ">99%" | The result is feasible in 3 of 3 runs |
| A mixture over the seeds' deviation, with the surrogate's own deviations as one component | A tester's cost varied by 12% between seeds, and 2 of 4 confirmed results were infeasible | Failed: 3 of 20. The surrogate fits that variance with short length scales. |
| A trial's own release replaces a less certain forecast | | Failed alone: 7 of 37, with a coverage of 68%. A lucky trial is still selected, and one confirmation can agree. |
| A component in which the seeds cause all scatter around a quadratic | | 2 of 32, with a coverage of 95%, at 3.6 confirmations instead of 2.7 |

The last three rows have 16 trials and one constraint, and their seeds also guided the changes. The last three changes raised the benchmark's regret from 0.022 and 0.021 to 0.023.

Two attempts at more hypervolume failed, on seeds 0 to 19 with one and three rungs: 0.809 and 0.804 became 0.788 and 0.803 without the penalty near the bounds, and 0.779 and 0.741 with 10
initial trials as well.

A third attempt found the cause of the tie, on seeds 0 to 39. The reported front loses only 0.01 to 0.02 against the true front of all trials, so the search sets the figure.

| Variant | One rung | Three rungs |
|---|---|---|
| Four trials at a time | 0.837 | 0.837 |
| **One at a time, as the peers run** | **0.874** | **0.864** |
| Four, and the open trials' forecasts join the front | 0.846 | 0.838 |
| That, with absolute instead of relative deviations | 0.843 | 0.836 |
| That, without the factor for information | 0.837 | 0.825 |
| That, with 6 generations instead of 3 | 0.842 | 0.857 |
| That, with 5 generations and: the full factor for information; optimistic forecasts of open trials; no margin at the reference point | 0.840; 0.844; 0.837 | 0.844; 0.847; 0.838 |

The standard error is about 0.008, so none was kept. The benchmark now has both concurrencies.

## Against Optuna 5.1

`benchmarks/goals`, seeds 1,000 to 1,099, which were not used for tuning, at 9c94e176. The runs are deterministic. A peer with a *margin* answers with its best trial that clears each bound by
1.28 noise deviations. The peers run one trial at a time, and the product four. `-3` trains 3 epochs.

| Suite | Method | Feasible, if it claims so | Regret | Regret if violations are free | Hypervolume |
|---|---|---|---|---|---|
| One rung | blindtune | 100% | 0.023 | 0.023 | 0.845 |
| | GP | 74% | 0.074 | 0.018 | 0.845 |
| | GP, margin | 82% | 0.057 | 0.023 | |
| | TPE, margin | 98% | 0.079 | 0.074 | 0.672 |
| | NSGA-II | 93% | 0.134 | 0.128 | 0.555 |
| Three rungs | blindtune | 100% | 0.023 | 0.023 | 0.848 |
| | GP | 92% | 0.060 | 0.046 | 0.721 |
| | GP-3 | 75% | 0.074 | 0.020 | 0.854 |
| | TPE-3, margin | 99% | 0.071 | 0.068 | 0.717 |
| | TPE with successive halving | 96% | 0.094 | 0.083 | |

The hypervolume differs from the best GP's by +0.001 and -0.006, each with a standard error of 0.008: a tie. The stated probability averages 98%.
The problems are smooth and were written with the method. Their latency is the same at every rung, and all sites are in every release.

### On 100 further problems

Seeds 2,000 to 2,099 at 02f3774d, after the changes to the search and the result rule. The peers are those with the lowest regret or the highest hypervolume, of GP, TPE and NSGA-II.

| Suite | Method | Confirmed; of those, feasible | Regret | Regret if violations are free | Hypervolume |
|---|---|---|---|---|---|
| One rung | blindtune | 98%; 100% | 0.021 | 0.021 | 0.840 |
| | blindtune, one trial at a time | | | | **0.884** |
| | GP, with a margin for the regret | 100%; 91% | 0.041 | 0.019 | 0.834 |
| Three rungs | blindtune | 98%; 100% | 0.023 | 0.023 | 0.846 |
| | blindtune, one trial at a time | | | | **0.874** |
| | GP, margin | 100%; 98% | 0.051 | 0.046 | |
| | GP-3 | 100%; 67% | 0.092 | 0.019 | 0.849 |

With four trials at a time the hypervolume still ties with the sequential GP. At the peers' own concurrency it is higher. Without a margin, the GP's regret with free violations is 0.014 at one rung, with 23% of its answers infeasible.

## Cost without these features

A study of 600 trials at 12 sites, before and after 5b321542: the same trials, outcomes and charges, 107 more bytes of log, and 3.2 to 3.9 s against 3.7 to 4.0 s on busy cores.
With a constraint and two objectives, the median advice takes 0.03 s in a study of 50 trials, and 0.32 s in one of 5,000 with 200 open.

Measured again with all later features, as the share of a profile that their functions take in studies that use none of them: constraints, external samplers, quotas, failure reports, notifications and shared models.

| Run | Share | Their records in the log |
|---|---|---|
| The quickstart in the model, seed 7001: leader and search, 1,931 releases | 0.07% | None |
| The same after the changes for the noise floor, seed 7101, 1,926 releases | 0.11% | Not counted |
| One study of 200 trials with the production cores of 12 sites and the leader | 0.20% | Not counted |

That misses branches inside shared functions. A comparison with 0.4.0 would mostly measure the changes to rounds, scheduling and results.

## What remains

- With two objectives, promotions favor the low-score end of the front, where the warp makes the deviations largest.
- A large constrained study has neither niches nor cold steps, and was timed but not compared with a peer.
- A constraint bounds the mean over sites. Nothing can bound the worst site without revealing it.
