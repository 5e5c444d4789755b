# The notice's extension did not train the baseline of a study with one rung

**Found by:** an independent tester of the latest fixes (a model).

**How it showed:** With `rung_epochs = [27]` and `max_epochs = 100`, the suggested `extend` ran three trials and confirmed the same candidate again.

**Cause:** Until a new trial starts, the earlier confirmation counts as current, so the budget reserves only the baseline's. A candidate then came first, and used those epochs.

**Fix:** The baseline comes first if only candidates have valid confirmations, including those from before the extension.

**Cost:** Such an extension can leave its new trials unconfirmed.

**Test:** `test_the_notice_names_an_untrained_baseline_and_an_extension_that_trains_it`, with one rung.
