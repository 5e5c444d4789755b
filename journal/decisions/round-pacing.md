# Bringing rounds towards the limit of the links

## Problem

The roofline at 240 sites is 2.4 s from the last `Ready` to the decision, and 5,800 decisions a
second (aggregation-cost.md). The baseline was far from both.

## Method

`scenarios/consortium.toml`, cut off after 55 to 70 s, on virtual machines: three replicas with 8
cores each, and 240 site processes on five or eight more, with the links shaped on the sites'
machines. One run per row, and the machines changed between rows 2 and 3, so differences under about
10% mean nothing. The rate is the range of the 10 s windows at full load. A hop is the median time at
the sites from a response to the next request; the links alone take 0.6 s.

| Change, cumulative | Decisions/s | Latency p50, p99, s | Hops: submit, confirm, reveal, s | Bytes per decision |
|---|---|---|---|---|
| 1. Baseline round engine | 1,620-1,950 | 5.4, 7.6 | 1.25, 1.09, 1.22 | 131 |
| 2. Compressed arrays, small bursts of trials, marginal rounds at every second plan, immediate retries | 1,150-1,590 | 4.9, 6.4 | 1.16, 1.00, 0.98 | 132 |
| 3. Marginal rounds at every fourth plan, scans every 0.1 s, a 0.5 ms thread switch interval, closing at 88% | 1,490-1,780 | 4.2, 5.5 | 1.08, 0.89, 0.91 | 117 |
| 4. Gateway worker processes | 2,140-2,320 | 4.0, 5.1 | 1.00, 0.87, 0.79 | 109 |
| 5. Shorter submission timeouts and confirmation wait, at two thirds of the load | 1,340-1,570 | 3.8, 5.5 | 0.98, 0.84, 0.75 | 134 |

Rows 2, 3 and 5 each hold several changes, whose own gains were not measured. Runs on one quiet
machine are in journal/decisions/campaign-benchmarks.md.

## What was learned

- **Wrong guess: the link was the bottleneck.** Compression and pacing (row 2) cut the time from the
  log to the sites from 0.77 s to 0.55 s, but lowered the rate: more, smaller messages cost the
  leader more. Its loop ran only 9 steps a second, and an append waited 36 ms for the loop.
- **The leader's cost is per message**, about 70 microseconds for 8,000 a second, and the profile was
  flat. No local change helped. Moving TLS and WebSocket framing into worker processes (row 4) gave
  51 steps a second, appends of 11 ms and 35% more decisions.
- **Marginal rounds are expensive.** One carries about 10 evaluations and costs 45 KB on every link,
  which cancelled the gain of compression in row 2.
- **The tail comes from the groups.** With 3% of the sites never reporting, 11.5% of the groups of 4
  are incomplete. About 47 groups are ready when the closing rule fires, and a safe margin needs 45
  or 46. The others wait for slow sites or for a marginal round. In virtual time, groups of 3 give a
  p99 of 3.4 s and groups of 4 give 4.0 to 6.2 s. Groups of 3 leak 29% against 23%, and exceed 33% on
  some seeds (campaign-leakage.md), so privacy decided.
- **A shared timer starved the marginal rounds.** It was reset whenever a plan had two rounds. With a
  fallback round at every plan, 35 of 71,000 evaluations reached their deadline. It now counts only
  marginal rounds.
- **Delay alone cannot steer admission.** The first controller integrated the delay and collapsed
  (baseline.md). The second compares the round trip with its recent minimum, which a standing queue
  raises: at 1,000 sites the p99 grew from 12 s to 34 s in four minutes. Plans and new trials are now
  also limited per round trip.

## After sealed shares

With three round trips (sealed-shares.md), the tail was the remaining problem. These runs are
`scenarios/benchmarks/latency.toml`, cut off after 70 to 80 s, with 8 to 14 site machines. The leader's machine
changed between runs, and its host took up to 14% of the CPU time in row 6. A row with one run shows a direction only.

