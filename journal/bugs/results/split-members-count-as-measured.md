# The mates of an offline site counted as measured

**Found by:** an independent tester of the results (a model).

**How it showed:** With one of 12 sites offline, 14 of 16 intervals missed.

**Cause:** Any member of a cohort counted as observed, although a split member has about a thousandth of its weight.

**Fix:** A site is measured in proportion to its weight, and `missing_sites` names those below half of it. See [the
interval](missing-sites-in-interval.md).

**Cost:** One offline site widens the interval by its whole group's share of the range.

**Test:** `test_intervals_allow_for_any_score_in_the_group_of_a_late_site`.
