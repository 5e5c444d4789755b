# Search spaces, exports, finish times and the dashboard

All figures come from a shared 32-core machine with a load average of up to 370, so they are upper
bounds, and old and new code were not timed alternately.

## Validation blocked the leader

`encode_value` converted and scanned all choices for each value. With a dictionary, 1,000 configurations
of 20 settings with 256 choices take 0.05 s, not 4.6 s, and 63 `when` lists of 255 values take 0.03 s, not
2.5 s. A thread was not tried: the work holds the interpreter lock. The key is the value's `repr`, so
`True`, `1` and `1.0` are distinct choices, as scikit-learn's `max_features` needs.

The omitted settings of an enqueued configuration come from a hash of its given values and the study's
seed. A random draw would make a retried request enqueue a second trial.

## Optuna export

Optuna's journal storage writes, synchronizes and reads back each trial, and its in-memory storage
deep-copies each trial's distributions. The client now writes the journal's lines itself, and gives the
in-memory storage trials that copy shallowly. A test loads the journal with Optuna.

| 200,000 trials of 12 settings, with the download | Two runs |
|---|---|
| `study export --format optuna` (412 MB) | 13.9 s, 11.0 s |
| `export_study().build_optuna_study()` | 15.5 s, 11.8 s |

## Latency

`python -m benchmarks.api_latency` runs a real replica on a simulated log: 12 sites and 2,060 evaluations,
or 240 sites and 329,050. Medians of 5, in milliseconds; the stall is the full campaign's worst.

| Call | Small | Full | Stall |
|---|---|---|---|
| `list_offers` | 1 | 3 | 3 |
| `list_sites` | 2 | 10 | 13 |
| `get_study` | 7 | 4 | 4 |
| `list_studies` | 5 | 63 | 21 |
| `get_analysis` | 20 | 91 | 23 |
| `extend_study` | 12 | 12 | 4 |
| `enqueue_trials`, 1,000 | 56 | 136 | 92 |
| `create_study`, 63 conditions | 227 | 356 | 140 |
| `blindtune status` | 1,050 | 1,199 | 21 |
| `blindtune study extend` | 1,462 | 1,879 | 35 |

A command's time is mostly its imports: `blindtune dashboard`, which sends no request, took 756 to 1,061.
Starting one BLAS thread, added after these runs, cut its CPU time from 0.7 s to 0.46 s. In an earlier run,
at a load average above 200, one dashboard page did not load within 30 s; the cause was not found.

## Expected finish

Elapsed time over finished trials is wrong after a pause or an extension, and waiting trials are not
finished. The estimate uses first-rung releases per second of time in which the study had an open evaluation.
It errs late. Two real studies:

| Elapsed fraction | 0.5 | 0.7 | 0.85 |
|---|---|---|---|
| Predicted duration of a study of 42 s | 82 s | 49 s | 42 s |
| Predicted duration of a study of 35 s | 58 s | 44 s | 38 s |

Their trainer took equally long at every rung, which probably inflates the allowance for the confirmation.

In virtual time that estimate was too late where a round's overhead dominates, which it multiplied by 27, and too early where sites
are slow. It now fits an overhead and a time per epoch, and takes the confirmation's rate from the complete evaluations. Median
predicted over actual duration, at a quarter and at half of the study:

| Studies | Before | Now |
|---|---|---|
| 60 trials at once, epochs of 0.05 s | 4.9, 2.9 | 0.6, 1.1 |
| 30 trials, epochs of 0.05 s | 2.1, 1.3 | 1.4, 1.1 |
| 300 trials, epochs of 10 s | 0.55, 0.63 | 0.8, 0.9 |
| The same with sites 8 times slower | 0.36, 0.5 | 0.7, 0.8 |
| 5,000 trials, epochs of 1 s | 0.67, 0.69 | 0.85, 0.86 |

A high quantile of the time per epoch was better on long epochs, and up to 8 times too late on short ones.

## Dashboard

- It held all updates, warnings too, while anything had the focus. Now the focus moves to the new element.
  Only a selection, a drag or a tooltip holds the figures, and never a warning or a change of leader.
- The token moved from `sessionStorage` to `localStorage`, so that bookmarks work. It now outlasts the tab.
  A cookie would need protection against cross-site requests.
- A real study of 200 trials showed "Too few releases": the search converged so early that inverse-density
  weights left too small an effective sample. The weights are now flattened until it suffices.

## Saved variants of input files

Of 29 variants of a study file and 67 of a site list, one was misread: `north.` became a region of its own.
Regions now ignore punctuation. The rejected ones all name a line, a key or the cause.

A later run had 170 variants of a study with constraints, a policy with shared models, a worker's and a webhook's file, and a site list with slots, and 17 constraints as a person might type them.
None was misread, and each rejection named its line, key or cause.
