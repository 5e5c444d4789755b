# An evaluation was abandoned as a trainer's suspension ended

**Found by** one failure of `test_a_study_outlasts_a_trainer_outage_at_its_first_promotions`. No release had this bug.

**Symptom.** An evaluation was offered as the sites' suspensions ended, and abandoned 0.11 s later.

**Cause.** The scheduler cancelled a declined evaluation only if its whole study was unservable at the next plan. A site's decline of an evaluation
is final, but its decline of the study ends with its suspension. The evaluation then lacked K sites in a servable study, which counted as an abandonment.

**Failed attempt.** Closing the pending declines before recording a suspension's end covered only rosters of exactly K sites. In larger ones,
one site can resume before the decline that leaves fewer than K arrives.

**Fix.** Only the sites that accepted an evaluation decide whether it is cancelled.

**Cost.** None was measured. The statuses are read only for evaluations with enough declines to leave fewer than K sites in whole groups.

**Test.** `test_a_suspension_that_ends_after_a_decline_abandons_nothing` runs the real leader and site cores in virtual time. Three of its four orders
failed originally, and two after the failed attempt. The test that found it then passed 110 of 110 runs without a restart, five at a time on busy cores.
