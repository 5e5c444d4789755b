# Declined confirmations used up `max_epochs`

**Found by:** an independent tester of studies' endings (a model), with real processes.

**How it showed:** In a trainer outage of 7 s the sites declined both confirmations. The study completed after 27 of 45 epochs, with an unconfirmed 0.6 instead of the baseline's 0.9.

**Cause:** `Study.end_trials` refunded a cancelled evaluation's privacy charge, but not its epochs.

**Fix:** It refunds both while the study has not ended. An abandoned evaluation still counts, since sites may have trained it until its deadline.

**Cost:** A site that accepted an evaluation which the others declined can train it until the cancellation, and `max_epochs` omits that.

**Test:** `test_declined_confirmations_do_not_use_up_max_epochs`. The tester's script passes.
