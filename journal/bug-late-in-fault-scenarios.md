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

Test: no test runs these files. The expected failures of `test_a_schedule_keeps_p4_without_a_stall` have the same faults at a few sites.
