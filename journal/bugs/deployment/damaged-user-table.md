# `kit install` did not repair a user table with one wrong digit

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After a bit flip in a token hash of `users.json`, the same kit and every later one were refused for reinstating that user.

**Cause.** The check for reinstated tokens preferred the installed `users.json`, whenever it parsed, to the signed manifest.

**Fix.** A signed manifest alone lists the installed tokens.

**Cost.** A revocation binds later kits only once its installation has finished, since the manifest is written last. A kit of 0.3.0 has
no signed list, so there such a file must be deleted first.

**Test.** `test_installing_repairs_a_user_table_with_one_wrong_digit` in `tests/deployment/test_kit_integrity.py`.
