# The cost of aggregation: CPU against Flower, and the link roofline

## Problem

Two targets: a released total should cost at least 100 times less CPU than in Flower's batched
SecAgg+, and the links, not the software, should limit a campaign. Prototype figures suggested a
ratio of about 67. The first measurement of the production code gave 62. A first pass reached 83. After the
[second pass](#second-pass) it is 101 (93 to 104), at the goal with no margin.

All figures are from one shared 32-thread AMD EPYC at a load average of 20 to 70, with Python 3.11
and `OMP_NUM_THREADS=1`. The CPU time of the same code varied by a factor of 1.6 with that load.

## Against Flower

`uv run --project benchmarks/aggregation --group flower python -m benchmarks.aggregation compare`

Both run in one process, alternately, with 240 sites, 1,000 values and 12 sites that drop out after
sharing their secrets. Both use `cryptography` 50. blindtune's totals must be exact, and Flower's
means within one quantization step. A blindtune figure is the mean of five rounds.

| CPU per total, all sites and the server | Run 1 | Run 2 | Run 3 | Ratio of the medians |
|---|---|---|---|---|
| Before the changes below: blindtune / Flower, ms | 1.86 / 116 | 1.89 / 77 | 1.23 / 114 | |
| Ratio | 63 | 41 | 93 | 62 |
| After: blindtune / Flower, ms | 1.43 / 124 | 1.48 / 124 | 1.51 / 120 | |
| Ratio | 87 | 83 | 80 | **83** |

The ratios 41 and 93 come from the machine's load changing between the two halves of a run.

| | blindtune | Flower 1.42 |
|---|---|---|
| Code | `SiteRound` and the coordinator's round classes | `SecAggPlusWorkflow` and `secaggplus_mod` |
| Graph, threshold | Complete, K = 160 | Degree 36, 19 of 37 shares |
| Cohorts | One per value. About 200 survivors, as a dropout takes its group of 3 | One for all values, 228 survivors |
| Also counted | Discrete Gaussian, plan digest, signatures, confirmations, message encoding | No noise, no serialization |
| Key agreement | 7.5 to 11 s per session table, spread over 296,000 totals (0.03 ms each) | In every round, by design |
| Not counted | Ledger, log, TLS, sockets | gRPC, SuperLink, process start |

What limits this comparison:

- With a new session table for every round, the ratio would be about 11. The benchmark's rounds use
  random pair keys; the real key agreement is timed on 8 sites and scaled to 240.
- About 100 of Flower's 120 s are pure-Python Shamir sharing (53 s to split and 48 s to combine,
  scaled from 10 calls), partly because it shares a 306-byte serialized key. The ratio therefore
  compares implementations more than protocols.
- Flower's group is in a separate project. As a group of the root project it downgraded
  `cryptography` and `typer` for installations without the `dev` group, even when declared as a conflict.

## Changes

`uv run python -m benchmarks.aggregation steps [--site-count 1000]`

Alternating the versions gave noise larger than the gains: one version took 3.3 and 5.7 ms. So all
versions ran at the same time, pinned to one core, three times. That inflates the absolute figures.
Each row adds one change to the row above. Milliseconds per round at 240 sites:

| Change | Site | Own gain | Coordinator's unmasking |
|---|---|---|---|
| Baseline | 8.01, 7.32, 8.06 | | 52, 51, 54 |
| Masks written into a buffer and summed 16 at a time | 7.89, 7.12, 7.85 | 0.2 | 45, 48, 44 |
| Plan digest as the GCM nonce, instead of a BLAKE2b call per mask | 7.56, 6.99, 7.50 | 0.3 | 33, 36, 36 |
| Two key derivations per peer instead of five | 6.38, 6.15, 6.28 | 1.1 | 34, 28, 36 |
| Fields split by NumPy; the mask of held shares kept | 5.97, 5.99, 6.23 | 0.2 | 33, 29, 36 |

- **The nonce.** A seed keys only its masks, and is used under at most two digests, one for each site
  of the pair. GCM hashes a 256-bit nonce with a key derived from the seed, so whoever chooses the
  digests cannot make the counters collide without already knowing the seed.
- **Key derivation.** One keyed BLAKE2b call over (round id, table, sender, receiver) yields 48 bytes:
  the share key, the confirmation key and the pair seed. The purpose selects the slice. The cost is
  memory: a site keeps two such strings per peer for each round in flight.

