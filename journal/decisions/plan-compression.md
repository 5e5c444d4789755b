# Compact plans

## Problem

A plan had 8 bytes per evaluation for 60 groups, and 30 more as soon as any evaluation had a split member. After an outage, plans grew
from 25 to 207 kB per site.

## Options

| Option | Outcome |
|---|---|
| A table of distinct cohorts | Rejected on paper. With independent dropouts nearly every cohort is distinct. |
| Golomb-Rice codes with a parameter per column | Not built. Deflate is already within 5% of the entropy. |
| New compact fields, under the digest | Rejected on paper. Five readers of plans would each need both forms. |
| **Deflate the bits by column in the codec, without the bits of sites in whole groups** | Chosen. Readers and digests see the same bytes as before, and plain bytes still decode. |

Split weights are multiples of 1/256, and noise factors are rounded up to 6 bits, which adds at most 3% of noise.

## Result

`uv run python -m benchmarks.plan_size`: 240 sites, K = 160, 4,000 evaluations with consecutive ids. Bytes are per evaluation, for the
whole message. Times are the range of three alternating runs on a shared machine, before and after.

| Case | `d339344` | Rounded factors alone | Compressed | Build, ms | Decode and check, ms |
|---|---|---|---|---|---|
| 12% of groups absent (entropy 3.97) | 8.04 | 8.04 | 4.15 | 2.5-3.5; 2.0-2.7 | 0.3-0.6; 0.6-1.0 |
| 24 sites offline, 3% absent | 38.1 | 38.1 | 6.8 | 26-35; 16-18 | 2.7; 4.2-6.0 |
| Exactly K sites | 39.3 | 38.1 | 0.30 | 27-33; 11-15 | 2.7; 4.3-6.1 |
| 15% absent, independently | 38.1 | 38.1 | 16.9 | 30-34; 14-19 | 2.1-2.7; 4.4-6.0 |
| 3% absent, all groups split | 39.4 | 38.1 | 7.9 | 22-27; 12-15 | 2.0-2.7; 4.8-6.4 |

Checking got slower, by under 1 us per evaluation, for the decompression and the effective size. The 31 bytes that it saves take 125 us
on a link of 2 Mbit/s. Building got faster by computing the noise factors in place, and caching the membership matrix.

The fourth row misses the goal. Its groups alone have an entropy of 7.5 bytes, and its split members differ in every evaluation.
Plans of 500 evaluations cost 1.4 to 2.7 bytes more per evaluation, for the code tables, the group indices and uncompressed ids.
