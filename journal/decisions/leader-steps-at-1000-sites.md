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

## Wrong guesses

- **Page faults.** The temporary arrays have 10 MB, but the kernel has 8% of the thread.
- **A layout by site throughout.** NumPy broadcasts a mask of sites over it nine times more slowly, which cancels the faster group operations.
- **A virtual-time run as the benchmark.** At full size, the modelled sites take over eight minutes for 150 s.
