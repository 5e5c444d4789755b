# Complete graph or sparse graph

## Problem

At 1,000 sites the leader's event loop is near saturation. On the complete graph it routes n^2
shares (48 MB a round), and expands one pair mask for each survivor and non-survivor. A sparse graph
(Bell et al., 2020) cuts both. `experiments/sparse_graph/` in commit `d9f282d` is that design, built on the production
`crypto/` modules and round classes as of commit b27c548.

**Decision: the complete graph stays the default.** The sparse graph is faster at 1,000 sites, but
P4 no longer holds for every set of K sites. The reasons are at the end.

```
OMP_NUM_THREADS=1 MALLOC_TRIM_THRESHOLD_=4000000000 MALLOC_MMAP_THRESHOLD_=33554432 \
    uv run python -m experiments.sparse_graph     # all tables, 3 to 5 minutes
uv run pytest experiments/sparse_graph
```

## Variants

The sites lie on a ring in a random order that is fixed with the roster. Each shares its secrets and
pair masks with the `degree` nearest sites. Batching, escrow, cohorts and noise are unchanged.

| Adversary | What protects a score |
|---|---|
| **curious**: follows the protocol; c = n/10 colluders, independent of the ring | No neighborhood has `threshold` colluders, and the honest survivors are connected. There is no confirmation step. |
| **lying**: chooses survivors and equivocates; the same colluders | Also a cut check and a committee, below. |
| **adaptive**: lies, and chooses its c colluders after it has seen the ring | The same protocol, with both thresholds at c + 1 and 2 x quorum > committee + c. No probability is involved. |

- **Cut check.** Only the removal of two disjoint arcs of `degree / 2` sites disconnects the graph. A
  site refuses a survivor set in which two such arcs hold fewer survivors than `cut`, which exceeds
  the colluders that they can hold.
- **Committee.** Neighbors' confirmations do not show that all sites saw one survivor set, and
  confirmations between all sites cost n^2 again. So a fixed random committee sends MACs to every
  site, and any two quorums share an honest member. It must stay fixed, since that member's lock is
  what prevents a second release in another round.

This is not the paper's protocol for a malicious server, which guarantees only that each revealed sum
has many honest inputs. P1 needs a single survivor set.

## Parameters and P4

Each row has the least degree with a privacy failure of at most 2^-40 per ring (per survivor set for
curious connectivity) and a round failure of at most 2^-20. "Usual" rows meet the latter with 10% of
the sites silent and 20% non-survivors: with groups of 4, 0.8% silent sites make 3% non-survivors and
5% make 19%. The other rows meet it with exactly K sites left.

The last two columns are the fraction of 5,000 ungrouped rounds that finish when all but K sites
stop after the plan: at random / by region (12 equal regions). They come from a predicate on the
graph, which a test compares with the real protocol.

| Sites | Adversary, sized for | Degree | Threshold | Cut | Quorum | K = 2n/3 | K = n/4 |
|---|---|---|---|---|---|---|---|
| any | complete graph, by construction | n - 1 | K | | K of n | 1 | 1 |
| 240 | curious, usual | 42 | 21 | | | 0.91 / 0.86 | 0 / 0 |
| 240 | lying, usual | 54 | 23 | 24 | 38 of 54 | 0.30 / 0.35 | 0 / 0 |
| 240 | adaptive, usual | 54 | 25 | 25 | 41 of 57 | 0.18 / 0.18 | 0 / 0 |
| 240 | curious, 2n/3 | 64 | 24 | | | 1 / 1 | 0 / 0 |
| 240 | lying or adaptive, 2n/3 | 72 | 25 | 25 | 96 of 167 | 1 / 1 | 0 / 0 |
| 240 | curious, n/4 | 172 | 25 | | | 1 / 1 | 1 / 1 |
| 1,000 | curious, usual | 50 | 28 | | | 0.06 / 0.12 | 0 / 0 |
| 1,000 | lying, usual | 80 | 35 | 37 | 52 of 74 | 0.25 / 0.19 | 0 / 0 |
| 1,000 | adaptive, usual | 172 | 101 | 101 | 138 of 175 | 0 / 0 | 0 / 0 |
| 1,000 | curious, 2n/3 | 98 | 38 | | | 1 / 1 | 0 / 0 |
| 1,000 | lying, 2n/3 | 120 | 42 | 45 | 269 of 458 | 1 / 1 | 0 / 0 |
| 1,000 | adaptive, 2n/3 | 218 | 101 | 101 | 311 of 521 | 1 / 1 | 0 / 0 |
| 1,000 | curious, n/4 | 522 | 89 | | | 1 / 1 | 1 / 1 |

