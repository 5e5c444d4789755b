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

The default first stayed 4, because one short outage takes up to a twentieth of a lifelong budget, slow sites are in fewer releases, and intervals are 16% wider.

## Decision

A model reviewer objected that this left an 18% chance of a free leak in the default roster. **A new roster now gets the smallest size, of at least 4, at which that chance is at most 2%** for its own n and c.
The union bound (n - c) C(c, g - 1) / C(n - 1, g - 1) gives 5 from 60 sites on (and for 50 to 55), and 6 from about 300. Sites that join together get that size too, and 4 new sites still form a group.
Existing groups cannot change, since their sums are known.

Colluders who choose their target stay a known issue. Two cohorts that are free of charge and differ in at most c + 1 sites expose one of those, so groups would need c + 2 = 26 members. With 5% dropouts, 26% of such groups are whole.
That is a cost, and [no proof](review-of-impossibility-arguments.md). The groups are not drawn at random either, so the 2% needs colluders that are independent of region, speed, size and the roster's order.

## The fault scenarios

`blindtune simulation model`, one run each at 240 sites, with `group_size` set. Each cell has groups of 4, then of 5. No run violated a promise, so the abandonments are excused ones.

| Scenario | Duration, s | Abandoned | p99 latency, s | Most exposure spent |
|---|---|---|---|---|
| `cuts_at_peak` | 124, 128 | 0, 0 | 10.5, 10.7 | 0.0%, 0.0% |
| `exactly_k160` | 372, 372 | 10,334, 10,501 | 18.6, 19.6 | 7.1%, 7.1% |
| `near_k_with_dropouts` | 179, 144 | 91, 35 | 6.9, 7.0 | 28.5%, 10.4% |
| `short_deadline_failover` | 142, 155 | 0, 0 | 4.5, 6.0 | **2.3%, 17.8%** |
| With an eighth of the studies: `exactly_k160` | 318, 300 | 885, 902 | 19.5, 22.9 | 18.6%, 21.2% |
| `near_k_with_dropouts` | 128, 128 | 11, 9 | 6.3, 7.4 | 30.3%, 30.3% |
| `short_deadline_failover` | 109, 139 | 0, 0 | 4.3, 6.0 | **0.5%, 23.6%** |
| `short_deadline_cuts` | 111, 110 | **0, 75** | 10.0, 10.0 | 0.0%, 0.0% |
| `leader_faults` | 111, 109 | 0, 0 | 5.7, 5.9 | 0.0%, 0.0% |
| `degraded_links` | 100, 117 | 0, 0 | 7.8, 11.1 | 0.0%, 0.5% |
| `below_k160` | 272, 277 | 1,113, 1,197 | 26.8, 21.8 | 2.1%, 2.1% |
| `below_k60` | 272, 280 | 1,126, 1,200 | 27.6, 7.3 | 1.3%, 2.4% |
| `exactly_k60` | 379, 356 | 1,158, 1,144 | 14.3, 23.4 | 4.3%, 4.7% |

The model reported stalls with both sizes in `exactly_k160` and `exactly_k60`, only with 5 in the full `near_k_with_dropouts` and the reduced `exactly_k160`, and only with 4 in the reduced `below_k160`.
`replica_loss` and `budget_exhaustion` need real ledgers, and no run on real processes has used groups of 5. A round's bytes do not depend on the size, except for a shorter bitmap.

**Wrong guess: that an outage costs at most 5% of the exposure budget.** That held for 30 sites and 20 s. With 36 sites away for 50 s, which is half of that campaign, it is 18 to 24%.
The budget still holds, and the noise of split releases rises as it shrinks, so the cost is precision in later outages.

Tests: `test_random_colluders_rarely_surround_a_site`, and the expected failure `test_a_score_stays_hidden_from_colluders_that_are_chosen_as_all_mates`.
