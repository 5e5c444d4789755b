# Last attempts: near K, after an outage, and under a slow leader

## Problem

With 240 real sites, [three files still broke P4](where-the-time-goes.md#further-runs-of-the-hard-cases-while-the-fixes-were-made), and none did in virtual time. The model lacked two things: a leader that
slows down *after* its deadlines have started, and the seconds that a returning site needs for its `Sync`. With those added, it shows the same logs.

| File | The log | Cause |
|---|---|---|
| `short_deadline_failover` | The leader's steps took 1.2 to 2.6 s. It kept offering, and planned retries with a margin that assumed another retry | "Time for a retry" used the shortest round trip, and the window shrinks only when a late round has ended |
| `near_k_with_dropouts` | An evaluation with a margin of 3 shared two rounds with one of margin 0, and lost both to a dropout | With three prepared rounds, the division by margin came last and had no room |
| | No round was prepared for 1 to 2 s, although 200 sites had answered | Both phases of a preparation awaited every needed site, and the returning ones answer over 2 s |
| | In the model, rounds of 1 to 7 last attempts took every round for 8 s, while 3,000 safe evaluations waited | An empty pool shortened the interval to a round's link time, which kept the pool empty |
| `below_k160`, `exactly_k160`, `short_deadline_cuts` | 1,300 to 2,100 offers left with each plan of the backlog | The K-th answer to a barrier was prompt, so nothing looked congested |
| `overload` | Each plan left as its round was prepared, 7 to 8 s after the opening | Fixed costs: see below |

A returning site's `Sync` had 376 kB, or 1.5 s of its link. Of those, 349 kB were settings at 1.6 bytes each, and two thirds of these belonged to waiting trials.

## Changes

None changes a message or a rule of a site.

**A slow leader.** `short_deadline_failover` in virtual time, to 32 s, with the random sampler. The leader's costs rise 3 to 3.5 times at 7 to 14 s. Evaluations abandoned against P4, for five seeds:

| Variant | Violations | Releases in all |
|---|---|---|
| Before | 291, 3,338, 378, 0, 1,425 | 149,000 |
| Alone: no offers while congestion leaves over 64 evaluations no time for a retry | 7, 25, 2, 4, 684 | 142,000 |
| Alone: the time for a retry includes the congestion, so last attempts begin sooner | 87, 179, 3, 0, 1,437 | 156,000 |
| Both, with 64 offers per batch instead of none | 0, 134, 3,564, 4, 4 | 137,000 |
| Both, and also after a failover or a return | 0, 0, 0, 4, 4 | 141,000 |
| **The same, but with two offers per study every 3 s** | 0, 4, 45, 4, 4 | 137,000 |

These five runs chose the variant, so the last rows are optimistic. Without any offer, three real runs of the short deadlines on slow processors had no violation, but every study stalled for 8 to 20 s in all. Earlier last attempts raised the highest exposure from 0.4 to 1.6% of the budget to 0.4 to 1.1%, which is no change.
**Wrong guess: a few offers cost little.** Any training makes all 240 sites report four times a second, and those reports are the leader's largest load. So only an uncongested leader sends those offers with every plan.
An [earlier attempt](../bugs/rounds/late-in-fault-scenarios.md) stopped the offers too late, since its horizon ignored the congestion.

**Returning sites.** 70 of 240 sites are cut for 13 s, with 5% dropouts and deadlines of 14 s, and each needs 1.5 to 2.4 s for its `Sync`. These are the abandonments with a deadline of 6 s or more after the cut's end, over 15 new seeds.
From about 8.5 s on, the checker would not excuse them.

| Variant | All | From 8.5 s | From 9 s | Releases per run | p99, s |
|---|---|---|---|---|---|
| Before | 791 | 214 | 52 | 11,806 | 7.1 |
| All changes | 554 | 112 | 36 | 11,154 | 6.8 |
| Without expedited preparations | 631 | 183 | 70 | 11,199 | 6.8 |
| Without the bound on the rate of rounds | 559 | 145 | 44 | 11,220 | 7.5 |
| Without the division of last attempts by expected releases | 560 | 76 | 0 | 11,295 | 6.9 |
| **Without a wait for a margin after the K-th result** | 518 | 106 | 30 | 11,092 | 7.0 |

The wait gained nothing, and is in `experiments/last_attempts_await_a_margin.patch`. The division shows no gain here either: it stays for the real log above, which has few evaluations at stake, while this scenario has hundreds.
The bound on the rate removed the starvation, which had broken P4 for 51 and 9 evaluations in 2 of 25 other seeds. **The changes cost 6% of the releases near K**, mostly by the fewer offers.

**A failover's first steps.** Under load, a step now ends once it has the term's first `Lead`, or a round's first reveal requests. At 1,000 real sites, offers had delayed those by 0.2 s, and `Sync` by 0.9 s. Its own gain was not measured.

**The reference campaign is unchanged.** Its first 34 s in virtual time, with the cut at 12 s and the pause at 22 s, five new seeds: 331,971 releases with all changes and 332,215 without, and a mean p99 of 6.03 and 6.02 s.
The offers resume 0.3 to 0.6 s sooner after the pause. So nothing here brings the [release path](release-path.md) nearer to its limit.

## What lost

| Option | Result |
|---|---|
| End a preparation as soon as one urgent evaluation has K of its sites | The round was used without the returning sites, 0.2 s before they answered: 70 late abandonments instead of 27 |
| When rounds are scarce, the largest goes first once it has waited | No gain beside the bound on the rate, and it takes the only round from the last attempts |
| The interval of plans yields to every last attempt (`experiments/interval_yields_to_last_attempts.patch`) | After an outage of all sites, 26,458 abandonments in five runs instead of 24,601 |
| Six rounds instead of three in a congested pool (`experiments/larger_congested_pool.patch`) | `overload` had 0, 0, 15 and 0 violations instead of 57, 0, 1 and 91. But the changes for a slow leader did as well, and with it seed 7036577 failed |
| No openings while a round near its deadline is in flight | 85 of 140 draws of the failing seeds with slow links, with and without |

## `overload`

On one slow core, an empty round took 5 to 12 s of a deadline of 17 s. The replicas and etcd used 56% of the core while nothing was released, and the sites run at a lower priority. No admission helps there: two runs broke P4 for 3,707 and 6,899 evaluations.
On two cores, rounds take 2 to 5 s, and the window swings between 200 and 11,000 evaluations, because most of that time is fixed. The violations come when a site's process stalls at a peak.

## The final source, 02f3774d

**On new seeds, the gain under a slow leader is far smaller than above.** The same five slowdowns, with three new seeds each:

| | d9386c1e | 02f3774d |
|---|---|---|
| Violations | 12,952 | 6,673 |
| Runs with any; with over 1,000 | 13; 3 | 11; 1 |
| Releases | 450,661 | 415,807 |

**Real processes**, with the replicas and the sites on separate machines. Their processors and the time that their hosts took differ, so the columns are no pairs. Evaluations abandoned against P4, per run:

| File | d9386c1e | With some of the changes | 02f3774d |
|---|---|---|---|
| `near_k_with_dropouts` | 2, 1 | 0, 6, 2, 1, 0, 0, 4, 8, 8, 5 | **6, 1** |
| `below_k160` | 0 | 77, 50, 0, 246 | **1** |
| `exactly_k160` | 0; 136 on a slightly later source | 20 | 0 |
| `short_deadline_cuts` | 0 | 186, 308, 0, 0, 0, 0 | 0 |
| `short_deadline_failover` | 0, 0 | 0, 0, 0, 0, 1 | 0, 0 |
| `overload` | 48, 0, 0, 7, 405 | 57, 0, 1, 91, 0, 0, 15, 0; stopped early: 0, 1, 1, 2,367, 21, 0, 0, 0 | 0, 0, 0 |

The other eleven files had none on 02f3774d. **Near K, the real runs show no gain.** At the return, even rounds without those sites take 2 to 4 s, probably because they share their cores.

**Large rosters**, in virtual time, over 300 s with 200 concurrent trials and the random sampler: three new seeds each at 1,300, 2,000, 3,000 and 4,096 sites abandoned nothing. Neither did three at 4,096 with 5% dropouts.

**139 of 50,000 seeds from 930000000 fail**, none of them P0 to P3. The goal was 10. Before these changes, 60 of 19,600 failed, or 153 in 50,000, so that is no significant change.
`python -m tests.deterministic.slack SEED` compares the best interval in which a leader reached K ready sites with the round trips that a release needs.

| Failure | Seeds |
|---|---|
| An abandonment that no interval had time to prevent | 29 |
| An abandonment with less than one round trip of slack | 24 |
| An abandonment with more. The bound ignores bytes, dropouts, restarts and preparations | 58 |
| The log's time runs ahead by 1 to 60 s after steps of the wall clocks, or delayed messages | 14 |
| It lags: by 1 to 3 s in three seeds, and by a whole outage before any site had a bound | 4 |
| A served time has the wrong offset, after a step and a crash at the first record | 1 |
| An abandonment is logged late | 5 |
| Restarted sites lack a committed round's shares | 3 |
| A stall | 1 |

Of the 111 abandonments, 109 have a study with `deadline_base_seconds = 5`, and 89 have two or more faults of the replicas or changes of the roster. Of the 82 with slack, 44 have links below 0.3 Mbit/s or degraded ones.
The 29 impossible seeds, with their available and required seconds: 930000821: 3.07, 3.22; 930002393: 0.71, 1.20; 930004602: 8.17, 8.60; 930005839: 0.97, 1.19; 930008810: 0.12, 1.20; 930009134: 2.77, 2.80; 930009836: 0.11, 0.20; 930010910: 0.93, 1.47; 930011995: 3.14, 3.22; 930014172: 2.33, 3.24; 930016264: 0.20, 0.30; 930017086: 1.91, 2.96; 930019383: 0.25, 0.60; 930023039: 0.76, 1.20; 930023704: 0.10, 0.40; 930026516: 3.93, 4.07; 930028536: 1.18, 1.20; 930028651: 1.26, 1.80; 930031761: 1.12, 1.20; 930032468: 0.11, 0.30; 930037029: 1.02, 1.18; 930038894: 0.74, 1.20; 930040349: 1.06, 1.20; 930040941: 0.72, 1.80; 930041346: 2.27, 2.32; 930042748: 2.12, 3.21; 930046244: 1.49, 1.84; 930048031: 0.90, 1.20; 930049027: 1.69, 1.80.

## Next

1. **Ranks by margin.** [Deadline ranks](expiring-evaluations.md#deadline-ranks) already keep a part of a round masked. If sites confirmed and locked only from a rank on, a short cohort would abort no other, and one round would replace six near K. That changes the argument for P1.
2. A `Sync` without the settings of waiting trials would return a site 1 s sooner.
3. A new leader needs two round trips for a committed round. Several failing seeds miss their deadline by less than one.

## The planner's own formulas

`RoundPlanner._select_planned` stops waiting for a margin about three round trips before a deadline, by a formula of its own. In seed 970039369 it waited 1.2 s of the last 3.9 s, and a failover took the rest.
122 scenarios that had broken P4 ran with three new draws each. They were chosen for failing with the present rule, which favours any change.

| The wait ends | Failing runs of 366 | Evaluations against P4 | Side effects |
|---|---|---|---|
| **As now** | 201 | 606 | |
| `Barriers.retry_seconds` before the deadline (`experiments/unbatched_last_attempts.patch`) | 177 | 509 | Two runs and seed 11 commit a round with exactly K share holders, just before one with more is prepared, and lose it to a dropout. The mean exposure in `failover` rises from 0.56 to 0.66%. `test_few_offers_leave_while_returning_sites_catch_up` fails |
| Four phases before it | 191 | 558 | That test fails too |

Both variants also had the [rule for silent sites](../bugs/rounds/returning-site-hides-silence.md). Each exchanges one kind of loss for another, so neither was taken.
The other formula, in `plan_rounds`, is the least time in which a round can end. An estimate in its place would refuse attempts that can succeed.
