# Waiting for slow sites, failover and the window, measured on whole runs

## Problem

At `a1bd5da` (journal/decisions/p4-by-construction.md) the reference campaign missed both latencies (4.1 and 7.0 s), the slowest tenth of the sites
was in fewer releases than at `d339344`, 1,000 sites had a p99 of 33 s, and a failover on starved cores abandoned 800 to 1,100 evaluations.
*Model* means virtual time with the random sampler, one or two seeds each. Real runs here had 20 cores beside other work unless noted.

## Dropouts showed too late

The slowest 1.5% of the model's releases had all their results for two plans before any dropout was known. A barrier asked only about
evaluations that half of the sites had reported, and its answer takes a round trip. p99 over the reference campaign's first 30 s, in the model:

| Query | p99, s |
|---|---|
| 2,048 that half of the sites have ended | 4.21, 4.05 |
| 16,384 of those | 3.87, 4.14 |
| 16,384 that one site has ended | 3.67, 3.73 |
| **All that can end soon** | 3.56, 3.52 |

The earlier finding that larger or earlier queries gain nothing was wrong: both are needed.

## How long a partial evaluation waits

| Rule | Slowest tenth: reference campaign | `consortium.toml` | Its releases/s |
|---|---|---|---|
| Until 1.5 times the time of two thirds of the sites | 0.66 to 0.69 | 0.58 | 1,887 |
| 1.75 times; 2 times | 0.71; 0.72, with a p99 of 3.9 to 4.2 s | | |
| **Until no result for 0.3 s + 4/n of the time so far** | 0.74 | 0.83 | 1,784 |
| 8/n; 16/n | 0.74 | 0.83; 0.84 | 1,770; 1,739 |

The new rule keeps no time that a failover would reset. With the queries, it took the p99 at 1,000 real sites from 33 to 12 s.
A constant of 1.6 s instead of 0.3 s gave 17 s in the model. Closing just after a group's result would lower that figure and
save no study any time, so it was not built.

## Failover

| Change | Effect |
|---|---|
| The first barrier asks about all evaluations | The backlog is planned at once, not over 1.2 s |
| `Sync` does not wait for the reveal requests; no session table is resent; rounds open one by one | With journal/decisions/site-latency.md, the first plan follows the election by 1.9 to 2.3 s, not 2.1 to 3.1. A committed round is released about 0.4 s **later** |
| The pace of offers comes from the log | With the first two rows, 2,100 to about 2,350 releases/s in the next 20 s (model) |
| Rejected: at most 2,300 evaluations per plan, oldest first | Over three real failovers, 16,900 releases took more than 6 s, against 9,200 |
| Retries get a round ahead of the backlog | It ends 0.3 to 1.0 s before the backlog's. In two of three idle runs, rounds of 60 to 600 retries then took every prepared round, and 8,000 evaluations waited 2 s. So retries must be an eighth of the backlog |
| A silent site is expected for 3.1 s, not 4.2 | About 500 releases above 6 s after the outage of 30 sites, from 1,000 |
| Releases are announced with the next offers | Half as many updates. Together with journal/decisions/site-latency.md, the sites' CPU time fell from 2,035 to 1,646 s. Holding the *first* release too cost up to 1 s, so it is not held |
| Statuses stored by site; a cache of rows | The repeated reports of 1,000 sites: 1.5 s, then 1.0 s, then 0.4 s |

The time from a fault to a release depends on whether the old leader had just committed a round. If so, it is about 3 s. If not, it is
5.3 s: an election (0.7), a preparation (1.9), a round (2.3) and the message to the sites (0.4). Their round trips alone take 3.4 s.

## The window

| Fault | Fix |
|---|---|
| The pace grew only after 10 s | It grows from the first offer, by 1.5 instead of 1.25. Capacity from 10 to 24 s in the model: 4,413 a second with the first alone, 5,560 with both |
| With one-minute epochs, 43,600 deadlines started late | Free capacity is counted in evaluations of the shortest open deadline |
| One study took a whole batch, and then opened nothing for 7 s | Each study gets a part |

