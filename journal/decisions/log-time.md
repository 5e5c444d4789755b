# Deadlines use a monotonic log time

**Problem.** A term's time came from a vote among the wall clocks of replicas and sites, with a tolerance of 60 s. Five fixes had added confirmed,
provisional and backward times, a pause detector and a clock ping, in 330 lines. No simulator ran them. A step below 60 s still
[moved deadlines](../bugs/log/shared-wrong-clock.md), and that entry argued that no rule on wall clocks can prevent it.

**Decision.** Use other clocks. Every follower and site keeps a lower bound: the last log time that it saw, plus its own monotonic time since then.
`compute_log_time` takes the bound that most of at least K reporting sites have reached. The log's time never decreases. `ClockRead` logs the wall
clock's offset for display, and for the one case in which nobody has a bound. `ClockCorrected` is only replayed, by `state/clock_migration.py`.

Real processes, with `faketime` on the replicas, four sites, deadlines of 35 s and trainings of 12 s. Each cell is one run, with two evaluations.

| Replicas | Step at the restart | Outage | 0.4.0 | Now |
|---|---|---|---|---|
| 1 | +55 s | none | Abandoned after 8 s | Released |
| 3 | +55 s | none | Abandoned after 17 s | Released |
| 1 | -55 s | 40 s | Released after 53 s | Abandoned |

**Cost.** Two records per failover, one per 30 s while a study runs, and 9 bytes in `Hello`, `Sync` and each heartbeat. A wrong wall clock of the leader now
shows in the API's dates. With fewer than K sites after a restart of all replicas, an expired evaluation stays open for up to the outage's length.

## Options that were not built

| Option | Why not |
|---|---|
| Count no time between terms | Every outage would release evaluations late |
| Expire all deadlines after an unmeasured gap | A reboot of a single replica would abandon hours of training |
| Log the boot ID and the boot clock | It covers no reboot, and cloned machines share the ID |
| Follow the highest bound of c + 1 sites | Two sites whose clocks were slewed would move the time for good |
| Sites keep only recent samples | A term with fewer than K sites would erase their evidence of the outage |

## What the simulator found

| First version | Failure | Change |
|---|---|---|
| Sites took their bound from `Lease.request_time` | Seed 190: that time can precede the jump, so the next restart lost 1.2 s | A grant carries its own time, once that is confirmed |
| Take the sites' bound as it is | Seed 135: it omits a round trip, and a release was late | Take the wall clock within 1 s above it, and otherwise add 1 s |
| Show a deadline with the offset at its close | 11 of 200 seeds: it started before its offer | Use the offset at its start, which also shows the checker any lag |
| Allow 1 s for the latency | Seed 91500258: delayed handshakes hid 4 s of an outage | Allow the median handshake if it is longer |
| Shift only the leases at a jump | Seed 82013302 passed by mistake: the jump used up a new roster's wait for share holders | That wait moves too |
| No release can precede the confirmation, because it needs K sites | Seed 910645: sites repeat the shares of an earlier term, and t < K of them suffice. The release was 2.3 s late. | A release waits for the confirmation |
| Allow only for the delay of `Hello` | Seed 91500453: a pause delayed each site's only grant, and the time lost 2.8 s although the wall clock showed them | `Hello.grant_seconds` (1 byte) adds to the latency |
| Take a follower's bound as it is, if the wall clock disagrees | Seed 52000198: it omits the 10 ms of an append, and a release was that late | Add 50 ms |
| Sites' estimates of the leader's clock ignore a jump | By reading, then a test: after a restart, all sites revealed shares for a commit that arrived after the deadline | A grant raises older estimates, and `hello_times` move with the jump |
| Take the wall clock within 1 s above the result of the bounds | Seed 52000834: one of two bounds preceded a jump, and the time lost 3 s. | Take it within that latency above any site's bound too |
| Let only sites' bounds support the wall clock, so that a step of 0.7 s cannot override a follower | It saved no seed. A handshake of 14 s omitted the grant's 50 ms, so the right wall clock was refused (`test_shares_follow_a_delayed_hello`). | Reverted |

