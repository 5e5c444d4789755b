# A joint study with a constraint failed

**Found by** a tester (a model), in plain use.

**Symptom.** `create` accepted a study with `shared_models` and a constraint or a second objective, and the study then ended as `failed`.

**Cause.** The search models each tracked metric with a copy of the study's specification that has no `metric`. That copy kept `shared_models`, which needs one. No test combined the two.

**Behind it.** Once such a study ran, an early end gave a file of 1 epoch the last rung's forecasts: a Brier score of 0.13 to 0.22, and over 99% for `brier <= 0.28`, where the file had 0.35.
Only the score had been taken from the file's own release.

**Fix.** The copy has no `shared_models`. The tracked metrics and the constraints of a file of a lower rung come from its release too. The search still chooses that trial by its last rung, which `study confirm` trains.

**Tests.** `tests/shared_models/test_constraints.py`.
