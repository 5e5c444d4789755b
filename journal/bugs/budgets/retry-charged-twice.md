# The log charged a retried training twice

**Found by** an independent tester of the site agent (a model). `site status` showed 67.5% and `GET /sites` 135%, which the site adopted
after it lost its ledger.

**Cause.** The site reported a sum for its failures, and the log added the plan of the successful retry to it.

**Fix.** The report names the open evaluations that the site's [accounts](repriced-ledger.md) have paid for, and no plan charges
those. For a log of format 3, the ledger computes the overlap from its own entries, and reports it as an account that is subtracted.

**Cost.** One log record per site and step with a failure. A ledger that had already adopted the double charge keeps it.

**Tests.** `test_a_retried_training_is_charged_once`, `test_spending_is_exact_after_the_upgrade`.
