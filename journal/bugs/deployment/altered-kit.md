# An altered kit passed `kit install --fingerprint`

**Found by** an independent tester of the guards (a model).

**Symptom.** A site kit with a second CA and other replica addresses was installed with the right fingerprint. The sites then
released totals to a coordinator that had no key of the consortium.

**Cause.** The fingerprint covered the roster, its key and the first certificate of `ca.pem`. TLS trusted every certificate in
`ca.pem` and in `revoked-replicas.pem`, and nothing covered `kit.json` or a replica's files. For a user kit, `--fingerprint` was
ignored.

**Fix.** The roster key signs `kit.json`, which has the digests of the roster and of every other file. `kit install` reads each
file once, verifies it, and writes those bytes. Digests ignore a byte-order mark and CRLF. TLS contexts get only the first CA and
a revocation list that it signed, so an unsigned kit that is already installed trusts nothing else. etcd reads `peer-ca.pem`
itself, so a replica refuses to start if that has two certificates.

**Rejected.** Installing unsigned kits with a warning: whoever alters a kit can also strip its signature. Verifying the signature
at every start: an interrupted installation, or a local change of an address, would stop a member.

**Cost.** `kit.json` has format 2, which 0.3.0 cannot read. An unsigned kit must be written again with `consortium rewrite-kits`
before it can be installed. Fingerprints are unchanged.

**Test.** `tests/deployment/test_kit_integrity.py`, which alters every file of every kind of kit.