Ignoring slow grants would have needed no field. But on slow links no site would have a bound while the first deadlines run, and a wrong wall clock would decide.

The longer messages shift schedules on links of 25 to 50 kbit/s. Seed 7001775 now meets the known issue of several partly cut leaders, and 20179804 no longer does.
Over 20 link rates within 5%, the first failed 1 time before and 4 times after, and the second 12 and 10 times.

## Outages and `max_seconds`

The [earlier entry](../bugs/rounds/outage-uses-max-seconds.md) left two promises in conflict. `max_seconds` is now running time: `OutageChanged` stops it while the study awaits absent
sites, and a jump adds none. Only studies with `max_seconds` log that. A program that waits for a study needs its own timeout.

## A restore's wait for the leases

The log's time, without its jumps, never runs faster than real time. So `restore_time` bounds the lost leader's last grant in every later term.

## Five late releases and early deadlines

The known issues blamed three of these on "wall clocks that differ". `python -m tests.deterministic.timeline SEED` showed three causes.

| Seeds | Trace | Change |
|---|---|---|
| 5099, 2048 | After a pause, the wall clock led the monotonic one by 1.4 and 6.4 s. The leader logged that as a *confirmed* offset, so it started deadlines in the lagging time (2048), and a restart of all processes lost the pause for good (5099) | A step of over 1 s in either direction ends the confirmation. Releases and new deadlines wait until K sites have answered a later barrier, as at the start of a term. A smaller lead counts as a pause at once |
| 113000456, 114000262 | Fewer than two sites had a bound. The new leader subtracted its *predecessor's* offset from its own wall clock, which was 1.8 s behind in the second seed | The leader logs every replica's offset, from the replicas' status messages. Each clock is then compared only with itself |
| 113005077 | Not the wall clocks' difference. A first leader was paused before it committed anything, and kept its time as a bound. The second began the log 5 s earlier, after a step, and the first then jumped by those 5 s | A leader's bound takes only committed times |

Sweeps of new seeds found further cases. The first two were faults of the first version, each in 2 of about 1,000 seeds:

| Seeds | Fault | Change |
|---|---|---|
| 301000194, 301002112 | A site that joined before the confirmation had no bound until its next lease, 2 s later. A step in those seconds was taken for a pause of 7,200 s, or hid an outage | The confirmation is sent to those sites at once, before any deadline starts |
| 301000527, 301001893 | Small steps during an unconfirmed period added up | They count only in confirmed time. Otherwise the confirmation covers them |
| 302001056 | The leader did not log a step of -0.7 s. After its restart, its wall clock still lay above the sites' bounds, and a release was late | It logs an error of 0.25 s in its own offset too |
| 302001140 | The sites' bounds preceded a jump of 0.7 s, so they seemed to refute the next leader's wall clock | Every jump is sent to the sites at once |

Costs: a step of the wall clock delays releases by one round trip, and a forward step of under 1 s shortens the open deadlines by that much. Sites' bounds lag by a round trip, so they cannot tell it from a pause.

