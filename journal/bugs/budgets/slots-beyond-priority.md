# More studies, or repeats, gave a user more slots than the quota's priority

**Found by** a review of the quotas (K71), and the repeats by a tester (a model).

| Cause | Before | Fix | After |
|---|---|---|---|
| `max_priority` limited each study, and not their number | Three studies at the limit left another user's a quarter of the slots | An owner's competing studies of a dataset count with at most `max_priority` in all | Half |
| Queued studies started by age | One user's studies could precede every other's | Owners with such a quota take turns | The other user's study starts next |
| Every confirmation opened out of turn | `confirm --repeats 40` at priority 0.01 took all slots from a study at 100, on real processes | A study with requested repeats awaits its turn | 5% |

**Not chosen.** Equal shares per owner, without a quota, passed the first test too. They break the documented proportion between any two users' studies, so a review refused them.

**Cost.** Repeats wait longer beside other studies. That wait does not count towards `max_seconds`.

**What remains.** A new study starts without its owner's debt of slot time, and a final stage's few confirmations still open out of turn.

**Tests.** `tests/scheduling/test_owner_shares.py`.

## A dataset with more sites

A tester (a model) found that a study at priority 0.01 had 69% of the slots at the 8 sites that it shared with one at 100. A study could not overtake one without room, but only if both had exactly the same sites.
Now the sites of a study without room take no later study's work that other sites can do, and that study waits if fewer than K others remain. Virtual time, 150 s, one slot per site:

| Sites of A, of B, in common; K | Priorities | Releases of A and B, before | After |
|---|---|---|---|
| 8, 12, 8; 8 | 100 and 0.01 | 10, 72 | 60, 1 |
| | Equal | 10, 72 | 39, 31 |
| 6, 12, 6; 4 | 100 and 0.01 | 44, 90 | 67, 81 |
| 6, 6, 2; 4 | 100 and 0.01 | 66, 66 | 71, 65 |
| 8, 8, 4; 6 | 100 and 0.01 | 56, 26 | 70, 6 |
| | Equal | 43, 42 | 43, 43 |

The cost is idle slots while a study awaits its turn: the second row has 15% fewer releases in all. Evaluations that need every group still use the common sites.
The tests are in `tests/virtual/test_overlapping_datasets.py`.
