# The reference campaign's CPU time

## Problem

The reference campaign took 4,300 to 4,580 CPU seconds, and its sites awaited a core for 22 to 33% of their time. The goal was 3,700.
The figure depends on the machine: the same commit, bdeb120b, took 3,920 s and 3,083 s in these two runs.

| CPU seconds | Sites | Search workers | Replicas | Simulated links | etcd | Harness |
|---|---|---|---|---|---|---|
| A shared machine | 2,658 | 612 | 347 | 143 | 109 | 51 |
| Idle cores | 2,157 | 538 | 240 | 94 | 55 | |

## Rooflines

- **A site** needs about 1 us per release for its masks, and takes 24. The interpreter has 40%, NumPy 26%, libc 11%, the kernel 10%, zlib 4% and cryptography 4%.
  The cost is per message, on cold caches. The simulator's trainer and trace are 18%, and the ledger's writes and syncs 13%. No line had over 3.1%.
- **The search** spends its time in BLAS, so only a cheaper model would help.
- **The leader** has 26% in steps, 12% in messages, and 30% in the store's thread. A quarter of a gateway process verifies signatures. Both profiles are flat.

## Changes

Sites replayed 40 s of a campaign's trace, as in [site-cost.md](site-cost.md). The three versions ran at the same time, with three processes each, on two cores.

| Version | us per release | Own gain |
|---|---|---|
| Before | 23.8, 23.9, 23.4 | |
| **Simulator:** the synthetic trainer keeps running trainings in plain arrays, and decodes once per space | 23.1, 23.4, 23.8 | 1%, within the noise |
| **Product:** a table finds many ids by direct addressing, and settings do not move with its rows. Empty sets are skipped, and batches are slices | 22.0, 21.1, 22.0 | 7% |

Two further savings of the product come from profiles, and were not timed in a campaign:

- Requests to the followers' search workers use zlib at level 1. gRPC's own deflate, at level 6, took a tenth of the leader's process, in the thread that also appends to the log.
  Level 1 compresses 117 MB/s instead of 48, and the requests are 11% larger.
- A study without a baseline no longer parses its space for each advice, which was 4% of the search.

## Not adopted

| Option | us per release | Without it |
|---|---|---|
| `SCHED_BATCH` | 24.5 | 24.8 |
| Huge pages, and higher thresholds of `malloc` | 25.0 | 24.8 |
| One site alone on its core | 26.4 | 24.8 |
| Debian's Python, built with profile-guided optimization | 21.2 | 20.7 |

A native module for the table was not built. By the profile, it would save at most 9% of a site, and every install from git would need a compiler.

**Wrong guess:** that the sites evict each other's caches. One alone is no faster.
