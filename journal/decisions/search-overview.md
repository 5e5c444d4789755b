# The search's parts and constants at 0.5.0

The other `search-*` entries have the measurements behind each part. The [manual](../../docs/explanation-search.md) has what a researcher needs.
The *incumbent* is the released trial with the best forecast of the last rung's score over all sites.

## The model

Each rung has its own Gaussian process, which models what that rung adds to the lower ones.

| Part | What it does | Module in `search/model/` |
|---|---|---|
| Settings | A Matern term, pairwise interactions and additive terms, with one fitted relevance per setting and rung. | `kernel.py`, `likelihood.py` |
| Rungs | A rung's score is a fitted multiple of the previous rung's score and gain, plus its own process. So a misleading first rung loses its influence, and the last rung has a forecast before it has a release. | `chain.py` |
| Groups | Each group has a fitted offset. The main directions in which cohorts differ, such as with and without the slowest groups, each have their own function of the settings. It can find a cliff that only those groups have. | `offsets.py`, `cohorts.py` |
| Periods | A change of the dataset's sites shifts all scores, and starts a *period*. A small Gaussian process on the first rung estimates each period's level, which the fit subtracts. | `periods.py` |
| Poor scores | They are compressed, or from 150 releases on expanded, if a precise model finds that more likely. A release far below its forecast gets little weight. A release with 8 times the lowest noise does not affect the scale. | `warp.py`, `rung_model.py` |
| Failures | A logistic model predicts which settings make trainers fail, or make some or all sites diverge. Proposals and the recommendation avoid them. | `failures.py` |
| Size | A rung's posterior is exact for 240 releases. Beyond that it is sparse, and its inducing points grow with the cube root of the releases. | `posterior.py` |

## When the model is fitted

| Situation | The search uses |
|---|---|
| Fewer than 32 open evaluations | A model that it refits first |
| More | The latest fit. A newer release corrects only its own trial's forecast, which takes a few milliseconds. |
| A new worker finds at least 400 releases | No model: it promotes by extrapolated scores, proposes neighbors of the best trials, and prunes nothing |

An idle worker refits a study after 5% more releases, and prepares its next proposals. A busy worker
refits after 20%. The log never stores the model: any worker can fit it again from the releases.

## What runs next

**The budget.** A study starts `trial_count` trials. It has the epochs that successive halving over them would use, which only
confirmations can exceed, and at most `max_epochs`.
The planner sets each rung's noise so that halving's releases fit the study's privacy budget.
The search is bound only by those two totals, and no rung has a quota. It reserves every remaining trial's first rung and the
confirmations, and spends the rest on promotions. New trials keep pace with that spending until 90% of it is used.

**The promotion.** One index chooses among all waiting trials, at every rung:

    gain / (the step's cost x what its rung has cost so far)

The gain is the trial's expected improvement over the incumbent at the last rung, discounted if its next release would reveal
little of that score. The cost is the step's share of the epochs or of the privacy budget, whichever is scarcer. The last term
keeps every rung sampled, so that the model can learn that an early rung misleads. A trial with a poor first epoch is promoted
if similar trials ended well. From 1,000 trials on, the index omits the step's cost, which gives fewer and longer promotions.

**The settings.** Enqueued configurations run first. The next ones spread from the center of the
space to its bounds, until 20 trials have a release; beyond 40, they leave out the center. Afterwards an evolution maximizes the expected
improvement, and parallel proposals are kept apart. Values near a bound are avoided at first, except for the
settings that the best trials have at a bound. A fifth of the batches are *jumps*: they redraw a random part of a good
trial's settings, often at their bounds, and favor what the model knows least.

Apart from confirmations, a configuration runs twice only if it was enqueued twice or its trial was abandoned. `study enqueue` skips a configuration that the
search has tried, and one that was enqueued before, unless its trial failed or was abandoned.

**Niches.** From 400 trials on, the search tracks several optima of the model instead, and each proposal is the best of a few
random neighbors of one of them. The best optimum gets half of the proposals at first, 15% in the second third of the trials, and half in the last third.

| Proposal | Purpose |
|---|---|
| The best optimum itself, after Newton steps | It is usually better than every finished trial, and only a released trial can be recommended |
| Near a new niche | It starts far from the others, and either reaches its own optimum or merges and is replaced |
| Near another local optimum | It may overtake the best one, for example with other choices |
| A jump | It finds optima that no niche is near. Half of them draw all settings anew, as the first trials do. |

**Pruning.** A trial is pruned at once if it diverged or cannot plausibly beat the best trial of its period. At most 10
trials wait at each rung, or a third of `concurrent_trials` if that is more. This bounds the sites' checkpoints.

**Complete evaluations.** 30% of the first-rung evaluations wait for every group, because that is
where waiting is cheapest. The share falls with the epochs, to 3% at 27 times as many. Each rung's first evaluation is complete.

## Warm starts

Each study in `warm_start` gets its own model. Those models choose half of the first proposals. Each one's
prediction is then one more input of the new model, which fits its relevance and its sign, so a
misleading source is overruled. Settings are matched by name, and trials with values outside the new space are
left out. A warm start reads existing releases and costs no privacy budget.

## The `random` sampler

`sampler = "random"` fits no model. It draws uniform (or log-uniform) configurations, and ranks a trial by its latest
score, less its period's level, plus the mean gain of the remaining rungs. Until the sites change, it also corrects
for the groups that a release lacks, if the first rung shows significant offsets. Budgets, pruning and confirmation are the same.
