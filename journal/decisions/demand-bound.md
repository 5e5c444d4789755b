# One bound on admission

## Problem

Five limits decided how many offers left and how many deadlines started: two formulas in `count_free_deadlines`, `_EARLY_OFFER_COUNT`, `_has_urgent_backlog`, and a pace that followed its own output.
Nobody knew which one bound. Seconds by binding limit, from a probe of every admission step on bdeb120b:

| Run | Nothing but the studies | Pace | Deadlines | Urgent backlog | Offers in flight, or congestion |
|---|---|---|---|---|---|
| Reference campaign, real, 191 s | 163 | 28 | 4, with the next two columns | | |
| `short_deadline_failover`, real, 215 s | 69 | 57 | 10 | **82** | 6 |
| `overload`, real, 2 cores | 23 or more | 60 | 443 | **407** | 369 |

So the reference campaign was bound only in its first 10 s. With deadlines of 12 s, `_has_urgent_backlog` bound without any fault, because it counted evaluations that were already in a round. The pace then followed the throttled rate,
half of the slots stayed empty, and 37 studies stalled.

## The rule

An evaluation is *due* when its deadline leaves only the time for a retry, or at half of a shorter deadline. For every horizon, those that are due within it may take half of it at the measured rate, plus 64.

- **Offers** count as if their deadlines started now, so an offer has room for its deadline. While any horizon is overloaded, only a few leave, once per heartbeat.
- **The rate** is the size of a round that ends within two round trips and 2.5 s, divided by that time. The round trips count as fixed, and one round shows at most four times what was in flight. `DeadlinesStarted` logs it for the next leader.
- **The pace** is twice that rate, and at least 4,000 a second.
- **Until 1,700 evaluations are released**, the rate is a guess. The links' measured rate then bounds it, and offers, but not deadlines, may assume four times the guess.

`Barriers.estimate_attempt_seconds` says whether an attempt still fits, by its number of phases. Two exceptions remain in `planner.py`. The test for a hopeless attempt uses the bare round trips, which are a lower bound.
The batching of risky first attempts keeps its own limit: with the time for a retry instead, seeds 11 and 10000000001 broke P4. `base_round_trip` is the minimum of the last 32 s with answers, so it follows a lasting rise.

## Options

Virtual time: 48 sites, 10,000 concurrent trials, deadlines of 12 s. At 13 s seven sites are cut, at 14 s the leader's costs rise, and at 22 s it is killed. *Losses* are abandonments against P4, and *gaps* a study's mean seconds in periods of over 5.6 s without an offer.

Seeds 1 and 2, with costs of 1, 7, 10 and 13 times, chose the form:

| Variant | Releases | Losses | Gaps |
|---|---|---|---|
| bdeb120b | 245,485 | 6,047 | 54 |
| Due one round before the deadline | 329,129 | 15,449 | 35 |
| **Due one retry before it** | 282,561 | 5,444 | 89 |
| The same, and no part of a round counts as fixed | 227,719 | 1,934 | 75 |

The gaps led to the few offers per heartbeat. Seeds 3 to 5, with costs of 1, 6, 8 and 11 times:

| Variant | Releases | Losses | Gaps |
|---|---|---|---|
| bdeb120b | 444,910 | 12,510 | 27 |
| Due one retry before it | 497,122 | 5,204 | 19 |
| **The same, without the overdue evaluations that are in a round** | 504,863 | 5,204 | 18 |
| The first, and twice the congestion is added to the retry | 516,516 | 4,518 | 12 |
| That, and the congestion also lowers the rate | 506,258 | 13,023 | 20 |

A run loses either nothing or thousands, so **the losses show only that the bound is no worse**. Without a slowdown it released 31% more. The third row was [later undone](../bugs/rounds/offers-overtake-last-attempts.md). The fourth row was not taken, since it is a second formula for a retry, and its gain is within the noise.

## Results

