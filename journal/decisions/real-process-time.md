# Where real processes lose time against the model

## Problem

The [reference campaign](campaign-benchmarks.md#the-reference-campaign) released 2,200 to 2,350 evaluations a second on 32 cores, and 2,800 in virtual time. It reached the target in 28 to 33 s, and the model
in 22 s. The leader's process used 57 CPU seconds in 55 s, so it was believed to be saturated. No run of 0.5.0 had 1,000 real sites.

## Four ways to run the same 55 s

| Setup | Releases a second | Release latency: p50, p99 | What it removes |
|---|---|---|---|
| 32 idle cores | 2,310 | 3.35, 4.66 | |
| Sites on nine other machines, up to twice as slow | 2,520 | 3.01, 4.65 | The sites' queue for cores |
| 5 cores and one replica, with all clocks at 0.17 of their speed; 28 s | | 2.68, 3.56 | Five sixths of each serial computation, and etcd. The queue for cores stays |
| Virtual time | 2,910 | 2.57, 3.95 | Both |

One run each; the second and the last share a seed. For the third row, preload Debian's `libfaketimeMT.so.1` with `FAKETIME="+0 x0.17"`. That also runs three replicas, and lets a small machine check promises at 240 sites.

- **The leader is not saturated.** Its main thread was 58% busy on the slower machine. The rest of the 57 s is the log store's threads and the start.
- **The machine nearly is.** Sites use 17 cores, search and gateway workers 5, and replicas, etcd and links 3.
- **The gap is 0.7 s, in about eight places** of 0.05 to 0.15 s each: three steps of the leader and their appends, the gateway, and a site's plan. A first rung lasts 5.4 s, so each is worth 1 to 3%.
- **Most of the gap in the time to target was the seed's.** The model itself gives 20 to 30 s, and real runs 24 to 40 s. One seed gave 39 to 40 s in three runs, and the next 25 to 29 s.

## The roofline

A study keeps `concurrent_trials` evaluations open, so its search lasts the sum of their lives over that count. In the model, a study of 300 has 35,000 s of them, which is 117 s. The slowest site then needs about 25 s more for the
confirmations. With the three round trips of 1.8 s instead of a latency of 2.6 s, the median study would end after about 125 s instead of 143 s. **So 120 s is beyond the links, unless the final stage leaves the critical path.**
The target takes about five generations of evaluations, and shrinks only with their life: by at most 0.8 s of 4.3 s in the model.

## The leader's CPU time

`py-spy` on the leader, and the leader core in virtual time with the random sampler. Its log is the same byte for byte before and after the first two rows.

| Change | Share of the leader's thread before: 240 sites; 1,000 | Own gain |
|---|---|---|
| The cache of reported rows is keyed by trial, and filled once per change of the table. A barrier keeps no matrix of all sites | 16%; 20% | 1,000 sites: 20% to 8% on the real leader. In virtual time, reports and answers took 1.0 s instead of 2.0 s at 240 sites, and 3.9 s instead of 5.7 s at 1,000 |
| A release with equal weights counts members instead of summing a matrix; exposure skips rows without a split member | 3%; 3% | Steps in virtual time: 4.1 s instead of 5.3 s, and 9.1 s instead of 10.3 s, with the first row's barriers. One run each on busy cores |
| Sites with equal shares of a new study get one message | 7% in virtual time at 1,000 sites | 36 studies are created in 1.7 s instead of 2.5 to 3.1 s |
| A new leader does not copy its statuses, and encodes a group's charged ids once | 10% of a term's first 12 s at 1,000 sites | Not measured by itself |

The first three rows, with one fewer sum over a site's charges, against their parent: the campaign's first 110 s, alternately on 32 idle cores.

| Seeds 940, 941, 942 | Before | After |
|---|---|---|
| Seconds that the cores waited for their host | 60, 5, 21 | 2, 2, 84 |
| Releases a second before the faults | 2,141, 2,299, 2,218 | 2,329, 2,460, 2,195 |
| Release latency, p50 | 3.70, 3.37, 3.50 | 3.31, 3.18, 3.42 |
| p99 before the faults | 6.5, 4.4, 4.7 | 4.3, 4.3, 4.6 |
| p99 overall | 6.5, 5.8, 5.9 | 5.9, 5.8, 6.9 |
| Median seconds to the target | 36.5, 25.6, 29.6 | 31.3, 25.2, 29.5 |

Only seed 941 had a quiet host twice. There the rate rose by 7%, and the time to target did not change. The sites' CPU time did not fall, and the leader's hardly: the loop is closed, so saved time becomes more rounds.

## What gained nothing

In virtual time: the first 34 s of 36 studies, on seeds 1 and 2. Advice takes 4 ms a step unless noted.

| Option | Geometric mean of the seconds to target | Releases a second from 14 s |
|---|---|---|
| As it is | 29.5, 27.1 | 2,520, 2,547 |
| Advice takes no time | 27.7, 27.1 | 2,764, 2,672 |
| Steps for all committed evaluations are prefetched, instead of half of the planned ones (`experiments/prefetch_at_commit.patch`); seed 1 | 30.3 | 2,672 |
| Offers leave with each release, instead of on their own timer; seed 1 | 28.7 | 2,464 |
| The last two together | 29.1, 27.5 | 2,550, 2,650 |
| All three | 28.9, 26.3 | 2,666, 2,842 |

A freed slot waits 0.3 to 0.5 s for its next offer, which looked like 8%. With a third seed, the two together gave 28.1 s and 2,507 against 28.8 s and 2,742.

**Earlier confirmations.** `count_overlapping_trials` allowed 2.5 times `concurrent_trials`, still within 15% of the trials (`experiments/earlier_confirmations.patch`). Whole campaigns in virtual time, seeds 11 to 14:

| | As it is | Earlier |
|---|---|---|
| Mean seconds to a study's end | 163, 152, 137, 162 | 160, 148, 134, 160 |
| Median | 165, 148, 130, 153 | 158, 141, 127, 160 |
| Mean regret x 1000 | 2.5, 6.0, 5.5, 2.7 | 2.4, 5.8, 6.1, 3.4 |

That is 2%, for a regret that may be higher, so it was not adopted. Also starting at 75% of the released epochs instead of 85% gave 158 and 147 s on the first two seeds. Twelve studies ended at about the same time under every rule,
probably because their confirmations await the 30 cut sites.

Not built:

- **Freeing a trial's slot at its plan.** It would give a third more releases, but only by running more trials at once than `concurrent_trials` says.
- **Statuses by evaluation instead of by site.** Reading 4,000 rows takes 0.5 ms instead of 6 ms at 1,000 sites, but each report's accesses take 14 us instead of 10 us.
- **A cheaper site.** Its main thread has 90% of its time, and no function over 4%. Of a replay, the synthetic trainer and the trace are a fifth. The remaining candidates add up to about 10%.

## The twin of `hospitals_240`

60 sites with epochs of 0.3 s. Its real processes need 3.5 cores, nearly all for the fixed cost of rounds, and last time they had 4 busy ones. On 5 cores of their own, on a machine that was otherwise busy:

| Seed | Real seconds | Its model | Median release latency; the model has 0.15 s |
|---|---|---|---|
| 9201 | 326 | 294 | 0.41 s |
| 9202 | 286 | 329 | 0.33 s |
| 9203 | 308 | 273 | 0.28 s |

The last real run is of 091f6718, and all others of cfb6330f. 0.4.0 took 764 s, and was not run again. A real run and its model search differently, and the model's seeds alone span 273 to 329 s.

## Separate machines

Thirteen virtual machines of 8 cores, with [these commands](release-path.md). Their speeds differed by up to 2, and changed between the visits. One run per cell, on new seeds. No run with a report violated a promise or abandoned an evaluation.

| | b14bab57, hosts that took 5 to 45% of the leader's time | cfb6330f, 1 to 12% |
|---|---|---|
| Capacity: releases a second from 20 to 60 s | 3,470 | 5,930 |
| 1,000 sites: the leader's thread | 65 to 70% | 47 to 65% |
| Release latency before the kill: p50, p99 | No report: the download timed out | 6.05, 10.0 |
| p99 overall | | 12.4 |
| From the kill to a release at the sites | | 6.9 s |
| Stalls | | 134 |

The two columns mostly compare hosts. At 1,000 sites, the wait from `Ready` to the plan is 2.5 s at the median and 6.2 s at p99, including a round trip. Rounds then have 3,000 evaluations, every 2 to 3 s.
After the kill, the term starts at 0.65 s, the sites have `Lead` at 1.5 s, the reveal requests at 3.8 s and `Sync` at 4.0 s. The release is logged at 4.3 s, and its `Update` reaches the median site at 6.4 s.

The last question was how 0.4.0 and the final code compare on the same hosts. They ran in the order of these columns, without a profiler:

| 1,000 sites | 0.4.0, seed 9121 | d378dfcb, 9121 | d378dfcb, 9122 | 0.4.0, 9122 |
|---|---|---|---|---|
| The first leader's time that its host took | 8% | 12% | 12% | 7% |
| Release latency before the kill: p50, p99 | 5.7, 10.7 | 6.5, 10.3 | 7.6, 12.6 | 6.8, 12.0 |
| p99 overall | 13.3 | 14.2 | 17.1 | 19.7 |
| From the kill to a new release at the sites | 11.2 | 10.1 | 7.9 | 18.7 |
| Releases in 185 s | 39,200 | 45,700 | 45,000 | 28,900 |
| Releases with a site of the slowest tenth | 28% | 13% | 14% | 36% |
| Stalls | 174 | 114 | 143 | 163 |

**Both goals of 6 s are missed.** The failover is shorter, but the p99 is as before and the median is 0.8 s higher. The virtual-time model's 6.7 s do not hold on these machines.
**The slowest tenth is in under half as many releases.** That was not traced, and runs of 185 s end before the evaluations that await every group.
Capacity on d378dfcb was 5,150 releases a second, while the host took 56% of one replica's time.

## Fault scenarios

| File | Run | Violations | Abandoned |
|---|---|---|---|
| `near_k_with_dropouts` | 240 sites, the first 80 s with slowed clocks, 091f6718 | 0 | 58, all for too few sites |
| `short_deadline_failover` | The same, 62 s | 0 | 0 |
| `disconnected_leader`, `rolling_restart_whole_groups` | 12 sites, whole and in real time, d1c4001f | 0 | 0 |
| `mixed_epochs`, `rolling_restart` | The same, but stopped after 400 s | Not checked | 0 |

Slowed clocks divide every serial computation by six, so they favor short deadlines. The other eleven files did not run on real processes: with slowed clocks, a minute of one takes six minutes of 5 cores.

## Next

1. At 1,000 sites: explain the slowest tenth's share in a whole run, shorten the wait from `Ready` to the plan, and send a term's first `Update` ahead of its first plan.
2. `GET /studies` computes all views on the leader's thread: 5% of it with 200 studies, in stalls of about 0.15 s.
3. Take the slowest site's confirmation off the critical path.
