# `kit install` could not repair a damaged trust root

**Found by** an independent tester of the kit fixes (a model), who read the code.

**Symptom.** With a truncated `kit.json`, `ca.pem` or `roster.json` in the installed kit, every installation failed.

**Cause.** The comparison with the received kit needed each of these files.

**Fix.** The manifest's digests identify the CA and the roster. Without the manifest, the other files give the revision and the
owner, and `--fingerprint` authenticates the roster key.

**Cost.** A damaged roster is replaced only by the same version, since a successor's groups cannot be checked against it. An unsigned
kit has no digests, so its `ca.pem` or `roster.json` must be copied from another member.

**Test.** `test_installing_repairs_a_damaged_trust_root` in `tests/deployment/test_kit_integrity.py`.
