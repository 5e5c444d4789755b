# A diverged model displaced an intact repeat

**Found by:** a developer (a model), following a lead on exports after diverged confirmations.

**How it showed:** The winner's first confirmation had 99 NaN predictions in 100 at one site, and its released repeat had none. The site deleted the
repeat's model, and exported the first without a warning.

**Cause:** Only a training without any finite prediction leaves no model. The record did not say that another one had diverged.

**Fix:** A kept model records that, and is then the last choice. If the site has no other, it is exported with a warning, because its files may be of use.

**Not a bug:** A trainer that never saves gets `model.json` and an empty `checkpoint/`. If one that saves skips that in the confirmation, there is no model, and the
export says so. `site studies --json` still has the settings.

**Cost:** An optional field in `study.json`.

**Tests:** `test_a_model_with_mostly_nan_predictions_is_the_last_choice`. `test_the_settings_are_exported_for_a_trainer_that_never_saves` passed before.
