# The leader at its stated limits

## Problem

The manual allows 250,000 open evaluations and 8,192 in a round, and no run had reached either. No legal request or count should block the leader, which ends its term after a step of 5 s.

## Method

1,000 real sites cannot reach those counts in a short run, and the model's sites take too long. `python -m benchmarks.leader_limits --open-count 250000` therefore runs the production leader in virtual time, with cheaper queues at the sites, and kills it once.
It times each step with the encoding of its messages. It has no masks or sockets, and its steps include the model's plain totals. A run takes 8 minutes and 7 GB.

## Results

One run each at 1,000 sites, on a busy machine. They reached 244,442 open evaluations and 8,192 in a round.

| | Sum of the steps, s | p99, s | Longest, s | Longest creation, s |
|---|---|---|---|---|
| With [one pass per creation](../bugs/limits/costly-creation.md) and the [closing rule on bitmaps](leader-steps-at-1000-sites.md#the-closing-rule-on-bitmaps) | 57 | 1.24 | 1.7; 2.7 in a profiled run | 0.19 |
| Also [without reading every offer](../bugs/limits/every-offer-read.md), profiled | 37 | 0.68 | 1.2 | 0.17 |
| The same at 31d7fed6, after other changes, with 246,175 open | 35 | 0.62 | 1.0 | 0.16 |

The longest steps of the second run are each one pass over their evaluations and sites:

| Step | s |
|---|---|
| The one with all 1,000 `Sync` messages, at 158,000 evaluations | 1.2 |
| Growing the array of statuses, at 170,000 evaluations | 0.8 |
| A plan, at 210,000 evaluations | 0.7 |

With 8 real sites, a campaign reached 250,000 open evaluations, with steps of at most 0.11 s. With three replicas, a cut and a killed leader, they took at most 0.26 s.
The first release came 1.1 s after the kill, and no promise was violated. The checker reported stalls while the limit held back offers.

Two requests also blocked the leader: [a study without a dataset](../bugs/limits/many-datasets.md), and [a long queue of configurations](../bugs/limits/long-queue.md).

**Not measured:** 4,096 sites, 250,000 evaluations with 1,000 real sites, and a roster change at these counts.
