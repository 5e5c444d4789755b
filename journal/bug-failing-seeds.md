# Seeds that break P4 or stall (open)

An independent analysis (by a model) traced 23 failing seeds of 0.3.0 to eight causes.

| Cause | Change | State |
|---|---|---|
| Rounds were chosen without regard to the sites that an evaluation needs | The planner names them. Selection, replacement and preparation respect them. A slow site stays named while no round, or a complete one, is prepared (7036577). | Fixed |
| The round trip's estimate outlasted a congestion | It is at most twice the last sample plus 0.5 s. Batching counts the plan interval, and a reconnection no queueing delay. | Fixed |
| Repeated leader cuts | A small roster's attempt needs two round trips without a further 0.3 s, and a new leader continues a plan. At 240 sites that margin stays: without it, the model of `short_deadline_cuts` took 165 s instead of 123 s. | Reduced |
| A commit with exactly K share holders preceded a handover | A site whose connection went silent and has just closed counts as cut | Fixed |
| A deadline ran while the K-th site had the evaluation queued | Only synchronized sites' results start a deadline | Reduced |
| Each term restarts the timeout of a roster's adoption | None | Open |
| Only followers reach an idle site that admission needs | The leader reports that it needs absent sites, and so hands over (5005573) | Fixed |
| With K = n and dropouts, studies need longer than the seeds' time limit | The limit follows from the probability that K sites respond | The test's limit was wrong |

Any added message shifts a seed's schedule, and many of the 23 already passed before these changes. Besides those in the table,
7009278, 7001775 and 5004184 show a gain. Six of the 23 still fail.

## The seeds that still fail

13 of 4,000 new seeds broke P4 before the last changes. One of those lacked shares that [the log now has](bug-restarted-site-lacks-shares.md). Nearly all others have a deadline of 6 s.

| Seeds | What happens |
|---|---|
| 20179804, 3308572, 40067884, 7045313 | Successive leaders are cut from some sites. Each costs 3.75 s to notice and at least 0.5 s to hand over, so three or four use up a deadline of 17 s. |
| 60001481, 60003077, 60003252, 60003296, 60003995 | One or two such cuts meet a deadline of 6 s |
| 7011594 | A new leader needs 4 round trips of 2 s, and 5.9 s are left |
| 81001466, 81003295, 60001624, 60002471 | At a round trip of 0.6 s, a new leader starts with less than the 4 round trips of a new round, or the 2 of a committed one |
| 7005629 | After three sites leave, the K-th has its only slot taken by a training of 100 times the predicted length |
| 60000021 | A last attempt awaits two delayed members, while a site outside its round could have replaced one |
| 81001100 | A stall: a confirmation waits for room at two slow sites, so that it can have every site |
| 81003854 | A stall: a new roster waits 10 s for the share holders of a committed round |

## What cannot be met

A silent cut from all sites takes 1.75 s to notice and 0.5 s to hand over, and a new round 4 round trips: 4.65 s at 0.6 s. A deadline of 6 s has that
only if the cut comes in its first 1.35 s.

In 7005629, two evaluations need the same slot. Revoking the running training would save the queued one. But the leader sees the same in a run in which that training
is about to finish and the queued one is the overlong one, and there it loses both.

## Failed attempt: notice a partial cut sooner

Shortening the gateway's 3.75 s to 1.75 s was rejected: at a round trip of 0.6 s, one lost ping takes about 2 s, and a leader without spare sites would resign.

`experiments/unanswered_requests.patch` is narrower. A leader stops counting the sites that have not answered a `Lead` or a barrier for 1 s and two round trips, if another site has,
fewer than K are left, and a deadline is within one closing window. It saved 3 of the 45 known failing seeds (20179804, 40067884, 60003252), and of 896 seeds with cuts it broke P4 in no new one. In the other seeds
the next cut came sooner too, or the 4 round trips still did not fit. It was dropped: followers count a stopped site for 3.75 s, so a real site's pause of 2 s would cause a failover
just before a deadline.

Test: the expected failures of `test_a_schedule_keeps_p4_without_a_stall`.
