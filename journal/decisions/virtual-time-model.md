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

The first version's `IdealRoundEngine` logged the same records as the real engine, and took
survivors, floors, weights and noise from the production `PlanCohorts` and `PlanValues`. The sites speak
the real `Hello`, `Ready` and `Decline`, and read `Update` and `Sync`.

One rule set exists twice: a site's queue, in `site/core/assignments.py` and as arrays in
`simulation/model/queues.py`. One core per site would cost 240 sets of NumPy calls for each update.

## Measurements

CPU time on a shared machine, with the Gaussian-process search, two studies and 5% dropouts:

| Sites, slots | Epoch | Releases | Virtual time | CPU time |
|---|---|---|---|---|
| 12, 2 | 60 s | 190 | 5.4 h | 15 s |
| 240, 2 | 60 s | 190 | 5.6 h | 22 s |
| 240, unlimited | 1 s | 8,598 | 237 s | 19 s |

In a profile at 71 sites, the leader took 74% of the time and the search 15%. `tick_seconds` trades
resolution for fewer steps.

Against real processes, on `scenarios/scarce_slots.toml`, one run each:

| Run | Useful slot time: model, real | Releases per hour | Release latency p50 |
|---|---|---|---|
| The first 60 s | 59%, 63% | 4,380, 5,100 | 0.17 s, 0.32 s |
| Whole, at a load average of up to 260 on 32 cores | 56%, 48% | 2,241, 1,937 | 0.18 s, 2.6 s |
| With the slow tail, at that load | 36%, 36% | 1,320, 1,454 | 0.17 s, 2.2 s |

The model does not see starved processors. At `cf0e848` the whole runs gave 34% and 1,405 per hour, and
35% and 1,564. With only 60 trials a study, half to two thirds of the campaign is the confirmations, which
wait for the slowest sites. The test of the 60% goal was first written over the whole scenario, and failed
at 53%. It now covers whole studies of 150 trials, and only the search phase with the slow tail, which misses the goal.

After the scheduler's and the search's last changes, real runs on seeds 701 to 703 gave the following
(`python -m benchmarks.campaign scenarios/scarce_slots.toml --seed N`, at load averages of 60 to 280):

| Commit | Useful slot time | Evaluations per hour | Duration in s | Median regret |
|---|---|---|---|---|
| `cf0e848` | 35%, 37%, 33% | 1,319, 1,658, 1,612 | 491, 391, 402 | 0.075, 0.062, 0.066 |
| "Let no reassignment make a queued training late" | 56%, 57%, 57% | 3,651, 3,101, 3,066 | 207, 244, 247 | 0.074, 0.069, 0.072 |

## What failed

- The first queue was a matrix of evaluations by sites, meant to serve the synthetic trainer too. It was
  dropped when the site core took over the queue: a training that outlasts its evaluation needs one row
  per trial. The synthetic trainer then lost its queue and slots altogether.
- Stepping the leader only once per tick would let it pass a deadline between two steps. It now gets its
  own interval in the last 15 s before any deadline.
- The rewrite of the synthetic trainer lost the `slow_training` factor. An end-to-end test caught it, and its first
  failure was wrongly put down to a slow start. A unit test now covers the factor.
- A NumPy float reached the virtual clock, and the log's encoder stored it as an array.

## Useful slot time

Measuring it from traces would count a site's repeated epochs as useful, and could not be applied to
earlier commits. It is computed instead from the released cohorts and the objective's costs, by one
function for real runs, modelled runs and runs of other commits (`benchmarks.campaign --python`).

## Production rounds, links and failovers

With ideal rounds, unlimited links and one leader, the model could show none of the abandonments of real
240-site runs. It now runs `SecureRoundEngine`. `RoundCollectors` replaces three computations: the masked
sum, the decryption of sealed shares, and the recovery of seeds. `RoundPreparation` only routes bytes, and
stays. The link, the election and the fault injector are those of the deterministic simulation. Its
`Connection` is not shared: it encodes, decodes and schedules each message singly, whereas the model
batches arrivals. The site's queue rules still exist twice: the site processes of one real run of the reference campaign used
2,430 s of CPU time, and no cheaper way to run 240 `Assignments` was built.