| Change, cumulative | Open | Decisions/s at full load | Latency p50, p99, s |
|---|---|---|---|
| 1. Sealed shares | 8,000 | 1,820-1,990 | 3.07, 4.34 |
| 2. Proposals are prefetched from the plan on, not from the commit | 8,000 | 1,610-1,860 | 3.42, 4.23 |
| 3. New trials at most 1.3 times their recent rate; a smaller margin for small cohorts; two marginal rounds at a time | 8,000 | 1,660-1,990 | 3.10, 4.19 |
| 4. Rounds open one at a time while two are prepared; one marginal round at a time; cheaper pair keys | 8,000 | 1,870-2,120 | 2.78, 4.19 |
| 5. Abort probability 0.2% instead of 0.5% | 6,400 | 1,500-1,760 | 2.91, 3.64 |
| 6. The same with the changes for slow links below, seeds 401 to 403 | 6,400 | 1,390-1,820 | 2.99, 4.44; 3.06, 4.17; 2.85, 4.16 |
| 7. Rounds open one at a time unless the pool is almost empty, seeds 404 and 405 | 6,600 | 1,580-1,850 | 2.77, 4.03; 2.83, 4.39 |
| 8. Without the smaller margin of row 3 (`213584c`), seeds 407 to 409 | 6,200 | 1,520-1,810 | 2.82, 3.98; 2.76, 3.41; 2.78, 3.48 |

Rows 3 and 4 hold several changes whose own gains were not measured, and rows 5 to 8 have less load than the first four.

- **Aborts decide the p99.** One aborted shared round is almost 1% of such a run, and costs its evaluations 1.3 s.
- **Wrong guess: a small cohort needs a smaller margin**, since it has fewer groups to lose. A round aborts if any of
  its cohorts falls short, so what counts is the loss among all groups: by calculation 0.5% of the rounds instead of 0.1%.
- **A retry delayed everyone.** Two aborts of a marginal round with 20 evaluations led to four plans and seven escrows at
  once, 0.9 s of every uplink.
- **Trials moved in convoys.** Rounds had 300 to 2,800 evaluations, because a large release freed many slots at once. After
  rows 2 and 3 the 99th percentile of the round size was 2,100, and 1,300 to 1,900 in the later rows.

### Slow links

`uneven.toml` with its 12 links degraded for the whole run, since sites on other machines have no fault schedule.

| | Latency p50, p99, s | The worst study's p99 |
|---|---|---|
| Row 5 | 3.12, 4.47 | 5.05 |
| Marginal rounds from every 1.2 plan intervals, instead of 3.5 | 3.29, 5.88 | 6.17 |
| From every 3; the pool covers the real preparation time | 3.20, 4.61 | 5.09 |

More marginal rounds saturated the slow links, whose escrows the pool waits for. In the last run the p99 was 3.8 s
between seconds 20 and 60, and 5.0 s in the first 20 s. Waiting for the slow links costs each round 0.4 s.

## Delay and rate applied by the network

Commit `5c4bf08`, the whole consortium scenario, one run: 240 one-core machines with one site each,
2 Mbit/s each way, a 600 ms round trip, packets of up to 60,000 bytes.

| Duration | Decisions/s at full load | Latency p50, p99 | Hops | Abandoned | Violations | Time to target |
|---|---|---|---|---|---|---|
| 268 s | 1,420-2,050 | 5.0 s, 8.6 s | 1.33, 0.90, 0.80 s | 0 | 0 | 74 s |

The confirm and reveal hops match the shaped links. The submit hop is 0.3 s longer, because it waits
for nearly all sites, and in one round in ten some of them are a whole round trip late. That fits TCP
congestion control, which the shaped links do not model, but no packet capture confirmed it. This
commit also had the starved marginal rounds.

## 1,000 sites

`scenarios/benchmarks/thousand_sites.toml` on three 8-core replicas and 14 site machines, one run
each. The first run's studies arrived half as fast.

| | Decisions/s | Open | Plan to release | Latency p50, p99 |
|---|---|---|---|---|
| Gateway workers | 400-460 | 34,000 | 5-9 s | not collected |
| Also: reports every 0.5 s, shares transposed on arrival, small channel batches, more tolerated delay (`0e90034`) | about 400 | 49,000 | 11-17 s | 19 s, 31 s |
| Also: plans and new trials limited per round trip (`a13b9e4`) | 414 on average | 40,000 | 10.5 s, as the sum of the median hops | 15 s, 27 s |