| Run | bdeb120b | With the bound |
|---|---|---|
| `short_deadline_failover`, 240 real sites, other hosts | 37 stalls, 215 s | 0 stalls, 169 s |
| Reference campaign, real, 20 to 40 s | 2,291 a second, p99 4.6 s | 2,392, 4.7 s |
| `overload`, real, 2 cores, first 130 s, alternately | 32,241 releases, 21 stalls | 38,513 and 57,779, 22 stalls |
| `short_deadline_cuts`, real | 0 losses, 2,563 abandoned in all | **131 and 305** losses, **6,960 and 6,278** in all |
| Its cut of 4 s in virtual time, four seeds | 13 losses | 4 |
| Reference campaign in virtual time: releases by 10 and 20 s | 13,977, 41,628 | 14,541, **40,078** |

Those losses were in inherited rounds that a new leader aborted before the answers to a repeated plan could arrive, which was then fixed: two further runs had none.
The others expire while all sites are cut off, and are outside P4. **They are the cost of the fuller slots:** the former limits had admitted about half as many.
A study with a deadline of 5 s costs ten others nothing (58,276 releases against 57,206). At capacity, `base_round_trip` stayed between 0.64 and 0.71 s for 170 s.

In virtual time with partial commits, 15 of the 17 files of `scenarios/faults/` ran once, with the random sampler. The other two need real ledgers. Only `near_k_with_dropouts` lost an evaluation, whose sites returned 6 s before its deadline.
The model reports stalls in both `exactly_k` files. In the one that was traced, it counts cut sites as idle, and the K others are in split groups.

## Wrong guesses

- **Every offer can have its deadline at once.** The start was then 2.3 s slower: 8,694 releases by 10 s. A rate is known only once a large round has ended, after 4 to 6 s. So the first offers still await their deadlines, now ready ones first.
- **The links' rate can bound admission throughout.** It comes from the barriers' delay, which overloaded processors also cause. On two real cores, admission fell to 200 open evaluations and stayed there: 3,918 trials in 726 s, against 33,000.
  The former window had escaped by a second estimate of the round trip. Now a capacity at its minimum takes its delay as fixed, and only rounds set the rate once there are any.
- **Start every early offer's deadline, at the links' rate, until a round is late.** That gives 41,873 releases by 20 s. It was not taken, because reading an offer costs a site far less than training, reporting and releasing it, and such a window [has lost thousands](scheduler.md) under overload.

## The cold start

In one real run of `exactly_k60`, 578 of the first offers got their deadlines 4 s after their results. Seconds until the n-th release in virtual time, with the random sampler and one seed:

| Offers before the rate is measured | Scenario | 1,000 | 5,000 | 10,000 | 15,000 |
|---|---|---|---|---|---|
| Four times the bound | `consortium` | 5.7 | 7.8 | 9.2 | 11.2 |
| Only what may get a deadline | `consortium` | 6.0 | 9.7 | 12.4 | 13.8 |
| Four times the bound | `consortium_k60` | 5.7 | 7.8 | 9.3 | 11.2 |
| Only what may get a deadline | `consortium_k60` | 6.0 | 9.7 | 12.1 | 13.5 |

The strict bound costs the start 2 to 3 s, so it was not taken. Instead, [K results always start a deadline](../bugs/rounds/long-study-blocks-deadlines.md).

## What stands in the way

- **An empty round can take most of a deadline.** With the leader 20 times slower, its cost per message dominates, and no admission helps. Where fixed costs exceed a round's limit, the bound also releases less: 31,000 against 51,000 in two modelled runs, with a quarter of the gaps.
- **A cold start can delay deadlines**, until the offers have K results.
- **`overload` still stalls**, although it now ends in 540 s with no abandonment, against 1,321 s with 4,794 (with partial commits). Its sites have a low priority, and do not start a training within the checker's 2 s.
- The bound assumes that results arrive before they are due. Trainings that all end as their closing window starts can overload it.
