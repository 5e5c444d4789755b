# Repeating lost changes in another order forked the roster, and let an older kit pass

**Found by** an independent tester of the operator's fixes (a model).

**Symptom.** The changes that a restored `authority.json` had lost were repeated in another order. Members refused every later
roster. A first installation accepted a kit from before a revocation with the latest fingerprint.

**Cause.** Entries and groups depend on the order of the changes, and nothing could bring the signed roster back into
`authority.json`. The fingerprint's suffix was a revision, which the recovery reuses.

**Failed attempt.** The manual prescribed the original order, and the suffix was compared with the revision of the kit's own last
revocation. No command could check the order, a fork was permanent, and with two revocations a lost kit still passed.

**Fix.** Every command first adopts a later roster and revision from the site kits beside it, or from a member's `roster.json` and
`revoked-replicas.pem` next to `authority.json`. Both are signed with the operator's own keys. A member's roster also replaces a fork, but
only together with the fork's revocations. Each revocation now gets a random id. A kit lists all ids, and the suffix has the last one,
so only a descendant of that state passes.

**Rejected.** Revisions from the clock need no list, but one wrong clock would make members refuse kits until that date.

**Cost.** 8 characters per revocation in each manifest. After a recovery, fingerprints from the lost period no longer match. If all kits are
lost and no member is asked, a fork can still be signed; it is now repairable. Repeating only some lost revocations is refused by installed
kits, but not by a first installation.

**Test.** `tests/deployment/test_authority_recovery.py`.
