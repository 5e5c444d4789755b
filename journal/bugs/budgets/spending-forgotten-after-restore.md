# A restored log never regained the sites' spending

**Found by** an independent tester of the site agent (a model). The coordinator showed 0% for sites that had spent 82%, and a later loss
of the ledger erased it. A tester of the operator's tools (a model) found the reverse: a second restore, from a newer backup, turned 67%
into 134%.

**Cause.** Rho charges went only from the log to the ledger, selected by a log index that means nothing in another history.

**Fix and cost.** After each `Sync`, a site reports the [accounts](repriced-ledger.md) that are higher in its ledger.

**Test.** `test_a_restored_log_regains_the_spending_and_passes_it_to_an_empty_ledger`, and the random histories beside it.
