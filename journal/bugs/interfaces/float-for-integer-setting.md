# Float choices for an integer setting blocked a trainer everywhere

**Found by** an independent tester of the guards (a model).

**Symptom.** A study had the choices 1.0 to 16.0 for a policy's `int` setting. The trainer raised, the sites blocked those
settings, and a later, correct study ended too.

**Cause.** The check accepted 4.0 for 4, but the trainer gets the study's own value.

**Fix.** `study create` and the sites refuse a float where the policy's value is an integer, in a range or among choices. An
integer for a float stays valid.

**Rejected.** Converting the value for the trainer: the recommendation would then differ from what was trained.

**Cost.** Sites decline a running study with such choices.

**Test.** The cases that expect `must be written as the integer` in `tests/site/test_policy.py`.
