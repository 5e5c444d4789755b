# A conditional parent bypassed a policy's condition

**Found by** an independent tester of the input checks (a model).

**Symptom.** A policy allowed `momentum` only with `optimizer = "sgd"`. A study in which `optimizer` was itself conditional sent
the trainer a momentum without an optimizer.

**Cause.** The check compared the parent's values, and assumed that the parent was active.

**Fix.** The setting's conditions in the study must also imply those of the parent.

**Test.** `tests/protocol/test_trainer_conditions.py`.
