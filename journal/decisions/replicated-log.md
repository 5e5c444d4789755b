# The replicated log: etcd for the tail, SQLite for the archive

## Problem

P1 to P3 must survive the crash of any replica, and a new leader should work about 1 s after the old one
fails. The load is about 10 appends a second of 20 to 150 KB, with bursts of 1 to 3 MB: 1.2 MB/s, or 4 GB an
hour. We write no consensus algorithm ourselves.

## Options

The figures in this table come from prototypes made before the design.

| Option | Finding | Verdict |
|---|---|---|
| PySyncObj | Does not fsync | Rejected |
| etcd through a client from PyPI | The clients lack TLS or failover | Rejected |
| etcd through `grpc.aio` with own stubs | Fenced append 8-13 ms; a write succeeds 0.7 s after the leader's death at a 500 ms election timeout | Chosen |
| The whole log in etcd | The quota is 2 GiB, half an hour of our load. With 300 KB records a member grew past 5 GB of memory; with 50 KB records and `--snapshot-count=500`, 0.7 GB | Rejected: etcd holds the tail only |

Decisions on top of that. Only those with figures below were built both ways.

- **Polling, not watches.** Watches stall silently. A follower reads the term, the head and the next entries in
  one serializable transaction every 50 ms. A stale read shows only committed data, and the same read is the
  failure detector. The leader does not read its own appends back.
- **No leases.** Safety comes from comparisons in each append, so a lease would add only a second clock.
- **Retry on a new Raft term, not on a timeout.** Raft drops a proposal that was forwarded to a dead leader
  without an answer. The client probes each member, and fails requests in flight when the term changes.
- **A thread for the store.** Heartbeats continue while the leader's loop is busy. The loop reports five times
  a second that it runs, so a hung one still loses its term, after 5 s.
- **Two heartbeat paths.** A heartbeat in etcd stops whenever etcd stalls, which says nothing about the leader.
  Followers therefore also ask the leader directly. With all members paused for 1.5 s, ten times: 2 needless
  elections with the etcd heartbeat alone, 0 with both.
- **The append does not wait for the archive.** That would add SQLite's 2.7 ms to every append.
- **`GOGC=30`.** etcd keeps 5,000 Raft entries in memory, and 3.4 has no flag for that. The plateau is 560 to
  570 MB, against 880 to 960 MB with Go's default. etcd used 11% of a core in both runs, though the first
  delivered about 30% fewer appends a second.

## Measurements

etcd 3.4.23, three replicas on one 32-core virtual machine with one disk. Other jobs shared it (load average
15 to over 100), so the tails are pessimistic. One run per row. Each run ends by checking every acknowledged
append against every archive. Commands are `uv run python -m benchmarks.store ...`.

| Command | 20-150 KB: p50, p99 | 1-3 MB: p50, max | Needless elections |
|---|---|---|---|
| `load --seconds 40 --replica-count 1` | 2.7 ms, 13 ms | 9 ms, 18 ms | |
| `load --seconds 900 --stall-seconds 0.3` | 7.4 ms, 48 ms | 37 ms, 520 ms | 0 |
| `load --seconds 600`, with `GOGC=100` | 11 ms, 53 ms | 65 ms, 374 ms | 0 |
| `load --seconds 60`, as the load average rose to 99 | 15 ms, 78 ms | 109 ms, 429 ms | 0 |
| `load --seconds 110 --stall-seconds 0.3`, all on 2 cores with 6 busy loops | 39 ms, 377 ms | 421 ms, 740 ms | 0 |

Failover, from the fault to the new leader's first acknowledged append (`failover --repeats 6 --stall-seconds 0.3`):

| Fault of the leader and its member | Seconds |
|---|---|
| SIGKILL | 0.77, 0.86, 0.86, 0.90, 0.92, 0.94 |
| SIGSTOP | 0.89, 0.90, 0.93, 0.93, 0.96, 1.12 |
| Isolation | 0.85, 0.89, 0.92, 0.92, 0.93, 1.16 |

The leader over the 900 s run (6,272 appends). No run lasted hours.

| Seconds | 90 | 270 | 451 | 631 | 901 |
|---|---|---|---|---|---|
| etcd memory, MB | 159 | 372 | 563 | 569 | 561 |
| etcd disk, MB | 203 | 204 | 204 | 205 | 206 |
| Replica memory, MB | 72 | 75 | 82 | 77 | 82 |

The archive is never trimmed: an audit needs the whole log. The store costs the leader about 13% of a core,
the benchmark's own payload generation included.

## Failures and gaps

- Shutdown skipped tasks for which `Task.cancelling()` was set, to avoid a second cancellation. An
  `asyncio.timeout` that has just expired sets it too, and then swallows it, so `close` waited for ever. One
  test run on the overloaded machine hung. We first suspected the etcd version; a forced stall of the store's
  loop then reproduced the surviving tasks. A flag replaced the check.
- conda-forge offered nothing newer than 3.4.16, on which the contract and recovery tests pass. For 3.5 and 3.6
  we only checked the command-line flags against etcd's source.
