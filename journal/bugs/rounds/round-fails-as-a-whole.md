# One short cohort, or one expiry, cost a whole round its deadlines

**Found by:** fault scenarios, and a model's design review of 0.5.0.

**How it showed:** Evaluations with a margin were abandoned with one that had none. Below 64 sites, one expiry before the commit aborted its round, and so did four expiries or a failover in larger rosters.
With 240 real sites, plans of 4 to 18 evaluations used up the prepared rounds that 21 others needed.

**Cause:** A round's secrets unmasked all of its totals. Up to 13 packing keys compensated with further rounds, which are scarce exactly near a deadline.

**Fix and cost:** [Partial commits](../../decisions/partial-commits.md).

**Tests:** `tests/virtual/test_partial_commits.py`, and the former expected failures `test_an_expiring_evaluation_costs_no_other_its_deadline` and `test_a_round_outlasts_several_of_its_deadlines`.
What remains is in `test_a_committed_evaluation_outlasts_the_earlier_deadlines_of_its_round`.
