# An evaluation was abandoned as a trainer's suspension ended

**Found by** one failure of `test_a_study_outlasts_a_trainer_outage_at_its_first_promotions`.

**Symptom.** An evaluation was offered as the sites' suspensions ended, and abandoned 0.11 s later.

**Cause,** inferred from the log and the code, and not reproduced with real processes. The scheduler closes declined evaluations at its next plan.
If the declining site resumed before that, the study was servable again, so the evaluation was abandoned instead of cancelled.

**Fix.** Pending declines are closed before a suspension's end is recorded.

**Test.** `test_pending_declines_are_closed_before_their_suspension_is_cleared` checks that order on a mock.
