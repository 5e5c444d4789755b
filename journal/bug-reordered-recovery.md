# The recovery "revocations first" forked the roster, and let an older kit pass

**Found by** an independent tester of the operator's fixes (a model).

**Symptom.** The changes that `authority.json` had lost were repeated, revocations first, as documented. Members refused every later
roster. A first installation accepted a kit from before the revocation with the latest fingerprint.

**Cause.** Groups depend on the order of the changes. The fingerprint's suffix was compared with the kit's revision, which the recovery reuses.

**Fix.** The manual and the error prescribe the original order. The suffix is compared with the revision of the kit's own last revocation.

**Cost.** No command can check the order. Another one still forks the roster, and with several revocations can still let a lost kit pass.

**Test.** `test_the_fingerprint_refuses_a_lost_kit_of_the_revocations_revision` in `tests/deployment/test_kit_integrity.py`.
