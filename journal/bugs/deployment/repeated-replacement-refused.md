# Members refused every kit after a repeated replacement

**Found by** an independent tester of the kit fixes (a model). The fix in `journal/bugs/deployment/outdated-authority.md` caused it.

**Symptom.** A `renew` and a `replace-replica` were lost with `authority.json`, and repeated. No member installed any later kit.

**Cause.** `kit install` demanded a revoked serial number that the operator no longer had, and no command could add one.

**Fix.** A repeated replacement revokes the same numbers (`journal/bugs/deployment/lost-renewal-stays-trusted.md`). For the random numbers of 0.3.0,
`replace-replica` also adopts a member's `revoked-replicas.pem`, if it is next to `authority.json` and signed by the CA.

**Test.** `test_repeated_changes_give_kits_that_members_accept` and the test after it, in `tests/deployment/test_kit_integrity.py`.
