# A stray file dropped an intact confirmed model

**Found by:** an independent tester of the search and the trainers (a model). No release had this bug.

**How it showed:** A `.DS_Store` was in a kept model's directory at one start of the agent. After its removal, `export-model` gave a retrained model,
or none if the trainer had left the policy.

**Cause:** The [fix for damaged models](damaged-model-not-retrained.md) removed the model from `study.json`.

**Fix:** The model moves to the record's `damaged_models`. Every read of the record returns it to `models`, ahead of its replacement, if its listing
matches again, so the export needs no restart. A model that is copied again from its remaining checkpoint returns in the same way.

**Cost:** A field in `study.json`, and one directory listing per damaged model at each read of that record.

**Test:** `test_a_confirmed_model_is_exported_again_once_its_files_are_restored`.
