# What a failover, a handover and an outage cost a deadline

## Problem

Of 2,027 new seeds with a short deadline and leader faults, or with two leader cuts, 39 broke P4 or stalled. Ten of the first twelve had a cut of the leader. Their logs, and the model at 240 sites, showed where the time went:

| Step | Before | Cause |
|---|---|---|
| Notice that some sites are cut | 3.75 s | The gateway pinged a site only after 2.5 s of silence |
| From `Lead` to the release of a ready evaluation | 4 round trips | The results were repeated after `Sync`, and every prepared round was aborted |
| The same for a planned round of over 64 sites | 4 round trips | It was aborted, on the guess that one participant's escrow is always missing |
| The same after an outage of the sites | 4 round trips and more | A barrier that the outage had lost counted as congestion, and plans that were about to expire were sent again |

The guess was wrong: a dropout omits its submission, and still repeats its escrow. It also explains [the slow first release](../bugs/rounds/slow-first-release-after-failover.md), which had two modes,
depending on whether a committed round existed.

## Design

1. **Results come with `Hello`**, so a plan follows `Sync` in the same step. The round trip starts from the handshakes.
2. **A new leader continues rounds.** `RepeatResponses` follows `Lead`. In a planned round of any size, a site repeats its submission and its escrow, and `Hello.plan_round_id` shows who needs the plan. In a prepared round, it repeats its
   acknowledgement, but only if its own shares were routed. So the sites that acknowledge hold each other's shares, whichever leaders routed them. Half of the spare rounds are resumed and the others opened, because a cut leader's last rounds reached nobody.
3. **Small rosters are pinged periodically** (`gateway/probe.py`): every 0.5 s up to 50 sites, and at 100 pings a second up to 225. A follower drops a site two ticks or more before the leader does, so a site that is cut from all replicas rarely moves the leader.
   A ping's timeout grows with the bytes ahead of it. Larger rosters have spare sites, and keep the former timeouts.
4. **After an outage**, barriers from before the K-th connection await no quorum. A round that lacks K sites ends once its first deadline is out of reach and its last is not. Plans wait up to 2 ms per site for the remaining handshakes.
5. **`Sync` yields to the reveal requests** of the committed rounds, for up to 1.5 ms per site. An earlier design had that, and dropped it for the sake of the first plan, which then needed a preparation.

A site repeats only stored bytes, and still accepts one plan per round id. An independent review (a model) found nothing against P0 and P1.

## What each change gains

The 53 seeds that had failed (a biased sample):

| Change, cumulative | Still failing |
|---|---|
| 1 and 2 | 38 |
| A cut noticed after 1.75 s | 22 |
| After 1.25 s, as built. This row also has a later harness | 16 |
| After 1.0 s: no margin between the leader and the followers | 17 |
| Also resigning after 0.15 s instead of 0.5 s. Replicas see sites return at different times, so it was not taken | 13 |
| Also without the 3 s that a leader with K sites waits | 12 |

The model at 240 sites, with the random sampler, one seed per row:

| Measure | Change | Before | After |
|---|---|---|---|
| `campaign.toml` with its pause at 17 s, first 30 s: p99 latency, s | 1 and 2 | 5.92 | 5.25 |
| From the new term to its first plan, s (two runs, with the pause at 55 and 17 s) | 1 and 2 | 2.3 | 1.25 |
| `short_deadline_cuts`, its outage alone: abandoned, excused ones included | 4, with packed shares on both sides | 1,242 | 404 |
| The same at twice the leader's costs | | 4,280 | 3,405 |
| `campaign.toml`: from the pause to a release, s, at the usual costs and at twice those | 5 | 2.84, 3.77 | 2.29, 3.09 |
| The p99 latency of those runs' first 26 s | | 5.37, 7.87 | 5.12, 7.20 |

Real processes on five cores of a loaded machine, with 30, 18 and 18 sites, alternately. The leader is killed, then cut from half the sites, and then all sites are cut for 4 s:

