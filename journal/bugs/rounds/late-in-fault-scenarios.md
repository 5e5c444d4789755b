# The fault scenarios break P4 (open)

Found by the promise checker (independent-promise-check.md): in `short_deadline_cuts` 0 to 31 evaluations a run, one each in `degraded_links` and `near_k_with_dropouts`,
and thousands in `overload` on one core. The changes of journal/bugs/testing/failing-seeds.md apply here too, but none is known to remove a violation of these files.

## All 17 files on 39bb7f8

Each file ran once, unchanged and to its end, with real processes on one machine: those with 240 sites on 22 dedicated cores, `overload` on 2, and those with 12 sites on 8 shared ones.
No run broke P0 to P3, raised an alarm or lost a process. *Violations* are the abandonments that P4 does not excuse, and *stalls* the entries in `report.json`.
*Traced* means that a model read the rounds or trainings in the sites' traces. Times of messages are those at the sites, 0.3 s from the leader.

| File | Releases | Abandonments | Violations | Stalls | Cause | Evidence |
|---|---|---|---|---|---|---|
| `leader_faults` | 120,389 | 0 | 0 | 0 | | |
| `cuts_at_peak` | 140,236 | 0 | 0 | 0 | | |
| `disconnected_leader` | 226 | 0 | 0 | 0 | | |
| `mixed_epochs` | 94 | 0 | 0 | 0 | | |
| `rolling_restart_whole_groups` | 63 | 0 | 0 | 0 | | |
| `rolling_restart` | 0 | 0 | 0 | 0 | No group is whole, so the study waits until the time limit, and the run exits with 1 (`test_a_study_runs_on_k_sites_without_whole_groups`) | As its file states |
| `below_k60` | 369,146 | 14,290 | 0 | 0 | An outage leaves K - 1 sites | Excused by the checker; the cause is inferred from the file |
| `below_k160` | 368,096 | 13,078 | 0 | 0 | An outage leaves K - 1 sites | Excused by the checker; the cause is inferred from the file |
| `exactly_k60` | 374,857 | 11,665 | 0 | 0 | An outage leaves K - 1 sites | Excused by the checker; the cause is inferred from the file |
| `exactly_k160` | 370,677 | 11,807 | 0 | 0 | An outage leaves K - 1 sites | Excused by the checker; the cause is inferred from the file |
| `budget_exhaustion` | 63,772 | 75 | 0 | 0 | Sites with spent budgets decline. Another 6,927 evaluations were cancelled | Excused by the checker; the cause is inferred from the file |
| `replica_loss` | 117,774 | 0 | 0 | 1 | A: 32 evaluations at one site | 3 traced, the rest inferred |
| `degraded_links` | 140,942 | 0 | 0 | 1 | A at up to 47 sites, and B at 2: 2,634 evaluations | Traced |
| `overload` | 170,179 | 0 | 0 | 22 | C | Delays traced, cause inferred |
| `short_deadline_cuts` | 140,162 | 7,523 | 1,335 | 0 | D: 1,181. E: 152. F: 2 | Traced, except one of F |
| `short_deadline_failover` | 138,344 | 1 | 1 | 0 | E | Traced |
| `near_k_with_dropouts` | 84,510 | 62 | 4 | 0 | F | Traced, except one |

Before 0.3.0, `exactly_k60` and `exactly_k160` had 8 stalls each, and `budget_exhaustion` had 4 ([the fixes](stalled-studies.md)).
`short_deadline_cuts` had 0 to 31 violations on 32 cores. The versions then ran it alternately on 22 cores of an otherwise idle machine, each with its own checker:

| Measure, per run | 0.3.0 | f975e65 |
|---|---|---|
| Seconds that the cores waited for the host | 1,118 (stopped at 260 s), 120, 2 | 188, 1, 3 |
| Violations | No result, 1,012, 217 | 962, 1,006, 981 |
| All abandonments | No result, 7,586, 5,139 | 8,164, 7,905, 7,218 |
| Stalls | No result, 17, 0 | 0, 0, 0 |

