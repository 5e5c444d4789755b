# A retracted report still counted towards a rollback

**Found by** a review of [the rollback's detection](rollback-repeats-release.md) (a model).

**Cause.** A leader remembered every site that had reported a lost entry in its term. Two sites with a transient fault each, at any
distance in time, stopped all studies until the next roster.

**Fix.** A report is forgotten when its site shows the same log index with the log's hash.

**Rejected.** Forgetting it at any matching position, or at a disconnect: a true witness can go offline, or delete its ledger in order to rejoin.

**Tests.** `test_a_retracted_report_of_a_lost_entry_does_not_count`, and `test_a_report_counts_although_its_site_has_since_lost_its_ledger` for the rejected rule.