| Measure | Before | After |
|---|---|---|
| From the kill to a release, s | 3.0, 2.4, 2.8 | 3.4, 2.6, 2.8 |
| From the partial cut to a release, s | 5.7, 5.9, 6.3 | 4.4, 3.9, 3.8 |
| Abandoned, and of those unexcused | 146, 6, 140; 0, 0, 1 | 132, 0, 97; 0, 0, 0 |
| Median latency, s | 3.1, 2.4, 2.7 | 4.0, 2.5, 2.7 |

A committed round existed at each kill, so the first row could not improve.

At 240 real sites on 32 cores, one alternated pair each, with all changes of this release:

| Scenario | Measure | 24c7cdb | 7937be9d |
|---|---|---|---|
| `short_deadline_cuts` | Abandoned; P4 violations; failover, s | 8,997; 2,661; 6.8 | 2,628; 0; 5.4 |
| `short_deadline_failover` | P4 violations; failovers, s; p99, s | 0; 6.5 and 3.1; 7.0 | 0; 5.7 and 3.9; 6.2 (on a busy host) |
| `near_k_with_dropouts` | Abandoned; P4 violations | 60; 4 | 103; 5 |

So the first failover of `short_deadline_failover` is still far above 3 s, and that run was not traced. Neither were the five violations near K.

## New seeds

| Seeds | Code | Failed |
|---|---|---|
| A short deadline with leader faults, or two cuts: a sixth of all seeds, without the second run of `run_seed` | Before | 39 of 2,027 |
| | Changes 1 to 3 | 19 of 1,952 |
| | Changes 1 to 4 | 4 of 975 |
| All seeds, from 114000000 and 115000000 | All changes | 9 of 2,600 |
| All seeds, from 110000000, with an earlier checker | Before | 5 of 1,000 |

The last two rows do not differ significantly, and both are far from the goal of 10 in 50,000. Of the 15 failures of the second row that remained after change 4, 12 abandon an evaluation after two to five leader faults in a deadline of 6 or 7 s.
An election takes 0.6 to 1.8 s and a handover 2 s, and a new leader then needs three round trips, or two for a round that reached the sites. In seed 112002596 no term had more than 1.9 round trips with K sites, and in 112003733 none more than 2.8.
Others had more, so not all are impossible: 112010237 needed a new preparation after two wiped sites, and 112002581 was abandoned 1 s early, probably because of its wrong wall clocks.

Seeds 113000456, 113005077 and 114000262 release late, or move the log's time, after too few sites have a bound on that time and the wall clocks differ. That is a documented limit, which the checker does not excuse. They were classified, not traced.

In seed 5099, the leader is frozen for 1.4 s, and a roster change restarts the replicas 0.25 s later and then the sites. The log's time is never corrected, and a release is 0.26 s late. Every barrier answer now has the site's bound, which fixed seed 505, but none showed the lag in time here.

## Wrong guesses and rejected options

- **Results with `Hello` were not enough after an outage:** 1,751 abandonments became 1,738, because the lost barrier still held the plans back.
- **The first plan after `Sync` split every group.** The sites counted as prompt only from the next step, so no cohort looked safe, and the exposure spent rose fivefold.
- **Sending a continued plan once the escrow showed that it was missing** let a later plan overtake it, which sites refuse with an alarm. Hence `plan_round_id`.
- **Continuing rounds first delayed the committed ones**, from 2.5 to 2.8 s, because the leader reads the repeated messages before it answers. Hence change 5.
- **Eight spare rounds instead of four:** 665 and 5,763 abandonments instead of 404 and 3,405. Their escrows compete with the backlog.
- **Followers relay for a cut leader.** Not built. It needs the same detection, and a handover now costs the same one round trip.
- **Sealed shares for a new leader** would finish a committed round in one round trip instead of two. Not built: sites would repeat their pads, the log lacks the key's form, and a site has no bound on a new leader's clock before `Sync`.
  It is the next step, with `Open` after every `Lead`: after an outage, the second wave of plans waits 2.5 s for a prepared round.

## Requests that a reconnection loses

Traces of the failing seeds showed a cause besides the leader faults themselves. A cut that ends resets its connections, and so does a restart of the replicas. A preparation that needed
such a site was aborted, and a new one began only after `Sync`. A leader that started before its sites had reconnected aborted every inherited round at once.

