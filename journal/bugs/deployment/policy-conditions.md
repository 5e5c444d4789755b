# A policy's `when` conditions were not enforced

**Found by** an independent tester of the clients (a model).

**Symptom.** The policy allowed `momentum` only with SGD, and a study omitted that condition. The trainer got Adam with a
momentum and crashed. The sites blocked Adam, and a later, valid study ended for lack of sites.

**Cause.** A study's settings were compared with the policy's one by one.

**Fix.** Wherever a study's setting can be active, each of its ancestors in the policy must be in the study, with a value that the
policy lists. A condition or a narrower list of choices can ensure that. An omitted parent is refused, because only the trainer
knows its default.

**Cost.** A study that tunes a conditional setting must also list its parent, if only with one choice.

**Test.** `tests/protocol/test_trainer_conditions.py`.
