# The default group size of a large roster

## Problem

A site whose mates all collude is exposed by its group's sum. The probability that c = n / 10 random colluders surround some site is:

| Sites | 64 | 100 | 140 | 240 | 500 | 1,000 |
|---|---|---|---|---|---|---|
| Groups of 4 | 2.9% | 6.7% | 10% | 18% | 35% | 59% |
| Groups of 5 | 0.1% | 0.5% | 0.8% | 1.7% | 4.0% | 8.2% |
| Groups of 6 | 0 | 0 | 0.1% | 0.1% | 0.4% | 0.8% |

The goal was 2% at 240 sites. [Groups of 5](hospital-confirmations.md#groups-of-5) had spent 7.5% of the exposure budget in the reference campaign, whose limit is 5%.

## The exposure

With 30 sites cut, about 105 sites are in whole groups of 5, and sometimes 60. A plan must keep an effective size of K / 3 after losing its margin of 30, so split members then got real weight.
The table has the most exposure spent during a cut of 20 s, in virtual time with the random sampler.

| Rule | Exposure |
|---|---|
| The full margin | 10.3%, 7.6%, 5.5% |
| Await more whole groups | 8.3%, on the first of those seeds |
| **A first attempt halves its margin, as far as that avoids a raised weight** | 4.3%, 2.7%, 2.2% |
| The same in the closing window too | 1.9% and 2.1%, on the first and the last. Rejected: no time is left there for both a retry and a failover |

The smaller margins cost up to 17 further rounds of about 90, and at most one more abort. Groups of 4 spend 0.4% either way.

## What groups of 5 still cost

In virtual time, with that rule:

| | Groups of 4 | Groups of 5 |
|---|---|---|
| Reference campaign, two seeds: time to target; median study | 24, 24 s; 132, 148 s | 24, 25 s; 133, 150 s |
| p99 latency before the faults | 3.9, 3.5 s | 3.9, 3.7 s |
| Intervals that cover, of 40 | 39, 38 | 39, 36 |
| Releases with a site of the slowest tenth | 74%, 70% | 70%, 66% |
| Most exposure spent | 0.4%, 0.4% | 4.6%, 2.2% |
| A week of 240 hospitals with few slots, means of four seeds: hours; median study | 72; 32 h | 73; 32 h |
| The same: interval width; most exposure spent | 0.050; 0.01% | 0.058; 0.5% |

**The default stays 4, so the goal is missed.** Time is no longer a cost. But one short outage takes up to a twentieth of a lifelong budget, slow sites are in fewer releases, and intervals are 16% wider.
No run on real processes, and no fault scenario, has used groups of 5. `--group-size 5` chooses them, and `experiments/default_groups_of_5.patch` makes them the default from 140 sites on.
