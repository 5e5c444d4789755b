# Computation and bytes between a request and its answer

## Problem

In the campaign with faults, a round took about 2 s from plan to release, where two round trips need 1.2 s. The first
new plan of a term came 2.1 s after the term's start. The question was how much of that is the sites' and the leader's work.

## Where the time goes

The sites' traces joined with the log, for 69 rounds of 1,478 evaluations: a1bd5da, 240 site processes, 32 idle cores.

| Seconds | Median site | Last site |
|---|---|---|
| Plan logged, until a site reads it (0.3 one way; 0.375 on the slow links) | 0.42 | 0.54 |
| Until it emits `Submit` | 0.49 | 0.58 |
| Commit logged, until a site reads it | 0.38 | 0.49 |

The commit follows the plan by 1.10 s, and the release follows the commit by 0.87 s. The slow links' round trip makes the
minimum 1.35 s, and the bytes of `Plan`, `Submit` and `SealedShares` add about 0.19 s. That leaves about 0.4 s for two steps and
appends of the leader, its batching, and the sites.

Timers in all sites, on 20 cores, after the changes below:

| ms per call | CPU | Wall, mean | Wall, p99 |
|---|---|---|---|
| `Plan` | 4.1 | 68 | 257 |
| `Commit` | 1.0 | 8 | 94 |
| `Open` | 1.0 | 5 | 75 |
| `Update` | 1.3 | 8 | 93 |
| `Sync` | 5.0 | 49 | 161 |
| Ledger transaction | 0.5 | 8 | 83 |
| Storing the `Sync` in the trace | 0.4 | 133 | 396 |

So the delay is the queue for a core, because all sites wake together. A hospital with its own machine has the CPU column.

## The largest item was the simulator's

Each site's `Sync` is distinct, so every site created and renamed a file in one shared trace directory, inside its event loop.
A CPU profile cannot show that wait. It was found because the sites of one run needed 2.5 s from `Sync` to their next
message. That run had no timers, so its cause is inferred.

The remedy appends to one file per site, and deduplicates through a shared table of digests. One run, with one failover in each form:

| | A file per message | Appended |
|---|---|---|
| Storing the `Sync`: mean, maximum | 133, 437 ms | 2, 110 ms |
| Last `Acknowledge`, after `Lead` | 1.58 s | 1.40 s |
| First plan, after `Lead` | 2.05 s | 1.85 s |
| A round without faults, in alternating periods of 4 s | 2.39 s | 2.38 s |

## Changes to the product

Site figures are from `benchmarks/site_replay.py` on 59 s of one trace, with timers around each message. The versions ran at the same
time on shared cores, three times.

| Change | Measure | Before | After |
|---|---|---|---|
| `Sync` omits the trial numbers that the site has | kB at two failovers | 35.0, 45.4 | 25.7, 32.6 |
| The same, and no `np.isin` over all open ids | Site, ms | 11, 18, 10 | 8, 7, 6 |
| The same, shared hash prefixes, and charges only from planned rows | Leader, ms to build and encode 240 | 66, 82, 80 | 75, 50, 56 |
| The exposure statement looks up only the site's rows | The same | 75, 50, 56 | 39, 40, 22 |
| Assignments in the order of ids, unless a site has a queue | kB at 1,000 sites with 87,000 trials | 70.8 | 39.3 |
| The same | Leader, ms in each step that has a `Hello` | 27, 25, 25 | 3, 3, 2 |
| Sites indexed by name | Leader, ms to build 1,000 | 106, 94, 138 | 131, 103, 70 |
| No effective size where the whole groups suffice | Site, ms per `Plan` | 5.7, 6.2, 6.6 | 4.9, 5.1, 5.4 |
| One thread switch for the ledger and the secrets | Site, us per release | 20.0, 19.6, 20.9 | 20.0, 19.4, 21.0 |
| Fewer look-ups per `Update` | The same | 20.0, 19.4, 21.0 | 19.3, 19.2, 20.7 |
| All of these | The same | 19.3, 20.4, 22.4 | 18.5, 19.7, 20.4 |
| Complete groups by a gather, not a matrix product | ms per plan of 4,000 at 1,000 sites | 40, 37 | 5, 8 |

The single thread switch saves no CPU time, and its effect on latency was not measured. Neither was that of sending `Submit` and
`Escrow` last in a batch: in one trace, 65 kB of them preceded the first `SealedShares` of a term, which is 0.26 s of the link.

No change in a round's duration could be shown. On 20 cores it was 2.72 s before, and 2.37 and 2.46 s after, but the first run
also had `perf` attached, and the machine's other load varied.

At 1,000 sites, in one run on separate machines, every sampled site had its `Sync` 4.4 s after the leader's death, and the first release
came at 15.1 s. Most of that gap is therefore in the leader's steps. The first plan had 131 kB, which is 0.5 s of a link.

## Wrong guesses, and what was not adopted

- **`Sync` was believed to cost the leader 2 ms per site.** It cost 0.2 to 0.6 ms.
- **A `Sync` that is only the difference to the site's position.** The leader would have to keep recent events, and the checkers
  read a `Sync` as a snapshot. It was not built. A `Sync` still has 0.5 to 1.4 bytes per unfinished trial.
- **Decompressing split members through their set bits:** 0.3 against 1.0 ms for a sparse plan, but 1.5 against 0.5 ms for a dense one.
  Assignment through a boolean mask was slower for both.
- **Faster masks.** One mask of 1,500 values takes 1.9 us, of which 1.1 us initialize the cipher. At 1,000 sites with 50
  dropouts, removing the masks takes 0.39 s of CPU time, because the dropouts' groups are no survivors either. It grows with the
  square of the roster, and only a change of the protocol would cut it.