It also had a regression. If fewer than two of the reporting sites had a bound, nothing refuted a forward step of most wall clocks (seed 43000808). [Monotonic clocks](#the-replicas-monotonic-clocks) now do.

| Option that was not built | Why not |
|---|---|
| End the term at a step, so that one procedure serves both cases | Every step of a clock would cost a failover |
| Log the sites' wall clocks instead of the replicas' | n numbers per record, from clocks that the consortium does not operate |
| Each follower stores its own offset | It cannot tell live entries from a replay, and an empty disk loses it |
| Extend the deadlines that started during a lag | The leader cannot tell on which side of the pause one started |

## The replicas' monotonic clocks

Six of 17 failing seeds had a step of most wall clocks before the sites had a bound. The replicas' status now has their boot clock and a random process id, and each confirmed `ClockRead` logs those clocks' offsets.
While two of the logged processes still run, the latest of their times replaces the wall clocks' vote. The wall clock still counts if one site's bound supports it, which shows a pause of all replicas.

| Change | Own gain |
|---|---|
| Monotonic clocks replace the vote | Seeds 43000808, 304002087, 304003004, 304003087, 304003138 and 305000126 pass |
| A step back keeps the time confirmed, if two such clocks exist | No release waits a round trip for it. Seed 305001072 passes, but not its second run |

The cost is one record whenever a replica starts, returns or goes out of reach. If all replicas are paused together while no reporting site has a bound, the pause now counts as a step, and a release can be late.
Nothing could be deleted: a single replica, and a restart of all, still need the vote.

| Tried or considered | Why not |
|---|---|
| Confirm a step forward at once, without the sites | All replicas on one paused host give the same readings. A late release is worse than a round trip |
| Follow a follower's clock in confirmed time too | Statuses are up to 0.25 s old. After a pause the leader would log a stale offset, and then jump a second time |
| Jump to the followers' time before the confirmation | It used up the new leader's timers, which a test of the resumption's delay showed |
| Keep the offsets of replicas that are out of reach | Days of drift would look like a pause |
| Let them refute a step forward of under 1 s | The statuses' delay is as large. It still shortens deadlines (seed 304003281) |

## Three more faults, from 20,000 seeds

Of 60 failing seeds from 920000000, 15 had a wrong log time. Eight now pass:

| Seeds | Fault | Change |
|---|---|---|
| 920003991, 920007280, 920016221 | After a restart of all replicas, delayed handshakes put the sites' bounds below the leader's own. It took its own, and lagged by 1.5 to 5 s. A release could have been late | Unless a process has run since a confirmed time, the time is at least the sites' bound plus their latency |
| 920015091, 920018088, 920019765, 920019852 | A single replica's wall clock stepped while only one reporting site had a bound, so the step expired every deadline | The leader's monotonic clock and one agreeing site refute it, as two replicas do. To hide a pause, that site would have to lie |
| 920004845 | Two sites with slow grants were the only ones with a recent `Hello`, so their delay was the median | The median is over all sites with a bound |

In five of the others, the sites' messages are delayed by more than the error, so the leader cannot rule out a pause, and lets the time run ahead. In two, all wall clocks step during an outage before any site has a bound.

## The wait for a lease across failovers

Each new leader waited 15.5 s again before a prune that an absent site had not seen, so a study's end took 23 to 38 s after two failovers. But every grant after a release follows its announcement, under any leader.
The wait now runs from the release's record, or from a later restore or roster. Skipped time does not count, so an outage of all replicas still adds its length.
With two kills of the leader, the last prune of `test_a_failover_does_not_restart_the_wait_for_a_lease` came 25 s after the release, and now comes within 20 s.

## What no code can remove

- If all replicas and all but c sites restart, no monotonic clock spans the outage. An outage of x seconds, and one of x - s seconds with a step of s in every wall clock, then give the same readings
  (seed 39 with a step; the generator draws no steps together with restarts of sites). A step of one clock is outvoted if the new leader reaches two other replicas (seed 303008572).
- A pause after the last reading and before the commit [delays a release](../bugs/log/suspended-leader-clock.md). Sites' heartbeats shrink that interval from the whole deadline to the last shares.

## A sweep of 500 new seeds, from 91500000

Five failed. Seed 91500258 is fixed above. Seeds 91500043, 91500153 and 91500440 abandon an evaluation after two or more cuts of leaders, like the known issue; the first two
pass without this change, and the third was not compared. Seed 91500453 loses 2.8 s between two terms.
That is fixed above too. The sweep was not repeated after the fix, nor run on the earlier code.

## A measured margin

The margin of 1 s and the rule for steps of under 1 s above were later [replaced by measured delays](../bugs/log/fixed-clock-margin.md).