- At K = n/4 neither graph tolerates a lying coordinator, since two quorums can be disjoint.
- Regions do no harm only because the ring is random. With the ring in roster order and consecutive
  regions, the rows sized for 2n/3 finish 0.21 to 0.51 of those rounds at 240 sites, and none at 1,000.
- **No sparse row finishes with every set of K sites.** If `degree + 2 - threshold` sites of one
  neighborhood stop, its owner's secret is lost: 49 of 240 or 80 of 1,000 for "lying, 2n/3", where the
  complete graph tolerates any 80 or 333. To tolerate those takes a degree of at least
  n - K + threshold - 1, which is 104 or 433 with threshold c + 1, and the cut check needs one more.
  Those degrees, with a committee of nearly all sites, were not measured.

## P1 against a lying coordinator

| Design | Result |
|---|---|
| Complete | Holds for any c colluders when 2K > n + c. |
| Sparse, curious | **Broken.** The coordinator lists one site's neighbors as non-survivors and unmasks that site's vector, with no colluder. A test recovers it exactly. |
| Sparse, lying | Holds except with 2^-40, if nobody can choose the ring or recruit by it. Otherwise `threshold` neighbors expose a site: 42 of 1,000, where the roster promises 100. |
| Sparse, adaptive | Holds for any c colluders. |

The last two rows are an argument, not a proof or an exhaustive model. Tests show that sites refuse
the isolating survivor set and a second survivor set. The locks that span rounds are not in the experiment.

## Cost

One process and one core of a shared machine (load average 20 to 35), 1,000 evaluations a round. The
designs alternate three times on the same dropouts and cohorts, and every total is checked exactly.
CPU is the median (worst) in ms. Bytes include WebSocket, TLS and TCP/IP headers, and a site's bytes
are the largest messages, so a committee member's. Times are **computed, not measured on a link**: per
step, 600 ms + bytes at 2 Mbit/s + CPU. Preparation runs ahead of time, so only the second time is latency.

| Sites, non-survivors | Graph | Site CPU | Coordinator CPU | Of that, unmasking | Site up / down, KB | Leader in / out, MB | Round / plan to totals, s |
|---|---|---|---|---|---|---|---|
| 240, 3% | complete | 4.8 (4.9) | 49 (61) | 6 (11) | 32.7 / 25.7 | 7.8 / 6.1 | 3.29 / 1.97 |
| | curious, usual | 1.3 (1.8) | 29 (44) | 3 (5) | 12.3 / 11.8 | 2.9 / 2.8 | 2.53 / 1.30 |
| | lying, usual | 2.3 (2.4) | 47 (47) | 5 (5) | 18.3 / 14.4 | 3.6 / 3.4 | 3.18 / 1.95 |
| | lying, 2n/3 | 3.3 (3.3) | 47 (48) | 5 (5) | 20.1 / 17.4 | 4.5 / 4.1 | 3.20 / 1.96 |
| | adaptive, 2n/3 | 3.3 (3.4) | 47 (50) | 5 (6) | 20.1 / 17.4 | 4.5 / 4.1 | 3.20 / 1.96 |
| 240, 19% | complete | 4.8 (4.9) | 73 (73) | 33 (33) | 32.7 / 25.6 | 7.7 / 6.0 | 3.31 / 1.99 |
| | curious, usual | 1.3 (1.8) | 33 (35) | 7 (7) | 12.3 / 11.8 | 2.9 / 2.7 | 2.53 / 1.31 |
| | lying, usual | 1.7 (1.7) | 35 (36) | 8 (8) | 18.3 / 14.3 | 3.5 / 3.3 | 3.17 / 1.94 |
| | lying, 2n/3 | 2.5 (2.5) | 40 (41) | 9 (10) | 20.1 / 17.3 | 4.4 / 4.0 | 3.19 / 1.95 |
| | adaptive, 2n/3 | 2.5 (2.5) | 40 (45) | 10 (14) | 20.1 / 17.3 | 4.4 / 4.0 | 3.19 / 1.95 |
| 1,000, 3% | complete | 14.2 (15.4) | 381 (431) | 121 (197) | 108.5 / 101.4 | 108.2 / 101.0 | 4.24 / 2.43 |
| | curious, usual | 1.6 (2.0) | 130 (176) | 16 (16) | 13.1 / 37.4 | 13.1 / 37.1 | 2.73 / 1.49 |
| | lying, usual | 2.3 (2.7) | 136 (152) | 14 (23) | 33.6 / 41.8 | 18.1 / 41.4 | 3.44 / 2.18 |
| | lying, 2n/3 | 4.7 (5.8) | 158 (239) | 24 (25) | 37.6 / 50.8 | 28.5 / 50.4 | 3.52 / 2.24 |
| | adaptive, 2n/3 | 6.5 (7.9) | 173 (270) | 27 (39) | 47.3 / 58.3 | 39.2 / 57.9 | 3.60 / 2.27 |
| 1,000, 19% | complete | 10.4 (10.9) | 464 (489) | 343 (357) | 108.5 / 100.7 | 106.5 / 98.2 | 4.31 / 2.61 |
| | curious, usual | 1.3 (1.7) | 124 (124) | 27 (28) | 13.1 / 37.4 | 12.7 / 35.6 | 2.73 / 1.49 |
| | lying, usual | 2.1 (2.1) | 148 (152) | 39 (40) | 33.6 / 41.7 | 17.6 / 39.8 | 3.45 / 2.20 |
| | lying, 2n/3 | 3.7 (3.9) | 171 (200) | 52 (78) | 37.6 / 50.4 | 27.6 / 48.1 | 3.53 / 2.25 |
| | adaptive, 2n/3 | 4.6 (5.5) | 220 (269) | 99 (140) | 47.3 / 57.8 | 38.2 / 55.4 | 3.65 / 2.32 |

