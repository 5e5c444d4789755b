# A replaced replica stayed trusted with a serial number that no list could name

**Found by** an independent tester of the kit fixes (a model).

**Symptom.** `authority.json` had lost a `renew` of 0.3.0, or a `replace-replica`. After the next `replace-replica`, members still
accepted the host that had the lost certificate.

**Cause.** Only serial numbers were revoked. Those of 0.3.0 are random, and a repeated replacement issues the lost one's number again.

**Fix.** A replacement starts a generation of that replica, numbered by the time. Its later certificates carry it, every kit's signed
manifest lists it, and blindtune's TLS clients fail the handshake with an earlier one. `kit install` refuses a kit that lowers it.

**Rejected without being built.** A lost key is as unknown as its serial number, so it cannot be revoked. Pinning the new key would
lock members out after each `renew`, or end the rotation of keys.

**Cost.** One certificate is parsed per handshake. Other TLS clients check only the revocation list, and the serial number is still
reused. A repeated replacement needs the operator's clock to be later than at the lost one.

**Test.** `test_a_replacement_revokes_a_lost_renewal_of_format_1` and `test_a_repeated_replacement_revokes_the_lost_one` in
`tests/deployment/test_kit_integrity.py`.
