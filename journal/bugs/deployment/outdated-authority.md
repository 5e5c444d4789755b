# An outdated authority.json reinstated a revoked token

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After `authority.json` was restored from one change earlier, the next replica kit was installed without complaint,
and a revoked token worked again.

**Cause.** `kit install` compared only revision numbers, and a revocation left no trace.

**Fix.** A replica's manifest gives the revision that issued each token. A token that is not newer than the installed revision,
and that the installed kit does not accept, has been revoked, and the kit is refused. So is a kit of any kind whose revocation
list lacks an installed serial number. The `consortium` commands also refuse an `authority.json` that is older than the kits
beside it.

**Rejected.** A list of revoked tokens, or a chain of revisions, that every later kit must extend. Neither knows revocations of
0.3.0, and an operator who has really lost the latest file could never extend it.

**Cost.** `authority.json` has format 2. After a real loss, the operator repeats the revocations, and a user who was added under a
reused revision must be added again.

**Test.** `test_an_outdated_authority_reinstates_no_token` and `test_an_outdated_authority_reinstates_no_replica` in
`tests/deployment/test_kit_integrity.py`.
