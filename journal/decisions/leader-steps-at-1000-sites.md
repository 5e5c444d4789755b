# The leader's steps at 1,000 sites

## Problem

At 1,000 real sites, a round took 3.3 s, although its four trips take 1.2 s. A failover took 10 s. Earlier entries found the leader's thread 50 to 70% busy, with a flat profile, and so not saturated.
But its work comes in long steps, and no message leaves or is read during one. These times are from wrappers around the leader's functions in `thousand_sites.toml`, with one machine per replica:

| Before the kill, over 60 s | Calls over 3 ms | p50, s | p99, s |
|---|---|---|---|
| Planning | 38 | 0.15 | 0.53 |
| Offers | 93 | 0.08 | 0.22 |
| Advancing the rounds | 122 | 0.02 | 0.18 |
| An append, without the wait for the event loop. A commit has 0.4 to 1.2 MB | 166 | 0.02 | 0.07 |
| Removing the masks | 27 | 0.12 | 0.53 |

After the kill, the term's first step took 0.23 s before `Lead` left. The step with every `Sync` took 0.92 s and held back the reveal requests, and the first plan, of 8,192 evaluations, took 0.69 s.

## Changes

The first four leave the log as it was, byte for byte, in a virtual-time run of 1,000 sites and 16 studies with a failover.

| Change | Cost before | Own gain |
|---|---|---|
| The closing rule remembers one group that an evaluation lacks, and checks only that until it is complete or lost. It reads statuses in the order of memory | 13 to 16% of the thread. It read all sites' statuses of every evaluation that 80% had reported | 0.19 s instead of 0.43 s in that run. Sorted, a read of 8,000 rows takes 10 ms instead of 60 ms |
| `Sync` sorts only the assignments that differ from their predecessor | 0.24 s per failover | 8 ms instead of 51 ms for 80,000 rows |
| A profile with the same record counts keeps its costs. Every profile with new exposure had been priced again for every study | 0.2 s in a term's first plan | Not timed by itself |
| Eight sites' repeated results share one `take` | 0.2 s per failover | Not timed by itself |
| The gateway compresses equal small arrays once per step | 0.26 s per failover | Not timed by itself |
| A worker's watchdog reads `/proc` only during a long call | 3% of the replicas' threads in the reference campaign | Not timed by itself. It detects a hang 0.5 s later |

## The closing rule on bitmaps

A plan's step still spent 0.4 s in the closing rule. It now packs each site's statuses into a bitmap over the evaluations, so that a group is an AND of a few rows.
With 80,000 open evaluations in [`benchmarks.leader_limits`](stated-limits.md), that step takes 0.17 to 0.19 s instead of 0.41 to 0.54 s, and the log is the same.
The profile of a real leader is flat after it, also in the 14 s around a failover, where restoring the `Sync` messages' results has 3% of the thread.

## Why the p99 stays above 6 s

On real processes, bdeb120b had a p99 of 13.4 s, and 0.5.0 one of 9.2 to 9.9 s. Nearly all of the tail lies between the cohort's last `Ready` and the plan.
It also shows in virtual time, where the leader takes no time. These runs have 1,000 sites and 4 studies with 250 open evaluations each, and one seed per figure:

| | p50, s | p99, s | Mean cohort |
|---|---|---|---|
| 0.5.0, groups of 4 | 4.3 | 9.6 | 800 |
| This release, `group_size = 4` | 4.4, 4.4, 4.4 | 9.7, 11.4, 10.3 | 809 |
| This release, with the [default](group-size.md) of 6 | 4.8, 5.0, 4.9 | 13.5, 18.5, 19.0 | 763 |

With 5% dropouts, about 735 sites are in whole groups of 6, and a first attempt aims at about 758. So an evaluation awaits every group that can still become whole.
The tail is probably the evaluations whose last group is then lost, since latency counts from the last member that remains. **No saving of CPU time can reach the goal.**
Closing earlier would lower the slow sites' share and spend exposure, and was not tried.

## Wrong guesses

- **Page faults.** The temporary arrays have 10 MB, but the kernel has 8% of the thread.
- **A layout by site throughout.** NumPy broadcasts a mask of sites over it nine times more slowly, which cancels the faster group operations.
- **A virtual-time run as the benchmark.** At full size, the modelled sites take over eight minutes for 150 s.
