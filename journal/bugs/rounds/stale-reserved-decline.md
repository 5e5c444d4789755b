# A site never reconsidered a decline for reserved budget

Found by a model tester's stricter checker, in deterministic seed 10000001153. A site had declined an evaluation with `BUDGET_RESERVED`, got its refund, and repeated the decline to a new leader.
An evaluation that needs such a site was abandoned although the site could pay and K sites responded (P4).

## Cause

The decline was stored like the permanent ones, at the site and at the leader.

## Fix

After each update and each change of the studies' shares, a site passes those evaluations through its usual checks again, while they are still assigned to it. It reports only a changed answer.
The leader lets a start or a result replace a decline. The budget's filter is unchanged, so P2 is too.

It costs no bytes. A nearly spent site repeats the checks of its declined evaluations once per batch of updates.

Tests: `tests/virtual/test_reserved_declines.py`.