`overload.toml` with all 3 replicas, their etcd and 60 sites on one core, for 100 to 120 s. An empty round takes 3 to 5 s there.

| Window, cumulatively | Abandoned, per run |
|---|---|
| Before | 0, 0, 0, 0, 2, 363, 6,471 |
| No early offers and slower growth after a congestion | 0 five times, 2, 5 |
| No offer while a barrier is overdue | 0 seven times, 17, 122, 297 |
| Rounds' capacity at most doubles | 0, 0, 0, 2,754, 3,691 |
| It grows by 1.25 after a congestion | 0 five times, 10, 26, 5,141 |
| No part of the time counts as fixed, for rounds and offers | 0 six times, 11, 12, at half the rate |

The spread hides the effect of every row but perhaps the last. Each large loss followed one fast round, from which the window
extrapolated beyond an overestimated round trip. The last row slowed the start on short links, so it is kept for rounds only.
The fifth row was reverted: over real TCP, a late first batch kept the smallest window in 2 of 5 campaigns, and 2% loss left 417 releases a
second. Without it, one machine gave 810, against 900 without any of these rows.
On two cores, three runs of the fourth row abandoned nothing. One batch of ten runs filled the disk and is left out.

## Few slots

Fair sharing makes small studies end together, and their confirmations then queue at the slowest site.
`single_slots_eight_studies.toml` in the model:

| Order | Useful slot time |
|---|---|
| Fair shares | 49, 51% |
| Least remaining work first. Small studies could starve a large one | 58, 59, 59% |
| **16 times the share for one ending study** | 58 to 63%; mean of 8 seeds 59.6% |

On `scarce_slots.toml`, with two studies, the rule does not apply. Means of 16 seeds: 59.6% before and 59.4% now. A tenfold wait for slow
sites, a margin of one site fewer, and shorter queues for complete evaluations gave 59.4, 59.3 and 58.6%.

## Result

The reference campaign on 32 idle cores. No run abandoned an evaluation or broke a promise. Bold figures miss their goal.

| Source | Seed | Stay | Target, s | End, s | p99 before the faults, s | Overall, s | Fault to release, s | Rates |
|---|---|---|---|---|---|---|---|---|
| `a1bd5da` | 9401 | 37 | 27.5 | **162** | **4.1** | **7.0** | 2.4 | 2,643, 1,945 |
| `e32582c` with later test changes; 5 or more cores busy | 9406 | 40 | 28.1 | 148 | 3.9 | **6.5** | **5.3** | 2,719, 2,096 |
| `21ca943` | 9501 | 36 | 26.0 | **173** | 3.9 | **6.03** | 3.3 | 2,605, 2,232 |
| | 9502 | 40 | 22.6 | **161** | 3.8 | **6.6** | 2.8 | 2,608, 2,074 |
| | 9503 | 38 | 28.7 | 159.5 | 4.0 | **7.0** | 2.8 | 2,545, 2,119 |
| `ae7b1fa` | 9601 | **34** | 26.2 | 155 | **4.0** | **6.2** | 3.0 | 2,659, 2,179 |
| | 9602 | 37 | 23.6 | **164** | 3.8 | 5.9 | 3.0 | 2,665, 2,202 |
| | 9603 | **35** | 24.2 | 158 | **4.1** | 5.7 | 3.3 | 2,601, 2,260 |
| With K = 60 and 5 replicas | 9604 | 39 | 31.8 | 159 | **4.6** | 5.6 | 2.7 | 2,432, 2,362 |

Seeds 7,000,000 to 7,049,999 of the deterministic simulation on `3cd3273`: 14 fail, none of them P0 to P3.

| Failure | Seeds |
|---|---|
| P4. Four have repeated leader faults; the others are not diagnosed | 7001775, 7003301, 7005629, 7009278, 7010824, 7011594, 7018412, 7018619, 7028232, 7036577, 7045313 |
| A stall | 7007323, 7047326 |
| K = n with dropouts, still releasing at the time limit | 7005921 |
