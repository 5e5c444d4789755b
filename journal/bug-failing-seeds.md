# Seeds and scenarios that break P4 or stall (open)

An independent analysis (by a model) traced 23 failing seeds of 0.3.0 to eight causes.

| Cause | Change | State |
|---|---|---|
| Rounds were chosen without regard to the sites that an evaluation needs | The planner names them. Selection, replacement and preparation respect them. | Fixed |
| The round trip's estimate outlasted a congestion | It is at most twice the last sample plus 0.5 s. Batching counts the plan interval, and a reconnection no queueing delay. | Fixed |
| Repeated leader cuts | A small roster's attempt needs two round trips without a further 0.3 s, and a new leader continues a plan. At 240 sites that margin stays: without it, the model of `short_deadline_cuts` took 165 s instead of 123 s. | Reduced |
| A commit with exactly K share holders preceded a handover | A site whose connection went silent and has just closed counts as cut | Fixed |
| A deadline ran while the K-th site had the evaluation queued | Only synchronized sites' results start a deadline | Reduced |
| Each term restarts the timeout of a roster's adoption | None | Open |
| Only followers reach an idle site that admission needs | None | Open |
| With K = n and dropouts, studies need longer than the seeds' time limit | The limit follows from the probability that K sites respond | The test's limit was wrong |

Any added message shifts a seed's schedule, and many of the 23 already passed before these changes. So only the second and third rows have
seeds that show their gain: 7009278, 7001775 and 5004184 in `test_a_rare_schedule_keeps_the_promises`. Eight of the 23 still fail.

## Not built

- Noticing a partial cut after 1.75 s instead of 3.75 s. At a round trip of 0.6 s, one lost ping takes about 2 s, and a leader without spare sites would resign.
- Revoking an overlong training for a closing evaluation. The revoked one can need that very site.

## What cannot be met

A silent cut takes 1.75 s to notice and 0.5 s to hand over, and a new round 4 round trips: 4.65 s at 0.6 s. A deadline of 6 s has that
only if the cut comes in its first 1.35 s. Most remaining failures have such a deadline.

## Measurements

With 12 sites, 3 replicas, real TCP at 600 ms and 2% packet loss, 150 s had one term, no stall and no abandonment.

One run of `short_deadline_cuts` on b7bfb75, on 25 cores beside other tests, broke P4 for 1,744 evaluations. Later comparisons showed no regression:

| Run | 0.3.0 | With the fixes |
|---|---|---|
| Real processes on 32 idle cores, first 80 s, alternated: violations by each commit's own checker | 95, 14, 229 | 12, 17, 6 |
| Virtual time, first 75 s, seeds 1 to 5: all abandonments | 1,627, 2,163, 1,520, 1,142, 1,701 | 2,159, 1,672, 1,704, 705, 1,874 |

The other scenarios of 240 sites were not repeated with real processes for this entry, so their violations and stalls (independent-promise-check.md) count as open.

Test: the expected failures of `test_a_schedule_keeps_p4_without_a_stall`.
