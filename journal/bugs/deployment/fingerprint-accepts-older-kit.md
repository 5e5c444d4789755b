# A first installation accepted a kit from before a revocation

**Found by** an independent tester of the kit fixes (a model).

**Symptom.** A replica was reinstalled from its first kit, with the current fingerprint, and accepted a revoked token.

**Cause.** The fingerprint changed only with the roster, and there was no installed kit to compare with.

**Fix.** After a revocation the fingerprint has a suffix with its revision: `.rN` for a replaced replica, and in a replica's kit
`.uN` for a revoked user. `kit install` refuses an earlier revision.

**Rejected.** Hashing the revision into the fingerprint. Sites get no new kit when a user changes, so their fingerprints would
differ, and one that they had agreed on would expire with each `renew`.

**Cost.** Two fields in `kit.json` and `authority.json`.

**Test.** `test_the_fingerprint_refuses_a_kit_from_before_a_revocation` in `tests/deployment/test_kit_integrity.py`.
