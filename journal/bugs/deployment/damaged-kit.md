# A damaged kit replaced a working one

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** A replica kit with an empty `users.json` was installed. That replica answered 400, which clients do not retry
elsewhere, while `/readyz` passed.

**Cause.** `kit install` copied files that it had not checked, and the replica reported its own damaged file as the client's
error.

**Fix.** The [kit's signature](altered-kit.md) covers every file. A replica that cannot read its user table answers 503, also
at `/readyz`. Installing the kit again repairs it.

**Cost.** `/readyz` reads one small file.

**Test.** `tests/deployment/test_kit_integrity.py`, and `test_a_replica_with_a_damaged_user_table_is_skipped` in
`tests/api/test_request_limits.py`.
