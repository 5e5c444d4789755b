# What a release costs a site

## Problem

The 240 site processes of the campaign with faults used 2,950 CPU seconds, or 15 cores at 1,600 releases a second.
A release cost a site's downlink 57 bytes, and 5,000 a second on 2 Mbit/s allow about 42. The goal was half the CPU time.

## Method

`python benchmarks/site_replay.py SCENARIO OUTPUT_DIRECTORY --seed N` replays one site's trace in real time. The trace
here has 103,899 releases in 54 s, with 47 rounds, 138 updates and 163 barriers. Versions ran at the same time on a shared
32-core AMD EPYC. One version varies by 8% between runs, and the difference of two by about 2%.

## CPU: 15% less, not 50%

Before: 23.0, 21.3, 22.8 us per release. After: 19.1, 18.2, 19.6.

The profile is flat. In `perf`, the interpreter has 43% of a real site process, NumPy 21%, the kernel 13%, libc 9%, and all
cryptography 6%. No function of the project has over 5% by itself. Most of the cost is per message: a trace with 2.3 rounds
and 6.4 updates a second cost 59 ms a second at 750 releases a second, and the one above costs 43 ms at 1,900.

| Change | us per release, one run | Own gain |
|---|---|---|
| Baseline | 22.6 | |
| Received and empty arrays are not encoded again, for the ledger or the trace | 21.8 | 0.8 |
| Tombstones, removed later (see below) | 21.7 | 0.1 |
| The empty parts of an `Update` are skipped | 21.0 | 0.7 |
| One timer for results | 20.9 | 0.1 |
| Arrays are compressed from 256 bytes, not 1,024 | 21.3 | -0.4 |
| The ledger compresses none of the site's own arrays, which makes its file larger | 19.6 | 1.7 |
| The synthetic trainer computes all training times together | 19.3 | 0.3 |
| The same version on 150 s of the trace | 21.3 | |
| Received arrays are remembered up to 1 MiB, not 128 KiB | 20.7 | 0.6 |
| Split members and effective sizes are checked only in the cohorts that need it | 20.0 | 0.7 |
| One look-up per assignment, and one gather for the batches of all studies | 19.9 | 0.1 |

Gains below 0.4 are within the noise. Comparing dataset names per study was not timed by itself.

Not adopted:

- **Tombstones in the site's table** (commit b78586e), so that an `Update` does not move all rows. This was expected to be
  the largest gain. It saved 0.1 us in the first 54 s and 0.7 us over 150 s, and every P3 check had to know of closed rows.
- **Scanning the queue only after an update or a result:** 0.5 us, with one more flag that every event must maintain.
- **Huge pages for the heap:** 33.1 against 33.9 us on another trace.

## Budget checks

With 80,000 open evaluations, a site spent 4.6% of its time on summing the refundable charges, and 1.5% on finding uncharged trainings. Both now make fewer passes over the table, and study indices are counted instead of sorted.
On 40 s of the reference campaign's trace, side by side, a release took 26.0 and 26.0 us instead of 27.2 and 27.7. The three changes were not timed separately.

The rest is still flat: masks 7%, the table's compaction 5%, the noise 3%, pair keys 3%, and the trace and the synthetic trainer about 15%.

## From a training's end to `Ready`

The synthetic back end also reported whenever trainings started. The agent held such a report until its own interval
had passed, so the two timers were out of phase and their delays added up. The back end now reports one interval after
its last report. Real trainers never had the first timer.

| 240 sites | Mean, s | p99, s | `Ready` messages |
|---|---|---|---|
| Before | 0.200, 0.207, 0.205 | 0.41 | 197 |
| After | 0.130, 0.130, 0.129 | 0.24 | 203 |

## Bytes

| Per release, in the traces of two campaigns | Before | After |
|---|---|---|
| Settings | 22.5 | 13.9 |
| Cohorts | 5.3 | 5.3 |
| `Shares` ([derived shares](derived-shares.md)) | 6.6, at 2,000 releases a round | 3.2, at 1,340 |
| All messages down | 38.9 | 27.7 |
| All messages up | 24.5 | 26.7, in those smaller rounds |

**Settings** were float32, and most of their bits were far below what a noised total resolves. A sampled float now keeps
the mantissa bits for 2^10 values in its range, and for 2^48 combinations of the unconditional floats. So a space with one or
two floats is unchanged, and a large study does not run out of configurations. The rounding is relative, so values near zero
stay finer. Values that a user gives are never rounded. The effect on regret was not measured by itself; one test of the
niches failed on 98 of 200 seeds before, and on 103 after.

Compressing arrays from 256 bytes cut the other fields of small updates from 8.7 to 5.5 bytes. From 128 it was 4.9.

Not adopted: storing settings by column (1.8 bytes less, but studies differ in width), sorting `closed_ids` (0.3), and omitting an
assignment's ids when they equal `opened_ids` (0.3). `Ready` costs 0.6 bytes. A `Sync` after a failover at peak load has 29 kB,
which is 0.12 s of the link.

| Releases a second at 2 Mbit/s and 2 rounds a second (`python -m benchmarks.aggregation links`) | Before: down (up) | After |
|---|---|---|
| 240 sites | 5,947 (20,115) | 9,951 (21,881) |
| 1,000 sites | 2,346 (0) | 4,335 (4,979) |
| 1,000 sites, 1 round a second | 3,180 (12,734) | 4,734 (16,440) |
