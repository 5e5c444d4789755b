# Judging P4 as it is worded

## Problem

Runs with lost evaluations passed the checker. It had five ways to excuse what P4 does not:

| Excuse | How it hid a fault |
|---|---|
| The 10 s window ended at the abandonment | A leader that gave up early, after one restart, was judged before the site was back |
| Only a `Ready` counted | An evaluation that expired in queues had no ready site |
| Only the last `Ready` counted | Sites repeat it to each leader, so a failover reset the window |
| `outage` | Any failover, or any degraded link, excused every evaluation |
| `overload` | Slow rounds lengthened the window |

A window of 10 s also left almost nothing to check of a deadline of 12 s.

## Decision

There is one criterion: could K assigned sites have served the evaluation by its deadline? A site could
from its first `Ready`, or from its assignment or return plus its own training time, whichever is
earlier. A lost majority is an absence of all sites. The leader gets 2 s + 6 round trips (a report, an
escrow and a round need 4.5), and 2 s + 3 round trips per removed leader.

A training that never started has no measured duration. Calling the objective would be exact, but the
deterministic simulation and outside runs have none. The checker scales the study's nominal time by the
slowdown of the training that blocked the site, so a fault that slows all trainings is still excused.

Two excuses remain that P4 does not name. A roster change ends all open evaluations, and is counted
under its own name. A site does not count for a round whose shares it cannot have: its disk was lost, or
it was absent during the preparation and then it or the leader was replaced.

## What the first sweeps found

| Seeds | Cause |
|---|---|
| 458 | Product: a site whose last `Ready` listed a released evaluation as running blocked all admission |
| 517, 2277, 4671 | Product: two delayed sites made every prepared round stale, so K ready sites got no round for 14 s |
| 18781, 18991 | Product: the submission and escrow phases awaited sites that had restarted, and so could not answer |
| 4982 | Product, open: one of exactly K sites missed a plan, accepted a later one and restarted, so it may not join the round |
| 41819 | Product, open: preparations wait 4 s for one delayed site while the one expedited round is stale. Expediting a round that opened after the last join cut 5 abandonments to 1 |
| 59, 94, 143, 176, 317 | Harness: the virtual disk lost round secrets at a checkpoint. The new rule reported each as a lost round after a restart, as it should |
| 172, 566, 1360 | Checker: it ignored exposure charges that a `Sync` had restored |
| 1780, 8231, 19983 | Checker: it dated a session by its process's start, missed a roster change that no site saw, and counted a site outside the dataset |
| 8828 | Checker: see below |

In seed 8828, 8 of 12 sites with one slot were down for 13 s of a deadline of 17 s, and returned 3 s before
it with 2 s of queued training. The first rule blamed the leader for that queue, which no scheduler that
assigns ahead could satisfy. A site with limited slots now answers for the trainings that it ran first after
its return, up to the length of its absence. A second agent, checking this change, showed that the first
version also excused a site whose queue was empty.

An independent check found that a fixed 20 s for a replica's rejoining excused 17 abandonments while that
replica was already leading. An outage now ends at the first update that a site receives after the fault.

A mutation test found a false excuse: every site is absent before its first connection, so the first
leader counted as a replaced one for the first round.
