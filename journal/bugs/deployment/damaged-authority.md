# A damaged `authority.json` was signed into the kits

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** After one flipped bit in the peer CA's certificate, `add-user` and `kit install` succeeded. At the next restart, no replica reached another.

**Cause.** Nothing verified the file's content, and a kit's signature covers whatever the file held.

**Fix.** The file has a checksum. One without it, as from 0.3.0, gets its first only if every certificate has its CA's signature and matches its key.
That check runs after a command's change and before any write, so that `renew` can still replace a member's damaged credentials.
An independent tester of this fix (a model) found that it missed the roster's signing key, which must now match a replica's kit.

**Cost.** An edit by hand must also delete the checksum. Damage to an address, a token or the roster from before the first checksum is not detected.

**Tests.** `tests/deployment/test_damaged_authority.py`.
