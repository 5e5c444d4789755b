# `model.json` had other settings than the exported model

**Found by** an independent tester of the clients (a model).

**How it showed.** With a float policy and a study's `1`, the trainer got `1.0` and `model.json` said `1`. For `max_features`, those are
different models.

**Cause.** The site converts the value only when it calls the trainer, and described the model with the study's value.

**Fix.** The checkpoint's manifest and the kept model record what the trainer got. Converting at the export was rejected: the policy can
have changed since, and 0.3.0 converted nothing.

**Cost.** One optional field in the manifest and in `study.json`.

**Test.** `test_an_exported_model_has_the_params_that_its_trainer_got`.
