# More studies, or repeats, gave a user more slots than the quota's priority

**Found by** a review of the quotas (K71), and the repeats by a tester (a model).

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
