# P4 by construction

## Problem

At `d339344` the leader promised deadlines on forecasts of training time, patched each miss with a special case, and throttled
admission to hide the rest (journal/decisions/scheduler.md, journal/decisions/deadlines-under-stress.md). It still abandoned evaluations when a leader
died at peak load. docs/explanation-architecture.md has the eight rules that replace this. This entry has the choices and the failures.

## The reference campaign, step by step

The rules share one set of data structures, so the first step has all eight, and their separate gains were not measured. Each row is
one run with a new seed. Except for the first, they had 20 of 32 cores while other work used the rest. Rates are releases a
second from 10 s to the pause, and in the next 20 s. Latencies are p99, before the faults and over the whole run.

| Change | Abandoned | Exposure, % | Target, s | End, s | Latency, s | Rates |
|---|---|---|---|---|---|---|
| `d339344`, 32 idle cores | 39 | 7.7 | 29.8 | 215 | 4.7, 8.8 | 1,663, 1,342 |
| Barriers, offers, the closing window and a window with a 0.5 s queue. Stopped early | 0 | | | | | 600 to 1,000 |
| A 1 s queue, rounds at twice the queueing delay, split members as a margin. 125 s | 0 | 5.0 | 36.5 | | 5.9, 9.3 | 2,146, 1,601 |
| Rounds at the queueing delay | 0 | 5.1 | 48.8 | 215 | 6.4, 8.6 | 1,806, 1,371 |
| One batch of offers per interval, rounds before offers, stale rounds usable, split weight 1/1,024. 120 s | 0 | 0.3 | 44 | | 5.5, 7.8 | 1,997, 1,896 |
| Paced offers. 120 s | 0 | 0.3 | 33.5 | | 4.2, 7.4 | 2,618, 1,978 |
| Two capacities, and a search with a third less CPU time | 0 | 0.3 | 23.1 | 165 | 4.3, 7.8 | 2,539, 2,073 |

The code of the fourth row abandoned 1,480 evaluations on separate machines, after the leader's death. The fifth row fixed that.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is a site late? | Relative to the K-th answer to a barrier | A timeout from the send: the leader's own backlog made every site look dead |
| Marginal cohorts | Fill them with split members to a safe size, and batch the rest | A round for each: at 45 kB per link and round, the rate fell below 1,000 |
| Spreading offers | Pacing at 1.25 times the recent rate | The window alone: offers that leave together return as one large, slow round |
| Evidence for the window | Two capacities: offers until K sites have read them, and plans until their round ends | See the next table |
| A last attempt | Every group is split, so any K survivors suffice | Partitions with their own self-mask secrets: they need a new argument for P1 (not built) |
| Exposure at admission | The predicate checks the balances at each admission | A reservation per offer: the reference campaign spends 0.3% of the budget (not built) |
| Scans | Counts change as reports arrive, and vectorized passes run at most every 0.1 s | A timer queue: a Python object per evaluation (not built) |

The load of `scenarios/faults/overload.toml`, with all processes on one core:

| Window | Abandoned |
|---|---|
| A fixed first window | 5,208 |
| A smaller first window | 35 |
| Grown by read offers alone. Reading is cheap, and rounds are not | 11,464 |
| Deadlines start only as far as ended rounds have shown capacity | 0 and 2 |

On two cores, the last row abandoned 1 of 170,686.

## Near K

In the model of `near_k_with_dropouts.toml`, a site that missed one attempt made every retry look hopeless, and those were planned last:
775 to 1,112 unexcused abandonments. Planning last attempts first, and dividing rounds by margin as far as the links allow, left about
12 of 87,000. A cohort of exactly K sites survives only in a round of its own, and the links carry about two rounds a second.

## What limits the latency

Before the faults, an evaluation waits 1.0 s for its plan and 2.1 s for its round, on average. The slowest 4% wait 1.9 s. A silent
dropout shows only in the answer to the next barrier, and the plan after that answer is up to another interval away. In the model,
larger, earlier and more frequent queries changed the p99 of 3.7 s by at most 0.2 s, in both directions. So did a faster
initial pace and a round interval of 0.43 s.

Over the whole run, 3.7% of the releases take more than 6 s. A plan that was not committed when its leader failed is released 5.5 s
after the failure: 0.6 s for the election, 2.6 s for the handshake and a preparation, and 2.3 s for the round. Handing prepared rounds
to the next leader would save the preparation, but every round's shares would have to be replicated (not built).

## Faults that whole runs found

| Fault | Fix | Evidence |
|---|---|---|
| Without slot limits, a study with long epochs opened nothing for 7 to 10 s at the start | Such studies share offers, not work | 2 of 3 runs had stalls, then 0 of 3 |
| The window closed after the first, tiny release, and counted a round's fixed cost as a queue | The early offers shrink with each release, and a round has 0.5 s | Real TCP: 1,623 releases a second, then 1,867 |
| On a round trip of 100 ms, too few offers were in flight for the window to grow | Recent offers count too | Nothing opened for 24 s |
| Sites with nearly spent budgets each reserved them for other offers, for ever | A third reservation counts as a spent budget | `budget_exhaustion.toml` ends at 209 s |
| Expiring evaluations queued behind a large round | Their round goes first | `short_deadline_cuts.toml`: 88, 468 and 1,620 unexcused, then 0, 0 and 26 |
| A leader kept K sites of which one refused the work | It then hands over to a replica with more sites | 6 of 8,000 seeds |

The first four together, in three alternating pairs of the reference campaign's first 50 s on idle cores: 108,000 to 114,000 releases
before and 109,000 to 120,000 after, with a p99 latency of 4.4 to 4.7 s before and 4.6 to 4.8 s after.

Rules 7 and 8 conflict at a campaign's start: offers wait for their deadlines until the first rounds have ended. If those take longer
than the checker's reaction time, it reports a stall. No training waits.

## What still fails

One of four runs of the reference campaign abandoned 1,080 evaluations, and its log was not kept. Its seed, 753, abandoned 777 on 20 cores
beside the test suite. There, starved sites made rounds take 5 to 6 s from 46 s on. Offers of 47.8 s were first planned at 53.0 s or later,
the leader was paused at 55 s, and its successor released their round at 61.3 s. Of the 777, 522 were due at 61.4 s: the leader abandons
0.3 s early, also in a committed round. A smaller margin there would have saved those (not built). The others were due at 60.8 s.

journal/decisions/stragglers-and-failover.md continues from here.
