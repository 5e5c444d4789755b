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

**Second round:** A tester of the fix (a model) showed that an outage of 12 s at the first promotions still ended the study, and that
its best trials stayed labelled as failures, also after `extend`. A site reported a failure before its health check had run.

After two failed attempts, a site now trains the health check's first epoch in the same slot. If that fails too, it suspends the trainer
and queues the evaluation again, like all that it had accepted. The coordinator sees no failure. On real processes the study now completes
by itself, and none of its evaluations is abandoned.

**What lost:** A pause and a retry in the coordinator. It was not built: no pause suits both a health check of seconds and one of an hour,
and the labels would stay wrong.

**Cost:** One more epoch per failed evaluation. A complete evaluation that a site accepted before its trainer broke waits for that site
until its closing window. Promotions that are first offered during the suspension are still cancelled and replaced, 4 in that run. They
carry no label, and can still be confirmed. An outage that ends between the second attempt and that epoch still counts as a failure.

**Test:** `test_a_study_outlasts_a_trainer_outage_at_its_first_promotions` now runs real sites. Its first version fed the coordinator
failures that sites no longer report.

That change caused three bugs: [a blocked trainer](outage-blocks-trainer.md), and [a lost or an endless retry](outage-retry-count.md).
The check's epoch now precedes the retry.