The curious variant's 0.6 s gain comes from omitting the confirmation, which the complete graph could
do too. Sockets, TLS and the log are not in the CPU figures, so the leader gains more than they show:
it moves 2.6 times fewer bytes with "lying, 2n/3" at 1,000 sites. The sparse coordinator does not
correct corrupt shares or validate every field, and sites must have a pair key with each peer.

CPU times vary with the machine's load. A first run, with the garbage collector on and default glibc
settings, gave these coordinator times at 1,000 sites:

| Non-survivors | Complete | curious, usual | lying, usual | lying, 2n/3 | adaptive, 2n/3 |
|---|---|---|---|---|---|
| 3% | 542 (624) | 179 (184) | 203 (222) | 223 (229) | 250 (276) |
| 19% | 743 (828) | 215 (226) | 257 (258) | 288 (292) | 354 (377) |

Three consecutive complete rounds at 3% then took 656, 349 and 251 ms, mostly differing in the time to
receive escrows. I suspected that collections and page faults inflated the complete graph's cost, and
reran with the settings above. All times fell, but the ratio to "lying, 2n/3" stayed at 2.4 to 2.7.
Against the best complete round, 251 ms, it is only 1.6.

## Wrong guesses

- **That routing the shares is the cost.** Transposing and encoding 48 MB takes 12 to 18 ms (worst 54).
  What costs is receiving and sending those bytes, and unmasking.
- **That the coordinator's CPU falls with the degree.** A degree 20 times lower gave a factor of 3 to 4.
  Checking the submissions, with one Ed25519 verification each, takes 80 to 140 ms on any graph.
- **That the downlink shrinks as much as the uplink.** The plan's cohort bitmaps are 33 KB on any graph.
- **That the usual degree is enough.** It finishes at most 25% of the rounds with 667 of 1,000 sites left.

## Decision

The fair competitor is "adaptive, 2n/3", which keeps the roster's promise about colluders.

- **At 240 sites it gains little**: 0.01 to 0.04 s of latency, 1.5 to 2 ms a site, and 2 to 33 ms of
  the coordinator. Round trips dominate.
- **At 1,000 sites it gains a factor of about 2.2** in site CPU, coordinator CPU and the leader's bytes,
  but only 0.2 to 0.3 s of a latency target of 8 s.
- **It weakens P4** from any K sites to K sites that fail independently of the ring. As the ring is
  fixed, a set that fails once fails again, and a failure after the commit abandons its evaluations.
- **It cannot serve a low K cheaply.** K = n/4 needs 72% or 52% of the complete graph's edges.
- **It needs more trust and more code**: an unbiased ring, a committee whose locks survive roster
  changes, and error correction per neighborhood.

On the complete graph, unmasking is a third to three quarters of the coordinator's CPU at 1,000 sites.
Moving it to a worker process would take up to 121 ms (3%) or 343 ms (19%) out of the event loop,
where the sparse graph saves 208 or 244 ms. It saves no bytes, and changes no promise. That is an
estimate from the table, and not built.

Revisit the sparse graph above about 1,000 sites, or if the leader's link is the limit: one round a
second is 0.8 to 0.9 Gbit/s each way on the complete graph, and grows with n^2.
