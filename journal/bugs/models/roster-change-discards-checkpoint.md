# A roster change discarded finished rungs

**Found by:** an independent tester who checked recorded histories (a model).

**How it showed:** A site that had finished an open evaluation trained the trial from epoch 0 after a roster change, against a
deadline for one rung. A kill just after a commit did the same.

**Cause:** The evaluation's new id had no score in the ledger, and a checkpoint at the requested epochs cannot be resumed.

**Fix:** The manifest holds the scores, and the same training returns them. They are not reused if the policy's record counts have
changed, since the new charge would not cover the old records.

**Cost:** `checkpoints/` holds unmasked scores, as the ledger does.

**Test:** `test_a_repeated_rung_reuses_its_score_unless_the_trainer_or_the_records_have_changed`.