Both versions break P4 there. [A second comparison](#is-it-a-regression) traced the difference.

**A. A promotion during a ledger write** blocked the trial's next rungs at that site. [Fixed](promotion-during-ledger-write.md) after these runs.

**B. A link's backlog (open).** A rerun of `degraded_links` on f1218eb, with the fix of A, had no abandonment and one stall: 1,365 evaluations at 18 of the 48 degraded sites.
The degradation ended at 32 s, and the checker allows 5.6 s. At three traced sites, the queued messages arrived at the degraded pace until 34.8 s, and the rest by 35.6 to 37.0 s.
They ended with a `Lead`, since the leader stops sending to a site that is two hard timeouts behind. A site charges nothing during a handshake, which took 1.8 to 2.2 s.
The trainings started at 37.6 to 39.5 s, at most 1.9 s late. Without the handshake, a slow link's backlog would have no bound.
Test: `test_a_slow_link_delays_no_training`. Its backlog alone exceeds the limit, and its control has a link that keeps up.

**Later.** The delay after the link's recovery was the virtual link's: queued bytes kept their old rate, so the site read at 2 kbit/s for 15 s more. With a queue that drains at the current rate,
it trains the newest offer 2.1 s after the recovery (`test_a_site_trains_promptly_after_its_link_has_recovered`). Of 12 late trainings, 3 remain, and those start *before* the recovery.
The relay of real simulations and the model's links still keep the old rate, which explains 2.8 s of the run above. That run was not repeated.

**C. Overload (open).** The processes used 1,073 of the 1,290 CPU seconds, and without a round trip the checker allows only 2 s.
99,876 evaluations started late at some site: at four sampled sites, each did start, at most 1.6 s for the delivery plus 3.8 s after it.
2,361 deadlines started late, all of offers from the first 100 s, and at most 10.8 s after the offer. Each of the 20 studies had 395 to 443 s of gaps between offers, of at most 16.6 s each.
Admission delays both on purpose while rounds are slow, here 3 s at the median. Test: `test_an_overload_delays_no_deadline_and_no_offer`, with a slow link instead of a slow core.

**D. An evaluation that expires before the commit aborts its whole round (open).** After the outage of 50 to 54 s, the sites had synchronized by 59 s. A plan of 59.6 s had 2,325 evaluations,
with deadlines from 61.2 to 63.6 s and cohorts of 184. 239 sites submitted, but the round ended without a commit at its first deadline. The next plans came at 62.0 s, too late for a retry.
A simultaneous round of the same size ended at 63.5 s, so many of the 1,181 would have been late anyway.
The packing already separates the evaluations that may expire from the rest, but not from each other. [Finer classes lost](#failed-attempts-for-cause-d).
Committing the expired evaluations too would let the leader compute abandoned totals.
Test: `test_an_expiring_evaluation_costs_no_other_its_deadline`, whose control passes without the shorter deadline.

**E. A leader fault in a closing window of 8 s (open).** In `short_deadline_cuts`, the cut came at 20.0 s, the next leader's plan at 25.5 s and its commit at 27.4 s, for a deadline of 27.7 s.
The sites rightly withheld their shares. In `short_deadline_failover`, the pause came at 45.0 s, the plan at 48.9 s and the commit at 50.7 s, for 50.8 s. The next section has the arithmetic.

**F. The needed sites report late after an outage (open).** In `near_k_with_dropouts`, the outage ended at 60 s, and its sites synchronized at 64 to 66 s. A round with them was prepared by 67.2 s, and committed at 69.4 s,
the deadline of three evaluations. The fourth was due at 68.9 s and never planned, probably because that round had no time for it.
In `short_deadline_cuts`, two evaluations had K reports only 4.7 and 4.4 s before their deadline. One lost its first round to three dropouts, and its retry was too late. The other had 162 sites and was never planned; why was not traced.
Test: seed 84020608 of `test_a_schedule_keeps_p4_without_a_stall`.

## Is it a regression?

0.3.0 and f1218eb ran `short_deadline_cuts` alternately on 22 cores, while other work used the machine's disk and its other cores.

| Measure, per run | 0.3.0 | f1218eb |
|---|---|---|
| Seconds that the cores waited for the host | 293, 442, 372 | 373, 293, 211 |
| Violations, by each version's checker | 287, 238, 459 | 3,419, 0, 903 |
| Abandonments after the leader's cut | 201, 0, 6 | 3,131, 0, 7 |
| Abandonments after the outage | 5,992, 8,664, 5,492 | 5,391, 7,078, 7,287 |
| Studies with a stall | 0, 39, 35 | 0, 40, 0 |
| Duration, s | 172, 152, 154 | 149, 180, 167 |
| CPU seconds of the replicas | 149, 149, 146 | 166, 166, 162 |
| Of their workers | 288, 298, 286 | 348, 341, 345 |
| Of the sites | 1,124, 1,170, 1,170 | 1,189, 1,208, 1,169 |
| From the new term to its first plan, s | 2.1, 2.1, 2.2 | 2.9, 2.4, 2.5 |
| First plan after the outage, at s | 58.0, 57.8, 58.2 | 58.4, 57.5, 58.4 |

- **The recovery from the outage is the same.** The first plans leave at 58 s and the next at 60 s, for a release at 61.6 to 63.1 s. The checker excuses the deadlines until about 61.8 s.
  Offers leave in batches of up to 1,000 evaluations with one deadline, so a run's violations are the one or two batches that fall in between. That is cause F, and sometimes D.
- **The duration is chance.** Most trials have ended by 110 s. The rest is a few confirmations of 40 to 45 s each, and a run is longer if a study needs a further one.
- **A failover is 0.3 s slower**, in the two runs with comparable waits. The replicas use 11% more CPU time, and their workers 18%. In the model's profile of a new term, the leader's work is 10% higher,
  spread over its functions, and the restarted searches take twice as long. In the third pair, `Sync` reached the sites 0.2 s later, and they took 0.1 s longer to report. No single fix accounts for it, and none was undone.
- **The run with 3,419** lost 5 to 7 of its cores to the host from 24 to 31 s. Its first rounds after the failover took 3.5 s until their commit. It then planned nothing from 30 to 34 s with idle cores. [The model has such gaps too](#slow-failovers).

## Slow failovers

One campaign at 240 sites took 7.7 s from a leader fault to a release, instead of about 3.5 s. Its logs were not examined, so these are candidates and no diagnosis:

- **An unconfirmed term** added 4.2 s. That wait was new since 0.3.0, and [is fixed](../log/unconfirmed-term-delays-failover.md).
- **No round was committed at the fault.** In two models of that campaign, that holds for 4 and 5% of the time. The first round that a new leader commits is released 4.9 to 5.5 s after the fault,
  and an inherited one after 2.5 to 3.5 s.

With 24 real sites on 6 cores, 16 failovers took 2.4 to 3.7 s, and broke no promise. Eight of them had that fix.
When this version and 0.3.0 shared 3 cores, they took up to 23 and 18 s, and broke P4 for 217 and 276 evaluations.

For the 4 s without a plan, the model ran `short_deadline_cuts` with six or ten times the leader's costs from 25 to 31 s. 0.3.0 and 8b5c106 behave alike:

| Measure | 0.3.0 | 8b5c106 |
|---|---|---|
| First plan after the leader's cut, at s | 24.74 | 24.74 |
| Gaps between plans at six times the costs, s | 30.4 to 36.3, 36.3 to 39.8 | The same |
| Abandonments at six and ten times | 3,969, 6,918 | 3,933, 6,941 |

In the first gap, a barrier lacks its quorum. In the second, the leader is idle from 38 s: it computed the interval between plans during the congestion, and keeps it.
That fits the real run's idle cores. It cost no abandonment once the congestion had passed, and planning sooner [had shown no gain](#failed-attempts-for-cause-d), so it stays.
The equal first plans also show no new wait in the scheduler. The model has fixed costs, so the slower real failover is still attributed to CPU time.

## Failed attempts for cause D

1. **Divide by deadline** (`experiments/rounds_by_deadline.patch`). While prepared rounds are left, a last attempt shares its round only with evaluations that have at most 1.5 times its remaining time.
2. **Divide without a further round.** The same division takes the place of the one between retries and first attempts.
3. **Omit the hopeless**, together with 1. A plan leaves out what has less than the measured round trip and two of the shortest.
4. **Plan sooner.** The interval between plans ends early for an evaluation that has no time for a retry.

The model ran `short_deadline_cuts` at one to three times the leader's costs. Its process forked at each fault, so that every variant continued the same state. These are all abandonments:

| Variant | Pairs | After the leader's cut, unchanged | Changed | After the outage, unchanged | Changed |
|---|---|---|---|---|---|
| 1 | 24 | 7,640 | 5,747 | 102,111 | 103,447 |
| 2 | 12 | 3,822 | 3,600 | 57,968 | 57,968 |
| 3 | 12 | 3,818 | 4,119 | 44,143 | 48,612 |
| 4 | 12 | 3,818 | 3,817 | 44,143 | 44,305 |

Real processes then met an outage of 4 s every 25 s, and the leader changed its variant for each. All runs were short of CPU time, and the periods are not paired:

| Released / abandoned | Unchanged | 1 | 1 and 2 |
|---|---|---|---|
| 36 sites at 0.6 Mbit/s, 8 outages each | 41,418 / 10,888 | 48,548 / 15,905 | 48,660 / 17,794 |
| 240 sites, 3 outages each | 13,317 / 4,645 | 17,782 / 14,333 | 18,266 / 12,100 |

Single outages ranged from 190 to 10,403 abandonments, so this does not prove harm, but it shows no gain. The division probably loses because it uses up the prepared rounds that the next plans need.
Variant 3 discards evaluations that would have been in time, since the measured round trip includes a backlog that has passed.

In 938 seeds with short deadlines, variant 1 changed no count. It does not fix the test either, whose leader has only one prepared round. Letting the later evaluations wait for
another round abandoned 8 more in two seeds, and saved none. Nothing was adopted.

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

## Earlier measurements

With 12 sites, 3 replicas, real TCP at 600 ms and 2% packet loss, 150 s had one term, no stall and no abandonment.

One run of `short_deadline_cuts` on b7bfb75, on 25 cores beside other tests, broke P4 for 1,744 evaluations. Later comparisons showed no regression:

| Run | 0.3.0 | With the fixes |
|---|---|---|
| Real processes on 32 idle cores, first 80 s, alternated: violations by each commit's own checker | 95, 14, 229 | 12, 17, 6 |
| Virtual time, first 75 s, seeds 1 to 5: all abandonments | 1,627, 2,163, 1,520, 1,142, 1,701 | 2,159, 1,672, 1,704, 705, 1,874 |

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