Every new connection is now treated like those at a term's start: `Open`, `Shares` or `RepeatResponses` follows its `Lead`, and the site's logged session is trusted until `Hello`. No message or rule of a site changed.
A handshake that the leader repeats on the same connection, as for a site that is far behind, still gets nothing.

Seconds until the only evaluation's release, with 4 of 4 sites and a round trip of 0.6 s. It takes 3.2 s without a fault. Each row has 11 fault times:

| Fault | Before: mean, maximum | After |
|---|---|---|
| One site's connections are reset | 4.7, 5.8 | 4.3, 5.4 |
| The same shortly after the leader's death | 6.3, 8.1 | 5.8, 6.6 |

A marginal seed passes or fails by chance after any change, so options were compared on *other sequences of draws* for the same scenarios. These are the 12 scenarios that had failed, a biased sample:

| Change, cumulative | Failed |
|---|---|
| Before | 72 of 96 |
| Repeated requests | 67 of 96 |
| Eight spare rounds instead of four in small rosters. Not taken, see below | 65 of 96 |
| No delay of a resignation. Not taken | 42 of 72 |
| A cut noticed after 0.75 s. Not taken | 35 of 72 |

So even a handover in half the time leaves two thirds of these failures. It would need a timeout below TCP's retransmission time, and so hand over on every lossy link.

Seed 7036577 has a deadline of 6 s, and needs sites whose preparation takes 3.7 s. A burst of plans emptied the pool for 2 s. Failures over other draws:

| Spare rounds | 7036577 | 300002516, whose links lack bandwidth |
|---|---|---|
| Four | 16 of 20 (13 before the repeated requests) | 4 of 8 |
| Eight | 5 of 20 | 8 of 8 |
| Four, all with the sessions of restarted sites | 10 of 12 | 6 of 12 |
| **Eight while some site is slower than the K-th, up to about 175 sites** | 4 of 12 | 6 of 12 |

A wrong guess: that the planner overlooked the slow links' lag. Subtracting it from the remaining time did not save the seed, because no round was prepared.

Seed 87035839 was listed as prunes that await "an absent site's lease". The site had been revoked 24 s earlier, and every new leader awaited it again. The wait now runs from the roster's adoption.

After a failover, one site's restart also delayed the prunes of datasets that it is not in (seed 302000114). The state now has a restart time per site.

## Where a real failover's seconds go

`python -m benchmarks.failover_path` splits the failovers of a run. Six runs of `campaign.toml` on 32 idle cores had 2.8 to 3.6 s after the pause, and 3.4 to 4.1 s after the kill.
The measure ends when 90% of the sites have a new release. Seconds after the fault:

| Step | Floor | Measured |
|---|---|---|
| The new term | 0.6 | 0.5 to 0.7 |
| `Lead` arrives | 0.9 | 1.0 to 1.2 |
| `RevealRequest` arrives | 1.5 | 1.7 to 2.1 |
| The first release is logged | 1.8 | 2.0 to 2.4 |
| `Sync` arrives, at the median site | 1.5 | 2.3 to 2.7 |
| The same at the 90th percentile, after the kill | | 3.5 to 3.7 |

So the second failover was not slower at the leader. The kill comes 2 s after an outage of 30 sites ends, and those are more than a tenth. Each needs the settings of the trials that it has missed: 360 kB in the model,
or 1.2 to 1.5 s of its link. That `Sync` waited with all others for the reveal requests, and a late plan of 35 to 62 kB per round followed it.

| Change | Why |
|---|---|
| A site that is in no committed round gets its `Sync` at once | Its link has no reveal request to delay |
| No late plan for missed shares while t < K | Any K sites include t holders without that site |
| The reveal requests wait only while over 15% of the survivors have not confirmed, instead of 5% | Dropouts and 12 slow links always exceeded 5%, which cost 0.1 s to save 20 signature checks per site |
| `RepeatResponses` and `Open` follow `Lead` after 1 ms per site beyond 64, or with the first `Hello` | At 1,000 sites, the leader read their responses for 1.5 s before it sent a reveal request |

