# Keeping the leader's thread free

Campaign figures are from virtual machines with 8 cores per replica, whose speeds differ by up to a factor of two. Each is one run.
"Capacity" is `scenarios/benchmarks/capacity.toml` with 800 concurrent trials per study.

## Detecting a failed leader

A closing window has to cover a failover, and most of that is round trips to the sites. Seconds from the fault to the next leader's first append,
ten faults each (`tests.store.soak failover`), on a machine with a load average of 50 to 200:

| | Kill | Pause | Isolation | Needless elections |
|---|---|---|---|---|
| Timeout 0.9 s, etcd's 500 ms | 0.80 to 1.00 | 0.79 to 1.05 | 0.77 to 1.97 | 0 |
| Timeout 0.6 s, etcd's 400 ms | 0.64 to 0.71 | 0.62 to 0.68 | 0.65 to 1.28 | 0 |
| The same, with etcd's leader always on the failed replica | 0.64 to 0.73 | 0.63 to 0.69 | 0.64 to 1.48 | 0 |

Two isolations in ten take over 1.2 s in each row; I did not find why. A slow disk causes no election, because the status needs no disk. I did not go lower: an etcd election must fit a sync.

Polling faster for this made three stores and their etcd members use about 48% of one core. They now poll quickly only while a heartbeat is late or a request
is slow. That takes about 22%, and the three faults take 0.62 to 0.69, 0.64 to 0.69 and 0.63 to 1.18 s.

## A leader without sites

Each site's own timeout needs 3.75 s. Total silence is conclusive sooner: after 0.5 s a gateway pings all sites, and 1 s later it counts none as responsive. Bytes of an incomplete
frame end the silence, and sites ping the leader during a download, so a slow link does not look cut. Followers tell the leader when they hear no site either.

| `short_deadline_cuts.toml` | The leader resigns after | Unexcused abandonments | Resignations in the outage of all sites |
|---|---|---|---|
| Before | 4.3 s | 445 | 0 |
| After | 2.3 s | 0 | 0 |

## Appends and the backlog

The step loop waited for each append. Now steps continue, and share the next append. The leader's state is then nearly always ahead of the log, so a reader
cannot wait for a committed state: it reads first, and waits for the commit before it answers. Messages are encoded in their step, since later steps
change the arrays that they refer to. With all disks stalled for 300 of every 400 ms, the rate stayed at 1,250 to 1,530 a second (1,370 before the
stalls). The old loop was not measured under that fault.

A message now has the time at which a gateway worker received it, and a barrier through each worker precedes every step. Reading the channel until it is empty
would not do: a worker holds what does not fit into the socket's buffer.

## Searches on followers

| Capacity, with the previous scheduler | Releases a second, 50 to 70 s | The leader's machine |
|---|---|---|
| Searches on the leader | 1,090 | 76% |
| On the followers | 3,130 | 51% |

The first run's leader was the slowest machine, so the ratio overstates the gain.

- Followers have the log, and could build a request's rows themselves. But they lag by a poll, and their state would not match the steps that the leader has queued.
- A fixed hash of study to replica would make half of the searches cold at a handover. A new leader asks who has each search instead.
- Sending fitted models between replicas would need pickles. The leader sends a copy of a request instead, and switches 2 s later.
- A lost follower's searches go to the leader's idle workers, not to the other follower. When one was paused, the longest time in which a study opened nothing was 1.4 s, against 1.0 s before.

Refits run only while no request waits for that worker. A worker's memory does not grow with ended studies: it was 388, 349, 386, 396, 313, 382 and 384 MiB
after each of seven successive sets of three studies with 5,000 trials.

## The gateway

Samples of 2,000 in 20 s of capacity, on the leader's main thread, at about 2,000 releases a second:

| | Decoding | Signatures | The event loop itself | Thread busy |
|---|---|---|---|---|
| Before | 112 | 91 | 312 | 57% |
| The workers decode, and verify submissions | 38, with the channel | under 22 | 354 | 42% |

The event loop's own share came from waking for every few messages. A worker now sends at most one batch per 0.1 ms and site (8 to 50 ms), unless a barrier asks for it,
and steps are as far apart. That change was not measured alone: with it, a faster search and twice the machines for the sites, the thread was 59% busy at 5,040 releases a second.

## Listing 200 studies

When a host with 125 of 1,000 sites was lost, most groups were split, and listings timed out: each study's notice estimated a release. On that roster the 200 estimates took 1.24 s.
Sharing the groups and balances makes that 0.23 s. `Serving` now also shares equal estimates: the first takes 7 ms, and each further one 0.05 ms. The replica keeps one `Serving` until its log grows,
and no longer has a cache of its own.
