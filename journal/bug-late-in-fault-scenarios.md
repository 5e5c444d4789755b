# The fault scenarios break P4 (open)

Found by the promise checker (independent-promise-check.md): in `short_deadline_cuts` 0 to 31 evaluations a run, one each in `degraded_links` and `near_k_with_dropouts`,
and thousands in `overload` on one core. The changes of bug-failing-seeds.md apply here too, but none is known to remove a violation of these files.

## What cannot be met

`short_deadline_cuts` has a closing window of 8 s, at a round trip of 0.6 s. In its traced violation, the cut came 6.9 s before the deadline:

| Step | Least seconds | Measured |
|---|---|---|
| Notice the cut, and resign | 2.25 | 2.4 |
| A handshake, a preparation and a plan reach the sites: 2.5 round trips | 1.5 | 2.7 |
| The commit reaches them | 0.6 | 1.6 |
| Their shares arrive | 0.3 | 0.6 |
| Sum | 4.65 | 7.3 |

The rest is the repeated reports and plans of 11,841 other evaluations. So a cut in the last 4.65 s cannot be survived, and one in the 2.7 s before that only by a faster leader and smaller plans.

In `overload`, the replicas and 60 sites share their cores. A closing window has a fixed length, and a core can become arbitrarily slow after its deadlines have started.
Admission can only stop starting further ones.

## Measurements

With 12 sites, 3 replicas, real TCP at 600 ms and 2% packet loss, 150 s had one term, no stall and no abandonment.

One run of `short_deadline_cuts` on b7bfb75, on 25 cores beside other tests, broke P4 for 1,744 evaluations. Later comparisons showed no regression:

| Run | 0.3.0 | With the fixes |
|---|---|---|
| Real processes on 32 idle cores, first 80 s, alternated: violations by each commit's own checker | 95, 14, 229 | 12, 17, 6 |
| Virtual time, first 75 s, seeds 1 to 5: all abandonments | 1,627, 2,163, 1,520, 1,142, 1,701 | 2,159, 1,672, 1,704, 705, 1,874 |

The other scenarios of 240 sites were not repeated with real processes for this entry, so their violations count as open.

After the later changes, in virtual time (first 90 s, random sampler, one seed). These are all abandonments, excused ones included:

| File | Before | After |
|---|---|---|
| `degraded_links` | 0 | 0 |
| `near_k_with_dropouts` | 106 | 111 |
| `short_deadline_cuts` | 2,178 | 1,646 |

The last difference is within the spread between seeds.

## A run with 339 violations

A whole run of `short_deadline_cuts` on 6f4396b, on shared cores, had 5,215 abandonments, of which 339 were unexcused. Its traces were not kept. All but 2 of the abandonments followed
the outage of all sites from 50 to 54 s, and 2,190 came after 60 s. The probable cause is a lack of CPU time, which is inferred from these runs:

| Virtual time, first 72 s, random sampler: abandonments, excused ones included | 0.3.0 | 384d6ba |
|---|---|---|
| All, seeds 1 to 5 | 1,854, 1,836, 1,908, 1,526, 1,884 | 1,608, 1,858, 1,666, 1,811, 1,346 |
| From 62 s, when a closing window no longer overlaps the outage | 1, 0, 0, 15, 0 | 11, 0, 0, 0, 0 |
| With three times the leader's costs: all, seeds 1 to 3 | 9,207, 6,384, 4,701 | 9,410, 5,601, 6,124 |
| From 62 s | 2,360, 214, 448 | 966, 414, 711 |

So the count follows the leader's speed, and the two versions differ by less than the seeds do. The model has no site's computing, so it cannot show a regression there.
Real processes on 14 cores, at a load average of 120 on 32, had 6,437 violations in 76 s, and abandoned 2,068 evaluations before the first fault.

The sites have reconnected by 57.6 s. At the usual costs, 11,280 evaluations are planned at 58.3 s and released by 60.4 s. At three times the costs, the first
plans leave at 59 to 60 s, and the backlog lasts until 64 or 65 s.

**Failed attempt.** New offers leave while that backlog is released. `experiments/expiring_backlog.patch` stops them while many evaluations have no time for a retry.
At three times the costs, 534, 1,639 and 0 evaluations were abandoned from 62 s, against 966, 414 and 711. The longest time without an offer grew from 9 to 11 s to 13 to 17 s.

Test: no test runs these files. The expected failures of `test_a_schedule_keeps_p4_without_a_stall` have the same faults at a few sites.
