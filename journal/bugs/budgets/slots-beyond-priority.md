# More studies, or repeats, gave a user more slots than the quota's priority

**Found by** a review of the quotas, and the repeats by a tester (a model).

| Cause | Before | Fix | After |
|---|---|---|---|
| `max_priority` limited each study, and not their number | Three studies at the limit left another user's a quarter of the slots | An owner's competing studies of a dataset count with at most `max_priority` in all | Half |
| Queued studies started by age | One user's studies could precede every other's | Owners with such a quota take turns | The other user's study starts next |
| Every confirmation opened out of turn | `confirm --repeats 40` at priority 0.01 took all slots from a study at 100, on real processes | A study with requested repeats awaits its turn | 5% |

**Not chosen.** Equal shares per owner, without a quota, passed the first test too. They break the documented proportion between any two users' studies, so a review refused them.

**Cost.** Repeats wait longer beside other studies. That wait does not count towards `max_seconds`.

**What remains.** A final stage's few confirmations still open out of turn.

**Tests.** `tests/scheduling/test_owner_shares.py`.

## Many short studies

A tester (a model) of this fix gave 30 one-trial studies 99% of the slots at priority 0.01, beside one at 3. Each study's first turn is free, and its debt ends with it.
Each owner now has a virtual time too, which all of that owner's turns and confirmations advance, at the sum of the studies' weights. No study starts a turn before it. It stands still while no other owner competes, so one user's schedule is unchanged.
That alone left them 73% on real processes at equal priorities, and 54% at 2 against 3: short studies also borrow the turns of their equals. Under a `max_priority`, only those of the same owner do.

## A dataset with more sites

A tester (a model) found that a study at priority 0.01 had 69% of the slots at the 8 sites that it shared with one at 100. A study could not overtake one without room, but only if both had exactly the same sites.

Now a study without room claims its sites. A later one may use a claimed site only if that is idle, and would finish before the earlier study could start, as in a batch system's backfilling. It waits if fewer than K sites remain.
The cells have the releases of A and B in 150 s of virtual time, with one slot per site:

| Sites of A, of B, in common; K | Priorities | Before | No backfilling | Also at busy sites | Chosen |
|---|---|---|---|---|---|
| 8, 12, 8; 8 | 100 and 0.01 | 10, 72 | 60, 1 | 48, 26 | 60, 6 |
| | Equal | 10, 72 | 39, 31 | 42, 36 | 41, 33 |
| 6, 12, 6; 4 | 100 and 0.01 | 44, 90 | 67, 81 | 64, 82 | 63, 82 |
| 6, 6, 2; 4 | 100 and 0.01 | 66, 66 | 71, 65 | 68, 66 | 71, 65 |
| 8, 8, 4; 6 | 100 and 0.01 | 56, 26 | 70, 6 | 73, 7 | 70, 6 |
| | Equal | 43, 42 | 43, 43 | 43, 42 | 43, 43 |

**Wrong step.** The version without backfilling was committed, and reverted. A study that awaited one slow site kept K other sites idle: for 27 s in seed 81001100, and for 74 to 79% of a tester's run on real processes.
That run now has 18%, and 42 releases of the study that can run, against 46 without any claim.

On the final code, the testers' two scripts on real processes gave the study at priority 0.01 1% of the common slots, and left K sites idle for 13% of the time (one run each).

**Cost.** Sites idle for less than one training while a study awaits its turn: the second row has 10% fewer releases in all. Evaluations that need every group still use the common sites.

The tests are in `tests/virtual/test_overlapping_datasets.py`.
