# One virtual-time harness for the scheduler and the search

## Problem

Scheduling and search decisions depend on campaigns of 240 sites with epochs of minutes. A real
simulation of one takes hours. The deterministic simulation runs every site's core and cryptography, and
stops at about 12 sites. The search benchmark therefore had its own copy of the closing rules, which had
drifted from the leader's.

## Options

| Option | Result |
|---|---|
| Run `SiteCore` and real rounds in virtual time at 240 sites | Not built. A round costs each of 240 sites work on 240 peers |
| Give the benchmark a model of the leader | What existed. It measures the copy, not the product |
| The production `LeaderCore` and search, with a replaceable round engine and sites as arrays | Chosen |

`IdealRoundEngine` logs the same records as the real engine through the same two functions, and takes
survivors, floors, weights and noise from the production `PlanCohorts` and `PlanValues`. The sites speak
the real `Hello`, `Ready` and `Decline`, and read `Update` and `Sync`.

One rule set exists twice: a site's queue, in `site/core/assignments.py` and as arrays in
`simulation/model/queues.py`. One core per site would cost 240 sets of NumPy calls for each update.

## What failed

- The first queue was a matrix of evaluations by sites, meant to serve the synthetic trainer too. It was
  dropped when the site core took over the queue: a training that outlasts its evaluation needs one row
  per trial. The synthetic trainer then lost its queue and slots altogether.
- Stepping the leader only once per tick would let it pass a deadline between two steps. It now gets its
  own interval in the last 15 s before any deadline.
- A NumPy float reached the virtual clock, and the log's encoder stored it as an array.

## Useful slot time

Measuring it from traces would count a site's repeated epochs as useful, and could not be applied to
earlier commits. It is computed instead from the released cohorts and the objective's costs, by one
function for real runs, modelled runs and runs of other commits (`benchmarks.campaign --python`).
