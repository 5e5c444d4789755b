# The baseline took an extension's only confirmation

**Found by:** an independent tester of studies' endings (a model), with real processes.

**How it showed:** A study whose `max_epochs` had left its baseline unconfirmed was extended. It kept its former 0.57 without a notice, although a new trial had a true score of 0.80.

**Cause:** `extend` and the extension's first trials [reserved one confirmation](extension-cannot-confirm.md), which went to the baseline.
The notice then counted it as the confirmation of the new trials.

**Fix:** Both reserve a second one for a baseline without a valid confirmation (`count_extension_confirmations`). The notice ignores the baseline's.
Refusing in `extend` alone was tried first, and failed: the first batch of trials spent the second confirmation's epochs.

**Cost:** Such an extension needs one more last rung of `max_epochs`, or runs fewer trials. Of 544 simulated extensions, 2 have a better result and none a worse one.

**Tests:** `test_an_extension_needs_the_epochs_to_confirm_the_baseline_and_a_candidate`, `test_the_notice_names_trials_that_only_the_baselines_confirmation_followed`. The tester's cases with a baseline pass.
