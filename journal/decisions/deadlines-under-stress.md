# Deadlines under slow links, overload and failover

## Problem

`scenarios/faults/degraded_links.toml` abandoned 2,059 of 48,000 evaluations, most of them never planned.
`short_deadline_failover.toml` abandoned 173, and overload on 1 core 4 to 45%. Releases in the 10 s after a leader's
death had fallen from 1,400 a second to 134 - 960. The model shows none of this: it has no link delays and no pool of rounds.

The causes came from real runs with a log of each plan, its outcome, the pool and the estimates. A copy of the scenario
with 30 sites, an eighth of the bandwidth and eight times the round interval showed the first two, at a tenth of the cost.
All runs shared 32 cores with other work, and are single runs.

## Causes and changes

| Observed | Cause | Change |
|---|---|---|
| No prepared round for 8 s | Every preparation waited 5 s per phase for the degraded links, and was then stale because it lacked them | With an empty pool, none waits. Nor does one wait for a site whose usual lag is longer than that. A pool that plans consume is not stale |
| The one prepared round took 1 evaluation, while 827 waited | Last attempts were isolated by cohort, even with 16 sites to spare | Only risky cohorts are isolated. A safe first attempt stays whole for longer, with the survivor floor at K |
| A round of 2,077 evaluations waited 4 s and aborted | Slow links stayed in a cohort unless its whole groups were safe without them | They leave it when the wait would use the reserve and enough single sites remain |
| Six rounds in a row aborted after the links degraded | A lag is an average of responses, and there were none | A request that a site has not reached counts as its lag |
| A round of 3,387 aborted for one cohort of exactly K | Those aborts raised the dropout estimate eightfold, which merged the risk classes | A sample is capped near the estimate |
| Evaluations with 5 s left were never planned | The test for enough time used the durations of the last stall | It uses the shortest round trip. Doubtful evaluations get their own round, after the others |
| On 1 core, 12 rounds opened while no site answered, timed out, and opened again | The queueing delay changed only with a response | An unanswered request counts at once. A preparation outlasts its timeout, because a new one would queue behind it |
| On 2 cores, 2.2 rounds a second, some of 1 evaluation, and 40 releases a second | A round's fixed cost | Plans are spaced by delay x congestion^2 x their number of rounds, with one extra round at most: 120 releases a second |
| A new leader's first plans had 4, 1 and 3 of 11,000 trained evaluations | Repeated reports looked like slow trainings, so stragglers got half the evaluation's age again | An inherited partial evaluation closes once its cohort is safe |
| It then needed 20 s to refill | Its window started from no releases | It starts from the log's last 10 s |
| Release latency of 10 to 15 s at p99 in the small studies only | Reports were sampled across studies, so their sites looked unmeasured, and silent ones were awaited until the reserve | Sampling by study: 5.4 to 5.8 s on an idle machine |
| 2 of 14 tutorial runs confirmed without a group | A submission was 30 ms later than usual, and the round's slack allowed the commit | On a small roster, a confirmation's first round has no slack |
| With slots, after the fast half of the sites left: 14 abandoned that had K connected, assigned sites (model, 8 cases) | Reassignment trusted the predicted time exactly | It allows for the prediction's error: 1. In all, 27 are abandoned instead of 25, the others having lost their assigned sites |

## Results

| Run | Abandoned |
|---|---|
| `degraded_links.toml`, its first 48 to 70 s, as the changes were added | 1,631; 122; 0; 0; 18 with a faster window; 0 of 47,869 with margins before the reserve |
| `short_deadline_failover.toml`, its first 70 s, with a window of 4,000 to 5,000 | 0 of 31,674 |
| The same for 62 s, with the faster window and 6,000 to 9,000 open | 3,851 of 30,500 |
| Overload on 2 cores, 100 s, three runs | 0 each, of 2,400 to 10,000 |
| Overload on 1 core, where the sites get a quarter of it | 0 of about 900; 86; 35 of 220; 2 of 652 |
| Three kills of the leader on separate machines: releases a second in the next 10 s | 1,166, 1,030 and 965, after 1,223, 1,277 and 853 |

In the run with 3,851, evaluations had waited for disconnected sites until their reserve, which is half of a deadline of 12 to 16 s.
The kill then left 2.3 s for a round of 2,327 evaluations that took 2.8 s. Now nothing waits for a reconnection without the
time for a full reserve, and such deadlines get the slower window. One run of 56 s then abandoned 0 of 29,034. Stragglers are
still awaited until half of the deadline, so a failover at that moment can still cost evaluations with deadlines below about 18 s.

On 1 core, the first wave is lost when the followers start their workers, the sites miss the leader's pings, and it resigns.

With 240 sites and 300 trials a study, the first 100 s of `scarce_slots.toml` gave 137 releases with 2 slots and 60 with 1,
against 42 and 19 at `cf0e848` (real processes, one run each).

## Wrong guesses

- **Plans can be spaced by 3 x congestion - 1 delays.** That suited 2 cores. At 240 sites a congestion of 0.75 is normal, and
  it left gaps of 2 s, in which 122 evaluations expired.
- **No trial should open before the first round is prepared.** It helps on 1 core, and delays every other start by two round
  trips. It applies below 4 cores.
- **The window needs only the larger of the release rate and an assumed rate.** Nothing was abandoned, but the main job took
  25 s instead of 13 s to reach its load, because the window then grows by a fifth per lifetime.
- **The opening rate can grow while it is the limit.** It reached 5,600 a second at 1,500 releases a second, and bursts became
  rounds of 5,000 evaluations. It is now within 0.8 to 1.5 times the release rate.

## What limits the release latency

On an idle machine with 15,000 open evaluations, the median is 3.5 s: about 1.3 s until the plan, and two round trips that
take 1.1 s each instead of 0.6 s, on links that also carry settings and escrows. The model, whose links have no queues, gives
1.8 s, and 3.4 s at p99 in its worst study. So the goal of 4 s at p99 depends on the links' queues, not on the wait for silent sites.

| Option | Result |
|---|---|
| A site reports that a training has ended without a result | Not built. A dropout is silent by definition, and 0.3% of the model's releases take over 4 s |
| A site reports its own training seconds | Not built. The fitted deviation in real runs is at its floor of 0.1 already |
| `straggler_factor` 1.3 instead of 1.5 | Lifetime 5.7 s instead of 6.0 s (model), but last-rung cohorts of 180 instead of 189 sites. Not taken |
| `interval_per_site` 0.003 instead of 0.002 | Median 3.5 s instead of 3.9 s, and 17% less CPU. Taken. 0.0042 was no better |

A mean lifetime of 6.0 s in the model limits 16,000 open evaluations to 2,700 releases a second, even without queues.
