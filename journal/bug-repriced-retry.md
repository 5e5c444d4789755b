# A retry's higher charge is never refunded (open)

**Found by** seed 82 of `test_random_histories_neither_forget_nor_repeat_a_charge`, which the author of the budget fixes (a model) ran.
The ledger and the log had 14.25 evaluations' worth, where releases and failures cost 10.5. The budget of 15 held.

**Cause.** A first failure makes the charge permanent. If the agent restarts with fewer records, it raises that charge for the retry, and the
increase is permanent too. The evaluation then closed before any plan had the site's score.

| Option (neither was built) | Problem |
|---|---|
| Keep the increase refundable until a plan or a second failure | The ledger has one amount per evaluation, and the log one bit per site. Both would need the permanent part separately, in every exchange after a lost ledger or log. A mistake there forgets a charge, which is worse. |
| Decline such a retry | The site loses an evaluation that it has paid for, and the coordinator counts a trainer failure against the settings. |

**Test.** The expected failure `test_a_retry_without_a_plan_keeps_only_the_charge_of_its_failure`.
