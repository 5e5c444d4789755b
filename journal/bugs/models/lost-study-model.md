# Sites exported the model of a lost study of the same name

**Found by:** an independent tester who reproduced earlier leads (a model).

**How it showed:** After a log restore, a study was created again under a lost name, with more epochs or on another dataset. Every
site exported the lost study's model, and discarded the confirmed one.

**Cause:** The store's key was the study's name, and a model's key its settings.

**Fix:** The key includes the study's creation id. `export-model` reads from the ledger which study has the name.

**Cost:** The lost study's model stays on the disk, at the `model_path` of `site studies --json`.

**Test:** `test_a_study_that_takes_a_lost_name_has_its_own_models`.
