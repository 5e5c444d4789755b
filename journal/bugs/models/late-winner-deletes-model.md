# A late first winner deleted an extension's confirmed model

**Found by:** an independent tester of the trainers (a model).

**How it showed:** A site finished training a study's first winner while the extended study confirmed a better one. It deleted
that confirmed model.

**Cause:** Keeping the model of the recorded winner dropped all others, although the study was running again.

**Fix:** Only a study's end discards models of other trials.

**Test:** `test_a_late_former_winner_deletes_no_confirmation_of_an_extension`.