At 1,000 sites with 50 dropouts (about 812 survivors), by the same method, median (worst) of three:

| ms per round | Before | After |
|---|---|---|
| Site | 24.6 (24.7) | 17.1 (19.3) |
| Coordinator | 1,269 (1,338) | 759 (1,012) |
| Of that, unmasking | 840 (1,071) | 514 (528) |

Two more changes affect paths that this benchmark does not load. Separate timings, in ms:

| Change | Before | After |
|---|---|---|
| `select_participants` updates its counts; 25 of 1,000 sites lack shares | 29.5, 23.1, 23.3 | 1.4 (one run) |
| `TrialTable` compacts in place and appends into spare capacity; 1,000 of 80,000 rows close, leader of 1,000 sites | 37.5, 27.7, 30.3 | 16.7, 15.6, 15.1 |
| The same with 16,000 rows: leader of 240 sites | 2.1, 0.9, 1.4 | 1.0, 1.0, 1.0 |
| The same with 16,000 rows: site | 0.6, 0.3, 0.4 | 0.5, 0.5, 0.5 (no gain) |

Selecting the dropouts' seeds with NumPy was not timed by itself. At 240 sites its gain is within the noise.

## What failed or was not adopted

- **Routing shares in batches of 64 receivers**, to avoid the 48 MB transposed copy: 99 to 110 ms
  against 66 to 88 ms. Reverted. In isolation the best variant took 47 ms against 55 ms, and merely
  copying the bytes once takes 28 ms.
- **Joining ciphertexts** instead of `encrypt_into`: 4.4 us per 8 KB mask against 4.1 (5.1 before).
- **Copying a keyed BLAKE2b state** (0.53 us against 1.16) or **one SHAKE-256 call per pair** (1.15 us
  against 2.3) would each save about 0.3 ms of 5.5, too little to reach the target. The first needs a
  hash state per peer, and the second replaces a standard keyed mode.

## What remained after the first pass

A site's round is now about 7 library calls per peer at 1 to 3 us each, mostly call overhead: masks
0.6 ms, derivations 0.6, share encryption and decryption 0.7, MACs 0.45. The noise takes 0.46 and the
plan digest 0.25. A ratio of 100 needs 0.9 ms less: native batch calls, or a sparse graph.

At 1,000 sites, unmasking is one call of 0.4 to 0.5 s in the leader's event loop. Whole groups turn
50 dropouts into about 188 non-survivors, so it expands 153,000 masks, not the 47,500 of single
sites. It needs only the plan, the commit and the shares, so it could run in a worker process.

## Second pass

### The comparison was unstable

Five rounds of blindtune took 5 s and one of Flower 100 s, so the two saw different machine speeds: one
version gave 69, 96 and 96. Running both as processes on one core penalized blindtune with cache misses
(78), and suspending Flower's process with signals lost that process. Now Flower calls back between its
steps, and a round of blindtune runs every 3 s, about 35 times in all. By that method the code before this
pass, already with sealed shares, has a ratio of 68, not 83. Flower took 79 to 111 s, against 120 s earlier.

| Code | blindtune / Flower, ms per total | Ratios |
|---|---|---|
| Before | 1.43 / 97, 1.42 / 96, 1.32 / 92 | 68, 67, 69 |
| The first three changes below | 1.25 / 103, 0.93 / 79, 1.24 / 104 | 83, 84, 84 |
| All but the last | 0.93 / 94, 1.00 / 103, 0.96 / 98 | 102, 104, 102 |
| All | 1.12 / 111, 1.08 / 109, 0.98 / 91 | 99, 100, 93 |

The last change cannot explain the last row, so the last two rows are reported together: median 101.

### At the sites

Each version ran together with the previous one on one core, three times. Milliseconds per site and round:

