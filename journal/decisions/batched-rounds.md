# Batched rounds on the complete graph

## Problem

A campaign has 296,000 aggregations among 240 sites, about 16,000 of them open at once, over
2 Mbit/s links. Secure aggregation as published runs one protocol instance per aggregation.

## Options

Prototype figures are single runs on one core of a shared machine, taken before this code existed.
Allow 25%. Flower 1.42 SecAgg+ ran with 240 clients and 12 dropouts.

| Option (prototype figures) | CPU, all sites | CPU, coordinator | Bytes per site, up / down |
|---|---|---|---|
| Flower, complete graph, 1 scalar | 2,798 s | 1,624 s | 169 / 264 KB |
| Flower, degree 36, 1 scalar | 71 s | 56 s | 27 / 41 KB |
| Flower, degree 36, 1,000 scalars of one cohort | 70 s | 54 s | 35 / 41 KB |
| Batched, complete graph, 1,000 evaluations | 1.8 s (7.7 ms each) | 0.045 s | about 20 KB each way, plus 8 KB up |

- **One instance per aggregation** cannot work: 296,000 x 27 KB is 9 hours of one site's link.
- **A sparse graph** is the usual cure. For a failure probability of 2^-40 with 10% corrupt sites and
  10% dropouts it needs degree 42 at 240 sites, or 62 against a lying server (46 and 96 at 1,000
  sites). It would save about a factor of 4 in mask time at 240 sites. But any K sites must be able to
  finish a round, and with exactly 60 of 240 left, a neighbourhood has no usable threshold.
- **Batching** (chosen). The Flower rows show that the cost is all in the set-up: 1,000 scalars cost
  as much as one. So agree on keys once per session, put every closable evaluation of every study in
  one vector, and replace the per-round Diffie-Hellman key by a symmetric escrow key.

The price: one cohort below its floor aborts the whole round, since the round's secrets would unmask
that cohort too. Fixed bytes grow with n, so the prototype's link limit was about 3,200 decisions/s
at 240 sites and 950 at 1,000, at one round a second.

## The primitives

`OMP_NUM_THREADS=1 uv run python benchmarks/site_crypto.py`: CPU milliseconds per round of 1,000
evaluations, median (worst), on one core of a shared AMD EPYC, with `cryptography` 51.

| Step | 240 sites | 1,000 sites |
|---|---|---|
| Site: 5 key derivations per peer | 1.40 (1.67) | 5.9 (6.9) |
| Site: 2 MACs per peer | 0.41 (0.54) | 2.0 (2.2) |
| Site: 1 encryption and 1 decryption per peer | 0.77 (1.02) | 3.3 (3.5) |
| Site: 1 mask per peer (prototype: 7 and 23) | 0.97 (1.43) | 5.0 (5.1) |
| Site: all of these in one loop | 3.97 (4.72) | 13.3 (16.7) |
| Site: share 2 secrets (prototype: 0.7 and 3) | 0.10 (0.64) | 0.8 (1.3) |
| Coordinator: reconstruct n secrets | 0.86 (2.39) | 8.8 (12.4) |
| The same with 10 corrupt rows | 5.4 (5.8) | 33 (38) |

Three more runs gave medians of 4.0, 2.8 and 4.1 ms for the site's whole loop at 240 sites, and 16 to
17 ms at 1,000. The target was 3 ms at 240 sites. It is missed: 2,400 library calls at 1 to 4 us each are
mostly call overhead. Each choice by itself, in microseconds per call:

| Choice | Chosen | Alternative |
|---|---|---|
| Key derivation and MAC | Keyed BLAKE2b: 0.65 | HMAC-SHA-256: 2.35, or 2.8 ms more per round. Keyed BLAKE2s: 0.56. BLAKE2b over key and message concatenated: 0.42. |
| An 8 KB mask | AES-GCM over zeros, tag dropped: 2.29 | The CTR `Cipher` object: 6.93. `encrypt_into` a reused buffer: 2.28, no gain. |
| Confirmations | MACs, 0.4 ms plus their keys | K Ed25519 verifications: 22 ms (prototype) |

The concatenated BLAKE2b would save about 0.4 ms of a 500 ms round. We kept the keyed mode of
RFC 7693, which a reviewer can check without a proof. BLAKE2b is not FIPS-approved; a site that needs
that would pay the 2.8 ms.

Shamir sharing is over GF(65521), with 8 elements to a secret. Products stay below 2^32, so a float64
matrix product is exact and BLAS does the work, and a share is as small as its secret. Lagrange
weights use a table of discrete logarithms. A commitment to each secret detects corrupt shares at no
cost in the usual case; only a mismatch starts Berlekamp-Massey decoding. With one spare share that
cannot locate anything, so each row is omitted in turn, at one hash per row.
