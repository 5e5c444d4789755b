# `audit` ignored the releases under a site's former key

**Found by** an independent tester of the operator's tools (a model). A site returned with a new key and an empty data directory. Its audit counted 0 of its 7 releases,
so it passed without comparing the restored charges with the log.

**Cause.** The audit followed the site's name only from the roster entry that had created the ledger.

**Fix.** It follows every entry with that name, as the log's charges and `export-log --site` do. This costs nothing.

**Test.** `test_an_audit_with_a_new_ledger_covers_the_former_key`, in which a ledger without the restored charges now fails P2.
