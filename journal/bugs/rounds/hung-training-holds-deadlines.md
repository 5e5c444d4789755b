# One hung training stopped every study, and no deadline started

A tester (a model) blocked one training at one of 8 sites with one slot each. The others released that rung, and the trial was promoted. After 81 s neither that rung nor any evaluation of a second study had a deadline.

**Cause.** A released rung's training goes on, because the next rung resumes from it, and then no queue displaces it. The leader counted only trainings of open evaluations. It saw a free slot with the next rung queued, for which no deadline starts.

**Fix.** A site that trains any rung of a trial has started that trial's open evaluation. The forecast and the start of deadlines use that one predicate, so the slot counts as busy, the site becomes overdue, and the deadline runs.
The evaluations behind it wait for at most that deadline.

The same tester stalled `evaluate` with a site that could not store its download. So once K results are in, a site with a free slot holds no deadline either, whatever keeps it from starting.

**Not built.** Starting a deadline once any K sites have finished, in whole groups or not, also ends the wait. But a short rung behind another study's confirmation would then split groups, which spends exposure.

**Tests.** `test_a_hung_training_of_an_earlier_rung_holds_no_deadline` and `test_a_site_that_starts_nothing_in_its_free_slot_holds_no_deadline`.
