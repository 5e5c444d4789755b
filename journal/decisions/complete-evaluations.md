# How many evaluations wait for every site

## Problem

The goal is the regret of waiting for every site at every rung, within 15%, in half of its time. The first measurement gave 0.99 to
1.10 of the regret in 0.8 of the time.

## The reference did not wait for every site

It only marked every evaluation as complete. Without dropouts, 89% of its releases had every site, because it too gave up on
overdue sites. With two slots 25 to 30% had, because a complete evaluation skips the groups with long queues. The reference now has
no overdue sites, long deadlines, and no more open trials than slots, and all of its releases have every site. It runs without dropouts:
with them it would wait for each deadline, and any method would halve its time.

## Options

Tuning objectives at 71 sites, 300 trials with 24 open, no dropouts. Regret x 1000 is the mean over seeds, with a standard error of
10 to 20%. The search's model changed between the blocks, so only rows of one block compare. *Start* is when the confirmations start.

| Objectives (runs) | Complete evaluations | Regret | Start, s | End, s |
|---|---|---|---|---|
| Three with slow sites (36) | **20% of the first rung, fewer above** | 13.0 | 919 | 3,067 |
| | 5% | 14.2 | 756 | 3,010 |
| | All | 10.0 | 2,594 | 4,799 |
| `SlowCliffBowl` (36) | **20%** | 24.3 | 1,117 | 3,036 |
| | 10%, and more if the missing groups' offset is large | 21.1 | 1,000 | 2,892 |
| `SlowCliffBowl` (36) | **20%** | 25.5 | 1,101 | 3,026 |
| | 10% of the first rung, 30% of the second, nearly all above | 27.8 | 1,517 | 3,453 |
| | The first 48 trials, then 10% | 21.7 | 989 | 2,945 |
| `SlowCliffBowl` (40) | **20%** | 16.4 | 1,098 | 3,121 |
| | 20%, and more if that offset is large | 14.4 | 1,233 | 3,198 |
| | All | 12.3 | 2,426 | 4,396 |

No option differs from the default by more than its standard error, so the rule stays as it was. "The first 48, then 10%" had 1.05 +- 0.05
times the regret at 30 trials. At 5,000 trials it started the confirmations 4% sooner, and its median time to a regret of 0.02 was
24 s against 23 s (15 runs), so fewer complete evaluations do not help the main number.

## What limits it

- **Time.** A confirmation must wait for the slowest site, for a whole training. That is 2,100 s of the reference's 4,800 s, so
  even a search of no duration would take 0.44 of its time. The search itself takes 0.35 to 0.45 of the reference's search.
- **Regret.** The mean is set by a few studies, 1 to 4 in 40, that never leave the region where all slow sites diverge. Their releases
  look like a constant offset, and 0 to 12% of their trials are outside that region. One such study stayed there with 266 complete first rungs.
  A first epoch also hides a marginal divergence.

## Held-out result

`python -m benchmarks.search waiting --split held-out --seed-offset 20 --methods blindtune wait-for-all`, at 12, 71 and 240 sites.
The rows of 30 and 300 trials are from "Let the search benchmark skip seeds that earlier runs have used", before the last changes of the
model, and that of 5,000 from "Record the failover run with short deadlines". Cells are geometric means of the paired ratios to the reference.

| Trials | Slots | Pairs | Regret | Duration |
|---|---|---|---|---|
| 30 | Unlimited | 18 | 1.03 +- 0.05 | 0.85 |
| 300 | Unlimited | 36 | 1.17 +- 0.11 | 0.72 |
| 5,000 | Unlimited | 21 | 1.22 +- 0.22 | 0.69 |
| 30 | 2 | 18 | 1.24 +- 0.06 | 0.54 |
| 300 | 2 | 36 | 1.61 +- 0.18 | 0.20 |

**The goal is missed.** With unlimited slots the regret is 1.15 +- 0.08 times the reference's, in 0.74 of its time. With two it is 1.48 +- 0.12
times, in 0.28. By objective, the regret is 1.08 to 1.39 times, with standard errors of 10 to 15%. With two slots the reference has only two
open trials, so its search is also more sequential. How much of its lead comes from that, rather than from the slow sites, was not measured; the
two objectives without very slow sites lose as much as the others.
