# A lost ledger was repriced with the current policy

**Found by** an independent tester of the site agent (a model). A site raised `validation_records`, and later lost its data directory.
97% spent became 6%, and the releases went on to cost 184% of its budget.

**Cause.** `Sync` listed the charged ids, and the site priced them again. [Retries](retry-charged-twice.md),
[standby sites](standby-site-overcharged.md) and [restored logs](spending-forgotten-after-restore.md) failed for related reasons.

| Option | Result |
|---|---|
| Send a cost with each id | The log would need a price per site and closed evaluation, and the ledger every id that it ever paid. |
| Exchange one sum, and take the maximum | Loses charges when each side has some that the other lacks. |
| **Exchange several sums that only grow, and take the maximum of each** | The only one built. |

**Fix.** A permanent charge goes to one *account*: that of its roster version if a plan caused it, and otherwise that of the agent's
process. Each account has one history, so the maximum per account is the union. Ids are exchanged only for open evaluations, so that
neither side charges one twice. When a site's record counts change, the log forgets which open evaluations it has paid for, and the site
reports those whose charge still suffices. A coordinator that calls an evaluation paid without raising an account has it charged anyway.

Format 3 needs no conversion: both sides replay their entries into accounts. A ledger that was repriced too low regains the log's sums.
One that was priced too high keeps that, because nothing may lower a ledger.

The first version checked a batch's datasets before it charged any, so two that share a budget could reserve too much. The check of
each plan withheld their scores, and a deterministic seed showed the abandonments.

**Cost.** Ledger format 4, whose first start replays all entries. A restored ledger has sums in place of closed evaluations, so `audit` and
the promise checker compare sums there. A score that is not yet planned is discarded when its record count rises.

**Tests.** `test_a_lost_ledger_is_not_repriced_with_the_current_policy`, `test_random_histories_neither_forget_nor_repeat_a_charge` and
`test_spending_is_exact_after_the_upgrade`. The random test first required one charge per evaluation. In 5 of 300 further seeds the sums
were higher, and never lower. An evaluation that fails at one agent and is released by the other gives two answers, and a stored score is
raised to the price of a lowered record count. The test counts both.
