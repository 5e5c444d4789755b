# The first seconds of a term, and the leader's cost per round

## Failover

The floor at 600 ms round trips is 2.3 s: 0.8 s to detect and elect, two round trips to finish a committed round, and half
of one for the result. The goal is 3 s; `cf0e848` took 2.8 to 3.5 s.

Arrival at the median site, in seconds after the leader was killed (`scenarios/faults/leader_faults.toml`, 240 sites,
16,000 open, before the new scheduler; one run):

| `Lead`, `Commit` | `Sync` | `LatePlan` | `RevealRequest` | Release | First new `Plan` | Its release |
|---|---|---|---|---|---|---|
| 1.08 | 1.94 | 2.03 | 2.26 | 3.11 | 5.48 | 9.25 |

The confirmations were back after 1.4 s, and the reveal requests left at 1.95 s: the leader was building 240 `Sync` messages.

| Change | Its own gain |
|---|---|
| `Sync` waits until the reveal requests have left, at most 0.4 s | From `Confirm` to `RevealRequest` at 240 sites: 1.14, 1.15 and 1.39 s before; 0.90, 0.85 and 0.92 s after, on a busier machine |
| The round trip starts from the handshakes, not from 0 | No needless `LatePlan` to every site in two of three failovers |
| Arrays that a step's messages share are compressed once | With assignments, a `Sync` takes 2.5 to 3 ms to encode, so up to 0.7 s for 240; not measured end to end |
| Followers start their workers once evaluations are open | First decision at 60 sites: 3.18, 3.44 and 2.94 s before; 3.30, 2.55 and 2.34 s after. One run each. A follower now has the memory of idle workers, up to 100 MiB each |

Each triple is a kill, a pause and an isolation. The load average was 50 to 350 on 32 cores, so these figures show only directions.

All changes together, with the new scheduler and search, on an idle machine with 32 cores: `consortium_leader_kill` cut off at 130 s, with the
kill at 100 s and about 15,000 open, seeds 701 to 703, alternating.

| After the kill | `cf0e848` | `ea021f5` |
|---|---|---|
| The first decision, s | 3.13, 3.06, 3.34 | 2.77, 2.57, 2.74 |
| The first decision about a later release, s | The same | 3.45, 3.49, 3.67 |
| Decisions per second in the next 10 s | 1,073, 1,501, 1,395 | 960, 258, 134 |

So the goal is met as worded, because a new leader can decide trials that already wait. Throughput recovered more slowly than before; see the last section.

A second gap remains. New plans need a handshake, an escrow and a whole round, which is 4.1 s at the floor and 6.4 to 8.7 s in the
runs at 60 sites. Not built: treating a refused connection as a dead leader, which gains 0.4 s only if etcd's own leader is elsewhere.

## The gateway's channel

At 1,000 sites a round moves about 250 MB through the leader. `benchmarks.gateway` sends 48 MB and receives 64 MB. CPU time of the
leader's process, in ms, in alternating runs:

| Channel | Runs | `asyncio` streams in between |
|---|---|---|
| One `sock_recv_into` buffer per batch, frames as views | 75, 71, 57 | 166, 158, 112 |
| One reused buffer, many batches per read (chosen) | 61, 63, 71 | 134, 129, 154 |

Both also have a 4 MiB socket buffer and a reused encoding buffer, whose gains were not separated. The first form needs two
reads per batch, and real traffic has many batches of one small message. The workers' time fell from 415 to 290 ms.

The rest of a round costs the leader 350 ms at 1,000 sites (`benchmarks.aggregation steps --site-count 1000`): 155 ms to receive the
submissions and verify their signatures, 90 ms for escrows and routing, and 90 ms for sealed shares. Workers remove the masks. With
the channel that is about 0.5 s per round, so rounds alone no longer fill the event loop at one plan every 3.2 s. The link is
unchanged, at about 0.3 Gbit/s each way. No campaign of 1,000 sites was run with these changes.

## Why the rate recovered slowly

Timers in the new leader showed two causes. Its window assumed that nothing could be released, so the open evaluations fell from
15,000 to 7,000 and took 20 s to return. And it took the time of the repeated reports for the duration of the inherited
trainings, so it waited half as long again for stragglers: its first plan had 17 of about 12,000 finished evaluations.
journal/decisions/scheduler.md has both fixes. One run each on an idle machine, seed 701, with the kill at 50 s, in seconds after the kill:

| | `Sync` | First new plan | Decision on a new release | Releases/s in 10 s |
|---|---|---|---|---|
| Before | 1.9 | 4.8 | 3.31 | 622 |
| With both fixes, 10 proposal workers, and a plan every 0.72 s | 1.7 | 3.7 | 2.84 | 1,314 |

A `Sync` still has about 47 kB, which is 0.2 s of a link. Omitting the assignments that a site already has was not built.
