# One fault model for real and virtual time

## Problem

The seeded schedules passed while real runs abandoned thousands of evaluations. 96% of the seeds had 3 to 6 sites, links had no
bandwidth limit, both ends noticed a cut at once, an election took half a second, and no leader ever resigned. They also had a scenario
format and a fault injector of their own, so a fault of a scenario file could not be replayed in virtual time.

## Options

| Option | Verdict |
|---|---|
| An asyncio loop with a virtual clock, under the production shells | Not built: the shells use threads, sockets and worker processes |
| The injector as a generator of times | Not built: finding the leader and copying a disk are asynchronous in a real run |
| One `async` injector, whose tasks the virtual loop can run too | Chosen. The loop needs 15 lines for it |

`ConsortiumScenario`, the fault classes and `conditions` are shared. A virtual scenario adds only what a file cannot express: study definitions,
datasets, clock skew, and six faults such as duplicated messages. The 240-site model still applies its five faults itself.

## Result

| | Before | After |
|---|---|---|
| Seeds with over 6 sites | 4%, up to 12 | 30%, up to 24 |
| Links | Unlimited | A queue per site and direction; in a third of the seeds as tight as 2 Mbit/s with 240 sites |
| A lost leader is replaced after | 0.05 to 0.55 s | The store's 0.9 s, polling, and sometimes an etcd election |
| A leader that is cut off from sites | No such fault | The gateway's 3.75 s, then the production resignation policy |
| Processor time per seed | 0.3 s | 0.7 s, so the suite runs 200 seeds instead of 400 |

With the scheduler of `d339344`, `tests/virtual/test_liveness.py` reproduces what real runs had shown:

| Case | Result |
|---|---|
| Rungs of 1 s behind a configuration of 40 s | 1 abandoned |
| One of exactly K sites becomes 10 times slower | 27 abandoned, and no end in 600 s |
| A cut after waiting 47 of 51 s for one site | 3 abandoned. Only with a short round trip: at 600 ms the reserve sufficed |
| One site of each group loses the leader | No release for 37 s |
| A silently cut site | 2 trainings start over 10 s after their prune |
| 100 cohorts of exactly 20 of 24 sites | The 3 without a dropout are abandoned with the others. Random dropouts did not show it in 12 runs |
| 3,000 evaluations on links of 50 kbit/s | A cut leader: 1,288 abandoned. A 4 s outage: 1,959. A killed or paused leader: none |
| Budgets that leave no whole group | The study does not end |

The 24-site runs also found that a snapshot with a large split round could not be read again.
