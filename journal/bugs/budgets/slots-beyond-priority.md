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
