# `audit` reported a broken P0 after a ledger restore

**Found by** independent testers of the site agent and of the operator's tools (models). It then verified no later record.

**Cause.** It required an exposure charge per evaluation, and a ledger restores only sums.

**Fix.** It requires single charges for the rounds that the ledger recorded, and compares sums for the others. A missing charge no
longer stops it.

**Cost.** None.

**Tests.** `test_audit_passes_split_releases_that_a_ledger_has_restored`, `test_a_ledger_must_have_the_sums_of_the_rounds_that_it_lacks`.
