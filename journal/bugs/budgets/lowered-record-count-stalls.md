# One record fewer stalled a study

**Found by** an independent tester of the site agent (a model). The study opened nothing, without a notice, until another study's
training ended.

**Cause.** The site declined evaluations that it had charged at the old count, as if it awaited refunds.

**Fix.** It pays the difference if it can. A study that does wait for refunds has a notice.

**Cost.** None.

**Tests.** `test_a_lower_record_count_costs_the_difference_and_declines_nothing`, `test_a_study_that_waits_for_refunds_has_a_notice`.
