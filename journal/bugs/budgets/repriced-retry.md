# A retry's higher charge was never refunded

**Found by** seed 82 of `test_random_histories_neither_forget_nor_repeat_a_charge`, which the author of the budget fixes (a model) ran.
The ledger and the log had 14.25 evaluations' worth, where releases and failures cost 10.5. The budget of 15 held.

**Cause.** An evaluation's charge was either permanent or refundable as a whole. If the agent restarted with fewer records after a first failure,
the increase for the retry was permanent at once. The evaluation then closed before any plan had the site's score.

**Fix.** The ledger and the log both keep what was paid at the earlier record counts. The increase is reserved before the retry starts, and becomes
permanent with a plan or a second failure. The log derives the paid amount when a profile changes, the site reports it if the log never learned of the
failure, and `Sync` returns it to a lost ledger. A plan charges the difference. Without a recorded amount the whole charge counts, so a gap can only overcharge.

**The same mistake elsewhere**, fixed with it:

- A ledger that was lost together with an edit of the record counts paid both prices in full.
- A third attempt after an outage cost the evaluation's highest earlier price instead of the current one.

| Rejected, and not built | Problem |
|---|---|
| Decline such a retry | The site loses an evaluation that it has paid for, and the coordinator counts a trainer failure against the settings. |
| Keep the paid amount only in the ledger | A lost ledger pays twice. |
| Let the site report the increase with its submission | The log would lack a charge that a plan has made permanent, until the report arrives. |

**Cost.** A repriced retry stops when the other sites' scores are released, since the refund leaves its failure unpaid. It loses that rung's progress.
`Sync`, `Decline`, `ChargesReported`, snapshots and the ledger's checkpoint each have one more field, which is usually empty.

**Tests.** That seed, `test_a_retry_without_a_plan_keeps_only_the_charge_of_its_failure`, `test_a_repriced_retry_costs_its_highest_revealed_price`
and `test_a_third_attempt_is_priced_with_the_current_record_count`.