| Change | Before | After | Own gain |
|---|---|---|---|
| Keys and shares in arrays, not in dictionaries | 4.62, 5.08, 5.44 | 4.41, 5.01, 5.10 | 0.2 |
| One hash per pair for both directions; MAC keys only on demand | 4.41, 5.01, 5.10 | 4.15, 4.46, 4.85 | 0.3 |
| A copy of a keyed BLAKE2b state, not a new one | 4.15, 4.46, 4.85 | 3.55, 4.15, 4.23 | 0.5 |
| One AES-GCM object per pair of sessions for the shares | 4.19, 4.48, 4.58 | 3.68, 4.05, 4.06 | 0.5 |
| The sampler tracks pending elements in a mask | 3.05, 3.56, 3.80 | 2.93, 3.55, 3.79 | 0.05 when timed alone |
| The terms digest without `np.unique` and one copy (submit step only) | 2.09, 3.16, 3.21 | 2.01, 3.08, 3.07 | 0.1 |

**The share cipher** now has one key per pair of sessions, and its nonce is (round id, table digest,
direction). Earlier that tuple selected a key, and the nonce was fixed. The condition is the same: a
session escrows once per round id and table. If a bug broke it, the pair's shares could be forged for the
rest of the session, not only in that round. A peer's hash state and cipher take 1.8 KB.

No gain: summing 8 or 32 masks at a time, aligned mask buffers, `map` over the hash methods, padding the
hash state past a block, BLAKE2s, and a 12-byte nonce. What is left of all CPU: masks 25%, derivations 13%,
share encryption 13%, noise 13%, digests 6%, signatures 4%. All but the noise are single library calls.

### At the leader of 1,000 sites

| Change, ms per round | Before | After |
|---|---|---|
| Masks removed in worker processes: longest stall of the event loop | 608, 563, 561 | 6, 6, 7 |
| The same: time until the totals, with 3 workers on 3 cores | 608, 563, 561 | 223, 216, 231 |
| Shares compacted in place and sent as views: routing and encoding | 54 to 57 | 19 to 23 |
| Shares converted to floats in batches: recovering the seeds | 58 (worst 91) | 16 to 29 |

The core stays free of I/O: a `MaskRemoval` above about 40 ms is an effect, like a proposal request. Totals
that return after their round was abandoned are dropped. `steps` overstates the routing (46 ms), because it
keeps all encoded frames. Tiling the share matrix gained nothing, and keeping the escrows as received took
twice as long. The event loop still decrypts the sealed shares and recovers the seeds in one step of 40 to
50 ms, and verifies 125 ms of signatures as they arrive.

Not built: participants that answer but do not survive could send their own mask sums, which would leave
41,000 of the 150,000 masks. No commitment would cover those sums.

## Link roofline

`uv run python -m benchmarks.aggregation links`

Bytes per round + bytes per decision on one site's link, fitted to encoded rounds of 1,000 and 3,000
evaluations with 5% dropouts. `Ready` and `Update` are built for a steady state: 16,000 open
evaluations, ten `Ready` messages a round, and 0.675 new trials of 12 uniform float32 settings per
decision. Transport adds WebSocket, TLS and TCP/IP headers, but no acknowledgements or retransmissions.
Aborted rounds, extra rounds for marginal cohorts, session tables and ungrouped plans are not included.

| Message | 240 sites | 1,000 sites |
|---|---|---|
| Up: `Escrow` | 15,433 | 64,073 |
| Up: `Acknowledge`, `Confirm`, `Reveal` | 7,775 | 32,190 |
| Up: `Submit` | 87 + 8.0 | 87 + 8.0 |
| Up: `Ready` | 175 + 2.0 | 175 + 2.0 |
| **Up, with transport** | **25,481 + 10.3** | **101,306 + 10.3** |
| Down: `Shares` | 11,572 | 48,147 |
| Down: `Open`, `Commit`, `RevealRequest` | 3,840 | 15,677 |
| Down: `Plan` | 490 + 8.4 | 583 + 32.4 |
| Down: `Update` | 2,154 + 26.9 | 2,199 + 26.9 |
| **Down, with transport** | **19,175 + 36.6** | **69,455 + 61.5** |

| Decisions/s at 2 Mbit/s each way | 240 sites: down (up) | 1,000 sites: down (up) |
|---|---|---|
| 1 round a second | **6,299** (21,794) | **2,934** (14,434) |
| 2 rounds a second | **5,776** (19,320) | **1,805** (4,600) |

The downlink is the limit, and at 240 sites most of it is the settings of new trials. The prototype's
estimates were 3,200 and 950. At 2,000 decisions and 2 rounds a second, a decision costs a site of
240 about 56 bytes down and 36 up. At 1,000 sites, 2 rounds a second fill 81% of the uplink by themselves.
