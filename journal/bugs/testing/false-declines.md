# The checker reported declines that had a cause

**Found by** sweeps of fault schedules.

| Seed | What the checker missed | Now |
|---|---|---|
| 970000656 | A site declined an evaluation, charged it after a refund, and had not started it yet | The site's trace has each charge. A decline frees a reservation only if no charge follows it |
| 10096102135 | `confirm` had lowered the study's share from 0.5 to 0.2 | From the harness's own `confirm`, it computes the least share that pays K sites for the releases, the missing confirmations and two spare ones |

An earlier attempt read the share from the log, and was refused: a leader that lowers a share would have excused itself.
Counting each such decline as a charge would let declines excuse each other, and the ledger's sums would excuse a site that never refunds.

The first bound ignored which settings the released confirmations had. It accepted a leader that paid for 1.5 of 2 repeats, since three rivals had been confirmed.

**What remains.** The lower share applies from the study's first end, also after a later `extend`. The checker knows no quotas, and its runs have no owners.

**Tests.** `tests/checker/test_commands.py` has broken builds for this bound, for `enqueue`, and for the rule that a study with `total_noise` leaves the planned shares.
