# What real logs showed about cuts, returns and failovers

## Problem

The reference campaign and all fault scenarios ran on 240 real sites, and their logs were read step by step. The slowest percent of the campaign's releases all follow a cut or a failover, and three scenarios broke P4.

| Run | The log | Cause |
|---|---|---|
| The campaign's cut of 30 sites | A retry left in the step of its abort, and was itself aborted 2.4 s later. 2,469 releases took 7.2 s on average | The round's timeout had expired, but the sites' own had not. So the retry seems to have relied on the cut sites again |
| `short_deadline_failover`, at its cut, with one slow machine | The same for 2.9 s. 783 evaluations expired | The same |
| The campaign's kill, 2 s after those sites return | The first plan left 2.5 s after the term began, against 1.2 s after the pause | The resumed rounds awaited the returned sites, which never had them. The closing rule then awaited a round with those sites |
| `cuts_at_peak` | The term began 2.4 s after the cut | 0.5 s of it is the delay of a resignation |
| `below_k160` | A last attempt was never committed, while a tenth of the sites read its plan 0.6 to 1.1 s late. 8 evaluations expired | Probably its margin: one late site takes its whole group. The plan's record was not kept |
| `near_k_with_dropouts`, twice | 3 and 5 evaluations expired after the return | The 160th result came about 3 s before the deadline, and the returning sites ran 1 to 3 s behind. **Not fixed** |

## Changes

None changes a message or a rule of a site. They affect only when and with whom the leader plans, which a lying coordinator always chose freely.

| Change | Own gain |
|---|---|
| A site whose silence aborted a round does not count as responding until its next message | One failed plan instead of two, in its test |
| A resumed round awaits no site whose `Hello` lacks it | The first plan leaves at 1.2 and 1.5 s of the term, instead of 2.3 and 2.6 s |
| A partial evaluation with spare groups awaits no round with returning sites | None by itself after a failover, because no round was prepared. A return alone was not measured |
| A leader whose sites have all just gone silent hands over at once | 0.5 s. The followers notice such a silence 1 s before it does |
| An attempt without time for a retry takes all the margin that raises no weight | `short_deadline_cuts`, one seed: 2,277 abandonments instead of 2,447, and 0.33% of the exposure instead of 0.31% |

The figures are in virtual time, with the random sampler. For the second and third rows, the campaign's cut was moved to 14 to 24 s and its kill to 26.3 s. With rows 2 to 4 and the [earlier advice](release-path.md#refilling-the-slots-sooner-again), over 34 s and two seeds:

| | Before | After |
|---|---|---|
| Releases | 65,908; 64,329 | 68,786; 68,693 |
| p99 latency from 12 s on | 6.88; 6.91 | 6.51; 6.27 |
| Releases that took over 5.5 s | 6,054; 4,058 | 4,940; 4,531 |
| `failover_release_seconds` | 4.32; 3.50 | 5.42; 3.74 |

The last row got worse, see below.

One real run of the campaign on 32 idle cores, before and after, with the same seed. The second also has the other changes of this release:

| Seconds | Before | After |
|---|---|---|
| From the term after the kill to its first plan | 2.46 | 1.27 |
| p99 latency: before the faults; overall | 4.4; 6.2 | 3.9; 4.9 |
| `failover_release_seconds`, the longer one | 2.9 | 3.1 |

Reruns of the fault files had hosts that took 2 to 29% of the time. `short_deadline_failover` had no violation in one, and 1,284 in another: the leader was killed while it lagged with a backlog of 7,275 evaluations.
`near_k_with_dropouts` had one, with the same pattern as before. `below_k160` was not checked again.

## What lost

| Option | Result |
|---|---|
| A round does not await members that were overdue at its plan and silent since (`experiments/unawaited_silent_members.patch`) | Mean latency around a cut: 3.06, 2.99 and 3.23 s instead of 3.17, 3.24 and 3.04 s. Seed 7036577 then failed. The first change removes the cause instead |
| The same for every member that was silent since the plan | It aborted rounds whose links had only slowed down |
| Repeated results count from `Lead`, so that a term's first plan takes the whole backlog | One round of 7,869 instead of two: a mean of 4.01 s instead of 3.94 s, and 1,739 releases over 5.5 s instead of 1,347 |
| Offers at the full rate while no round is prepared | 1 to 2% more releases in 36 s with two faults. But that throttle was all that spared the lagging sites of `near_k_with_dropouts` |

## What `failover_release_seconds` measures

It ends when 90% of the sites have a *decision* about a new release. In `short_deadline_failover`, prunes await the leases of the cut sites, and hardly any trial is at its last rung. So it ends with a promotion.

| Seconds after the kill, in one real run | |
|---|---|
| The first release is logged. Its 595 slots are refilled in that step, from earlier advice | 2.07 |
| The second release frees slots, and trials of the first are promoted | 2.81 |
| 90% of the sites have the first release, behind `Sync` and a plan of 4,747 evaluations | 2.88 |
| They have that promotion | 3.40 |

So a release reaches the sites within 3 s, and the figure also needs a second release and the search's choice. That is why it spans 3.4 to 5.3 s with the same code, and rises when slots are refilled sooner.
Holding slots back for a promotion would lower the figure, and slow the campaign.

## The failing seeds

All have a deadline of 6 s. A new leader needs two round trips for a committed round, and three otherwise.

| Seed | Arithmetic | Verdict | Other draws that fail, of 10: before, after |
|---|---|---|---|
| 305000026 | The term begins 1.38 s before the deadline, and a round trip takes 0.72 s at 70 kbit/s | Impossible with the present timeouts | 7, 7 |
| 305000380 | K sites have reached the second leader only 0.06 s before the deadline | Not shown | 10, 10 |
| 305000968 | The second leader is cut after 0.52 s, and the third has 0.18 s | Was impossible | 9, 1 |
| 305001072, second run | Two terms of 1.85 and 2.1 round trips, with four steps of all clocks | Not shown | |
| 305001165 | All replicas restart 0.1 s before a step of 5 s, and the sites have no bound | [The stated limit](log-time.md#what-no-code-can-remove) | |
| 305001526 | A second cut resets the preparations, and the next takes 2.6 s at 30 kbit/s | Not shown | 4, 3 |
| 304003281 | The term has 1.26 s, less a step of 0.7 s, and two round trips take 1.5 s at 40 kbit/s | Impossible with the present timeouts | 6, 6 |
| 51000767 | Four partial cuts, and three leaders in turn lack a site that the evaluation needs | Not shown | 10, 10 |
| 523000106 | The first leader is cut, and the second dies in the round trip after its commits. The third begins 0.13 s after one deadline, and 0.65 s before the other | Not shown: the second had 4.4 round trips | |
| 524000026 | Four kills in 1.8 s, and no leader has K sites until 1.3 s after the deadline | Impossible with the present timeouts | |
| 84020608 | Two cuts and two steps. It now passes by chance | | 6, 6 |

One of the first 768 seeds from 51000000 failed before these changes.

## Next steps, by their value

1. Returning sites get `Sync`, their trainings and about eight `Open` at once. Pace the openings by those sites' lag while an evaluation needs them.
2. Followers that relay for a cut leader would remove the 2 s of a handover, which most failing seeds contain twice.
3. Finish a committed round after a new roster's adoption, which ends the wait of 10 s. Sites would have to keep the former roster's rounds beyond `Sync`. A shorter wait would only lose more such rounds.
4. A [needless handover](../bugs/rounds/needless-handover.md) needs the leader to tell the followers which sites it doubts, so that they ping those before its timeout.
5. Let the simulators overlap etcd's election with the failure timeout, as measured.
