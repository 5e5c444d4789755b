# Seconds of trainer failures ended a study for good

**Found by:** an independent tester of the results (a model), and an independent tester of the clients (a model).

**How it showed:** `extend` and `confirm` succeeded and ran nothing. A study that was created during the trainers' suspension ended within
seconds.

**Cause:** Only a release reset the failure streaks, and they blocked every evaluation. A suspended trainer's declines counted as failed
trainings.

**Fix:** An extension or repeat request resets the streaks, and `extend` accepts unchanged limits after a fault. A site declines with
`TRAINER_SUSPENDED`, and withdraws that once its health check passes. The study waits meanwhile, with a notice.

**What lost:** Keeping the trainings queued at the site. It was not built: every complete evaluation would wait until its deadline for one
site with a broken trainer.

**Cost:** A decline reason in the protocol. Failures before the suspension can still end a study, which then needs `extend`.

**Test:** `test_an_extension_continues_a_study_whose_trainers_have_recovered`, `test_a_study_waits_for_suspended_trainers`.
