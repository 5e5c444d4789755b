# Ended studies leave memory

## Problem

A replica kept every trial, evaluation and entry hash, and each snapshot rewrote them all: 600 bytes per trial at 240 sites.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Replay the log for an export | No files, but the cost grows with the whole log, since rounds mix studies |
| Memory-mapped columns | No change for readers, but no checksum at a read, and SIGBUS at a disk error |
| **Two checksummed files per ended study** | Written once, with the next snapshot. Exports, warm starts and absent sites' charges read them; an extension moves them back to memory. |

Entry hashes other than the last 16,384 come from the log file. Each record also converted a list with one
element per study to an array; that is an array now. Neither change was measured alone.

## Result

`python -m benchmarks.state_growth`: 200 studies of 5,000 trials at 240 sites, ten at a time. Three alternating
runs each, on shared cores. Times are CPU time of the applying thread, per fifth of the run.

| | Resident MB at 200,000 trials | At 1,000,000 | Snapshot MB at 1,000,000 | Mean us per record | Longest record, ms |
|---|---|---|---|---|---|
| In memory | 214, 213, 213 | 691, 684, 689 | 505 | 437 to 722 | 162 |
| Archived | 144, 143, 144 | 164, 146, 136 | 42 | 520 to 745 | 45 |

The mean time per record shows no trend in either version: the guess that it grew was wrong.

## What remains

A study's definition, search space and recommendations stay in memory. In one run at the limit of 10,000 studies
(`--study-count 10000 --trial-count 100`), memory rose from 139 to 275 MB between 2,000 and 10,000 studies, or 17 kB
each. The mean stayed at 490 to 643 us per record, but the longest rose from 60 to 431 ms. At 1,000 studies, a full
garbage collection takes 30 ms, and encoding the snapshot's header 8 ms.

## A million trials with real processes

`scenarios/benchmarks/million_trials.toml` has one replica, three sites and 200 studies of 5,000 trials. One run each, on shared cores, with a timer around the leader's steps. The studies arrived at different
intervals: 12 s in the first row, 1.4 s with the random sampler, and 3.8 s in the last row.

With so few sites the log grew slowly, and over 100,000 ended trials stayed in memory between snapshots. A snapshot is now also due when it would free 10,000 releases and half of the history.

| Snapshots | Sampler | Replica MB at 200,000 trials | At 1,000,000 | Of which `malloc` has in use, MiB | Search workers, MB | Mean step, ms |
|---|---|---|---|---|---|---|
| By the log's size | Gaussian process | 177 | 229 | | 150 to 240 | 1.5 to 2.0 |
| | Random | 225 | 285 | 66 to 138 | 100 to 104 | 1.9 to 2.5 |
| Also by ended studies | Random | 189 | 211 | 62 to 70 | 100 to 104 | 1.8 to 2.5 |
| | Gaussian process | 188 | 217 | 64 to 69 | 155 to 245 | 1.8 to 2.7 |

The last three columns show no trend. **The replica's resident size still grows**, by 140 to 190 kB per study. The likely cause is fragmentation: in a shorter run, `tracemalloc` found no
allocation that grows as fast. The process of the three sites grew from 92 to 106 MB over the last 450,000 trials of the first run.