`LeaderCosts` takes 0.1 ms per received message and 2 ms per `Sync` from earlier measurements. Its other
values are estimates, and none was fitted. Doubling all of them lowers the reference campaign's rate by about a fifth, and
abandons nothing.

The reference campaign, against two real runs on one machine with a load average of up to 80 on 32 cores:

| | Model | Real |
|---|---|---|
| Plan to commit, minimum and median, s | 0.93, 1.02 | 1.04, 1.33 and 1.00, 1.64 |
| Plan to release, minimum and median, s | 1.65, 1.78 | 1.85, 2.43 and 1.90, 3.05 |
| Release latency p50 and p99, s | 2.7, 7.2 | about 4.3, 9.3 and 4.4, 8.6 |
| Leader fault to release, s | 2.9, 2.8 | 2.5, 2.7 and 2.8, 3.1 |
| Releases per second from 10 to 55 s | 2,890 | 2,150 and 1,810 |
| Abandoned | 0 | 0 |

The model is optimistic: it resembles the fastest real rounds. The probable reason is that its sites
compute in no time, and share no processor. It costs 305 to 460 s of CPU time for the reference campaign, 70% of it in the
search, and about a minute for 55 s with random sampling. A benchmark study of 100 trials went from 5.9 and
7.0 s to 10.0 and 9.3 s, and one of 1,500 from 8.6 and 8.1 s to 11.5 and 14.0 s, the search's deferred
steps included.

### What it found

Counts are abandoned evaluations that had K ready, uncut sites when their closing window began. The runs
used random sampling.

| Fault | Abandoned | Cause |
|---|---|---|
| `near_k_with_dropouts` | 1,112 | Missed attempts make a cohort's tolerance negative. Such rounds sorted last, and the round limit dropped them at every attempt |
| The reference campaign with 60 sites cut | 1, 3, 29 | The same, and last attempts behind other rounds |
| 60 sites cut, and the leader killed 9 s later | Up to 257 with default deadlines, 63 to 2,092 in the reference campaign | The new leader still expects the silent sites, and batches unsafe cohorts for 3 s in the closing window. Risk classes of a few evaluations then take its four prepared rounds |
| `disconnect_leader` with a base of 8 s, and of 10 s | 780 to 1,191, and 11 to 75 | Detection takes 4.7 s, the first plan 2.2 to 2.8 s and the round 1.7 to 2 s. With a silence limit of 2 s in place of 3.75 s: 1 to 20, and 0 |

Two guesses about the last row were wrong: planning again at once after a shortage of rounds, and a
shorter `base_round_trip` in the test of the remaining time, each changed nothing.

Changes to the packing, added one at a time:

| Change | Near K, seeds 2 and 4 | Cut and kill, default deadlines | Cut and kill in the reference campaign |
|---|---|---|---|
| An urgent negative tolerance does not sort last | 16, 71 | 257 | 1,704, 2,162, 513 |
| Last attempts come first | not run, 0 | 256 | 0, 209, 0, with 3 to 10% fewer releases |
| Urgent cohorts are batched for one interval if none is safe | not run | 0 | 0, 209, 0 |
| Fewer risk classes for cohorts that split every group | 0, 1 | 0 | 0, 2, 0 |
| Larger rounds come first | 0, 0 | 0 | 3, 0, 0 |
| All five, on four new seeds | 2, 0, 1, 8 | 0, 0, 0, 0 | 231, 110, 0, 0 |
| None, on those seeds | not run | 133, 0, 0, 0 | 2,092, 175, 507, 63 |

## Speed, and agreement with the site core

`hospitals_240` took 208 s of CPU time at 4 ticks per epoch. 40% was the scheduler's admission, which ran about four times a tick, at each step of each round. The sites and links took 13%, and the search 6%.
Nothing in the model was worth optimizing, so it was left alone. With the newer scheduler, whose campaign is also shorter, one run took 149 s. With one tick per epoch and no link delay it had taken 61 s.

The leader used to offer an advice's steps only at the next tick, unless a message came first. Without link delay that left slots idle for a whole tick, so it now steps 2 s after an advice.

Two tests compare the modelled sites with the real core: `test_model_queues.py` the trainings that run after random updates, now with deadlines, and `test_model_rounds.py` the types and sizes of the round responses.
Restarts, late plans and the handshake are not compared.
