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

## Three exemptions that P4 did not name

After that change the checker still excused three cases with K sites responding. Each is now tied to P4's own condition:
**a site that responds from an evaluation's opening to its deadline, on its own disk, always counts.**

| Case | Was excused | Product change | Is excused |
|---|---|---|---|
| A restarted site is not in a round's session table | Whenever it was absent during the preparation | An evaluation takes no round that lacks a session which joined before the evaluation opened | Only if the site returned after the evaluation opened |
| A site missed its shares, and the leader is replaced | The same | A site that has reconnected gets its shares with the plan, a round trip before the commit | Only if it returned after the plan |
| Backlog | Any trainings that ran first after the site's return | None | Only trainings of evaluations that opened before its return, up to the length of its absence |
| Roster change | Every evaluation that it closed, even after the deadline | None | Only if fewer than K sites were still on the old roster at the deadline |

The first two were real violations. Rounds are prepared ahead of time, so a site could be back before an evaluation existed,
respond throughout, and still be unable to finish its round. `test_returning_sites.py` has both, and the checker
reports each when its fix is removed.

**Why the rest stays.**

- *Shares.* Once a round is committed, its evaluations cannot be planned again: the sites that vanished may have revealed, and a
  second total breaks P1. So a site that was away helps only if it can get that round's shares. That is not impossible, but
  it has two costs, and neither was built. The ciphertexts of every absent site would have to be in each commit record: 11.5 KB per
  site, 0.25 MB with 24 of 240 offline, twice a second. And they would have to be encrypted to a key on disk, so stolen disks
  and recorded traffic would open old rounds (round-secrets-on-disk.md). Refusing every round that lacks a current session was
  also rejected: one site that restarts every second would stop all plans.
- *Backlog.* A site with one slot and q seconds of queued training, absent until t < q before their deadlines, loses some in any
  order. Only a leader that never queues avoids that, and then every slot idles for a round trip or more per training.
- *Roster change.* A site cannot verify that an evaluation was never committed under the old roster; only an honest site in
  both quorums can. Two rosters' quorums need not share one: K can drop, sites can be replaced, and a restore from a backup
  forgets commits. Carrying an evaluation over would let a lying coordinator release it twice. A site that has installed the new
  roster therefore no longer responds for the old one's evaluations. New ids later closed most of this gap (trials-across-rosters.md).

## What the first sweeps found

| Seeds | Cause |
|---|---|
| 458 | Product: a site whose last `Ready` listed a released evaluation as running blocked all admission |
| 517, 2277, 4671 | Product: two delayed sites made every prepared round stale, so K ready sites got no round for 14 s |
| 18781, 18991 | Product: the submission and escrow phases awaited sites that had restarted, and so could not answer |
| 4982 | Product: one of exactly K sites missed a plan, accepted a later one and restarted, so it could not join the round (late-plans.md) |
| 41819 | Product: preparations waited 4 s for one delayed site while the one expedited round was stale (round-phases.md) |
| 5326 | Product: a stalled preparation lacked the returning K-th site, and had to time out before another opened |
| 44316 | Product: a replayed `Open` restored an old session table, so nobody could decrypt that site's later shares |
| 4328 | Checker: the run ended before any site saw the new roster |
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

## The closing window, and stalls

The rule above still passed runs that lost thousands of evaluations. It now follows the closing window, and replaces the sections above where they differ.

| Was excused | Now |
|---|---|
| Any site on a degraded link | Only if four round trips and one empty round's bytes exceed the closing window |
| A site that missed any attempt in the last 2 s + 6 round trips | Only for the last attempt that had time for a round |
| A site that missed a round's shares, or followed a new roster | Reported |
| On separate machines, every silence, also that of a dead leader | Not if a given leader fault explains it |
| Each failover added 2 s + 3 round trips, without a limit | One closing window, at most `deadline_base_seconds` |

Using the whole closing window in every case was tried first. It passed a leader that lost assignments 8 s before the deadline, which the
earlier rule reported. So without a failover the window stays at 2 s + 6 round trips.

A site does not count if it cannot pay a split group's exposure at the base split weight. An abandoned offer is judged as if every willing site had been assigned.

A deadline that starts after the offer would let a leader keep P4 by never starting one, or by opening nothing. So the checker
reports *stalls*. With the scheduler of `d339344`, 3 of 200 seeds had one, and in a run of the reference campaign 6 studies opened nothing for 9 to 11 s.
The first version called a deadline late although one of the K sites had refused the evaluation.

### Gaps that the seeds count

The checker reports all three as violations. The seeded schedules include them to test P0 to P3, and count them instead of failing.

| Count | Case |
|---|---|
| `gap_sites_left_committed_round` | A roster changes, and fewer than K sites of a committed round stay on the old one to finish it (trials-across-rosters.md) |
| `gap_lacks_shares` | A committed round loses sites, and only sites that restarted after its preparation would complete K |
| `gap_short_deadline` | `deadline_base_seconds` is below 10 with a failover or degraded links, or below 2 s + 6 round trips |

### The report's time

One run of the reference campaign, with 240 sites, on 12 cores that other jobs shared:

| Change | Gain |
|---|---|
| Decode an update once per worker, not once per ledger | Decoding was 12 of each worker's 21 profiled seconds |
| Assignments as arrays, not 100,000 objects | 2.0 s to 0.9 s, and less to copy to each worker |
| Write `evaluations.csv` while the traces are merged | 8 s overlap |
| No garbage collection meanwhile | Reading the file took 4.8 s under the profiler, and takes 2.6 s |

After runs of the reference campaign, the report took 56, 59 and 77 s before these changes, and 28 and 36 s after them (212,000 and 280,000 releases).
