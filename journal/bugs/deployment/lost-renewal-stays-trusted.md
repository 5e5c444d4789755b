# A replaced replica stayed trusted after a lost renewal

**Found by** an independent tester of the kit fixes (a model).

**Symptom.** `authority.json` was restored from before a `renew`. After `replace-replica`, sites and users still accepted the old
host, which had the lost renewal's certificate.

**Cause.** Serial numbers were random, so the restored file could not name that certificate.

**Fix.** A replica's serial numbers are consecutive. A replacement revokes whole blocks of 64, with at least 32 unused numbers.

**Rejected.** A list of accepted keys would need new kits at every member before a renewed replica restarts. A signed
earliest issue time, or a CA for each replica, needs a check that installed kits and other TLS clients do not make.

**Cost.** The revocation list grows by about 3 kB with each replacement. A repeated `renew` reuses a lost serial number, which
RFC 5280 forbids; the numbers are revoked together. The random number of a lost renewal by 0.3.0 cannot be recovered;
`journal/bugs/deployment/lost-replacement-stays-trusted.md` covers that case.

**Test.** `test_a_replacement_revokes_the_certificates_of_lost_renewals` in `tests/deployment/test_kit_integrity.py`.
