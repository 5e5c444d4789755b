# No site could serve the choice `None`

**Found by** an independent tester of the clients (a model).

**Symptom.** A study with the documented choice `None` was refused, whatever the policies listed.

**Cause.** A policy is TOML, which has no null.

**Fix.** A policy's categorical setting takes `allow_none = true`. Allowing `None` everywhere would pass trainers a value that
their hospital never approved.

**Cost.** One policy key.

**Test.** `test_allow_none_adds_the_choice_that_toml_lacks` in `tests/site/test_policy.py`.
