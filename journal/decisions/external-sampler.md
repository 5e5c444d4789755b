# Ask and tell

## The problem

A researcher could add configurations with `enqueue`, but the search still proposed, promoted and pruned. No Optuna sampler could drive a study.

## The decision

A request is (configuration, rung), and the log keeps each configuration's highest requested rung. That value only rises, so requests commute, and a retry
after a failover needs neither a key nor a revision. `ExternalDriver` derives the next steps from the log. The search only estimates the result, and chooses
the confirmations after `finish`.

| Option | Outcome |
|---|---|
| A client's request id | Rejected. A restarted script has new ids, and would pay twice. The price is that a sampler cannot repeat a configuration; `confirm` does that. |
| Steps from the search's worker, as for `enqueue` | Rejected. Each command outdates the advice in flight, so a stream of parallel requests could starve the study. |
| A `prune` command | Rejected. It would need an order among requests, and a crashed client would leave its checkpoints anyway. The leader bounds the waiting trials, and a pruned configuration starts again. |
| End the study at `trial_count` | Rejected. The leader cannot know whether the last trial's next rung will be requested. |
| Plan the noise for successive halving | Rejected. A sampler without a pruner would be refused early. Planning for every rung costs a pruner more noise than it needs. |
| Partial cohorts | Rejected. Optuna cannot correct for the missing slow groups. |
| Long polling | Not built. A poll takes 2 ms, and its interval grows by a fifth, up to 5 s. |

A wrong guess: an idle study still had a demand for steps, which took a share from the other studies.

## Latency

Three API servers on an in-memory log, on three busy cores. Medians of 5, in milliseconds; the API's caches serve the repeats.

| Call | 50 trials | 5,000 |
|---|---|---|
| A new request, a repeated one | 3.9, 3.0 | 4.7, 3.1 |
| A poll, a page of 100 requests | 1.7, 4.6 | 2.5, 13 |
| `finish_study` | 11 | 7.8 |
| The leader's planning after a change | 0.6 | 1.4 |
| `get_study` with a Pareto front, `export_study` | 1.9, 8.4 | 2.2, 58 |
| `study evaluate`, `study finish` | 1,960, 2,230 | 1,990, 1,780 |

A command's time does not grow with the study. No call needed a fix.