The second run admitted trials faster, and only grew its queue. The leader sent 0.7 Gbit/s, and its event loop was 78%
busy, with stalls of 0.3 to 0.5 s for unmasking. Later runs, one each:

| | Decisions/s | Open | Plan to release | Latency p99 |
|---|---|---|---|---|
| Sealed shares; unmasking in worker processes | about 560, over 38 s | not recorded | 4.4-9.0 s | not collected |
| Also: a plan every 3.2 s instead of 2 s; rarer marginal rounds | 420-440 | 38,000 | 2.5-5.1 s | 7.7 s |
| Also: 555 new trials a second instead of 390; epochs of 60 s instead of 30 s (`771de53`) | 530 from second 220 | 80,000 | 3.9-8.0 s | 9.7 s; 10.4 s from second 220 |

So 500 decisions a second at 80,000 open is met, and the p99 of 8 s is **missed**. Nothing was abandoned and no promise
was violated. With rungs this long, the closing rule often fires seconds before 90% of the sites have finished, which is
where the latency starts. That lowers the figures: the median is 2.7 s although a round takes 4.5 s.

The leader's link and its event loop, 92% busy in the first of these runs, remain the limit. A round brings the leader
136 MB and takes about 115 MB from it. Not built: relaying through the followers, and deriving K - 1 shares of each
secret from the pair keys, which would save 64 MB of that. A sparse graph halves the cost and weakens P4 (sparse-graph.md).

## One hour, and ten times the trials

`scenarios/benchmarks/one_hour.toml` at `5c4bf08`, one run, on three 8-core replicas and four site machines.
All 2,000,000 trials finished in 3,688 s, at 800 to 860 decisions a second, with none abandoned. The promise
checker was not run on its traces.

| | After 8 minutes | After 32 minutes | At the end |
|---|---|---|---|
| Trials | 0.24 million | 1.06 million | 2 million |
| Leader's memory, MiB | 405 | 875 | 1,356 |
| A follower's memory, MiB | 297 | 635 | 1,000 |
| The leader's worker processes, MiB | 2,215 | 6,078 | **10,341** |
| etcd's memory; its disk, MiB | 116; 186 | 121; 186 | 121; 186 |
| Log; snapshot, MiB | 71; 80 | 309; 328 | 586; 713 |

A site ended with 98 MiB of memory and 165 MiB on disk. The time from plan to release was 2.56 s at the median
and 3.25 s at p99 in minutes 5 to 10, and 2.82 and 3.48 s in minutes 53 to 58. A follower that was restarted at
the end passed `/readyz` after 7.4 s.

The workers kept the surrogate of every finished study. `6830dec` frees it. In an 11-minute rerun at `e9cf3a2`
they had 1,642, 1,695 and 1,682 MiB after 6, 8 and 10 minutes. The whole hour was not repeated.

## The sites' CPU

On one machine the 240 site processes compete for cores. Commit `57c7618` cut a site's CPU time from 5.9 to
4.6 s, and the latency from 5.8 and 7.8 s (p50, p99) to 4.3 and 5.8 s. That is one run each, on a loaded machine.

## Far too few cores

With the consortium scenario on 2 cores, no round was ever prepared. Key agreement alone took the
sites longer than the escrow timeout. Each timeout opened four new rounds, and the late answers came
after their timers had been forgotten, so the estimate of the round trip never grew. After a timeout
the pool now opens one round, and a timer without a median response is kept for 60 s more.
The scenario still needs about 20 cores.

## Late submitters and noise

The survivor floor follows an estimate of the dropout rate, and a lower floor means more noise. The
estimate first counted every site that missed the submission timeout. On a loaded machine at K = 60
that raised the slack from 24 to 76 sites, and the noise to 1.36 times a trusted party's. A round
waits for late sites whenever its floors need them, so now only sites that stay silent are counted.