The first three together, on the same machine. The runs also differed in another change's variants, so they are not exact pairs, and the three changes' separate gains were not measured:

| | Without | With |
|---|---|---|
| After the pause | 3.22, 3.30, 2.91 | 2.70, 2.80, 3.57 (its election took 1.17 s) |
| After the kill | 3.78, 4.13, 3.83 | 3.01, 3.30, 3.23 |

The kill still misses 3 s. For the returning sites, the floor is the term, one round trip, the settings and half a round trip: about 2.8 s.

| Not built | Why |
|---|---|
| Move etcd's leader away from the leading replica | The model suggested a gain of 0.75 s. But it adds etcd's election to the failure timeout, while [real ones overlap](replica-runtime.md). So both virtual-time simulators overstate a third of the failovers. They were left as they are, to keep the seeds comparable |
| Sealed shares for a new leader | They need every survivor's submission pads, including those of dropouts. Logging them would add about 115 kB to each commit, and replacing them by signatures costs each site 230 verifications per round. The gain is at most one round trip, and none for the returning sites |

`near_k_with_dropouts.toml` has no P4 violation in the model: 94 and 97 abandonments in two seeds, all with fewer than K ready sites.
Nor had one run of its first 80 s on 240 real sites, in time that was dilated six times: 58 abandonments, all excused. The five earlier violations were never traced.

### What still misses 3 s

The first 30 s of `short_deadline_failover.toml` on 32 idle cores, alternately, with one seed per pair. No run abandoned anything or broke a promise.

| Seconds after the kill | 24c7cdb | 6a0505ae |
|---|---|---|
| The first release is logged | Not measured | 2.08, 2.06, 2.06 |
| `failover_seconds`: 90% of the sites have the new leader's first decision | 2.08, 2.17, 2.25 | 3.16, 2.83, 2.18 |
| `failover_release_seconds`: they have a decision about a new release | 2.59, 5.67, 3.26 | 5.31, 4.57, 4.70 |

The last row ends only when a released evaluation *closes*. At 20 s hardly any trial is at its last rung, and prunes await the leases of 36 absent sites. So it probably measures the first promotion, which
needs the search's advice and room for an offer. That was read from the report's code, and not traced. The new code is slower in two of three pairs in both rows.

The delay of `RepeatResponses` has shown no gain. At 1,000 sites on borrowed machines, the reveal requests arrived after 3.8 s in one run without it, and after 4.4 s in one run with it on other hosts. A second run with it had no committed round.

## The last sweeps

| Seeds | Code | Failed |
|---|---|---|
| From 300000000 | b14bab57 | 10 of 3,000 |
| From 304000000 | 5849c49b, with all changes above | 10 of 4,500 |
| From 305000000 | 0a769d5c | 7 of 2,000 |

That is no significant change, and 13 times the goal of 10 in 50,000. The kinds differ: 2 of the first 10 were late releases, and none of the later 17. A seed costs about 1.5 core-seconds, with a flat profile, so 50,000 were out of reach.

| Cause | Seeds | Arithmetic |
|---|---|---|
| A deadline of 6 s, and no term has the two round trips of the shortest finish | 304002474, 304004416 | Their terms had at most 0.5 and 0.6 round trips. Impossible with the present timeouts |
| A deadline of 6 s with two leader faults and a slow link or steps of the clocks | 304000201, 304003281 | Terms of 2.2 and 2.5, and of 4.4 and 2.1 nominal round trips. Not shown to be impossible |
| The K-th site is busy with a training that takes 100 times as long | 304001465 | Not impossible: it needs a preemption |
| Most wall clocks step before the sites have a bound, and the log's time follows | 304002087, 304003004, 304003087, 304003138, 304004026 | The [stated limit](log-time.md), within the first seconds of a consortium. The checker excuses only a step of the leader's own clock, and not the vote |
| Not traced: six abandonments with a deadline of 6 s and leader faults, and one jump of the log's time | 305000026, 305000380, 305000968, 305001072, 305001165, 305001526; 305000126 | |

[Faults in real logs](faults-in-real-logs.md) continues this entry, and has the next steps.
