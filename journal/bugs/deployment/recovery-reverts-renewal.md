# The recovery of an outdated `authority.json` undid a renewal

**Found by** an independent tester of the recovery fixes (a model).

**Symptom.** After the documented recovery, `kit install` replaced valid certificates with expired ones, and no site connected.

**Cause.** The fix for forked rosters adopted a member's revision, so the kits counted as new, but kept the outdated certificates.
`kit install` compared no expiry, so any outdated state that reached the installed revision could do the same.

**Fix.** A recovery renews all certificates. `kit install` refuses a certificate that expires over a day before the installed one, unless
that one is damaged, or outlasts what a renewal could issue now. The first version exempted only a certificate that was not yet valid, and
so refused every renewal of the upgrade tests' kits, which last 100 years.

**Cost.** A recovery gives the replicas new keys; the previous ones stay valid.

**Test.** `test_a_lost_renewal_is_not_undone` and `test_a_certificate_that_outlasts_any_renewal_is_replaced` in `tests/deployment/test_authority_recovery.py`.
