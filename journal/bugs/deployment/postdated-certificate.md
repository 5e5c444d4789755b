# `kit install` accepted a certificate that was not yet valid

**Found** as a lead during the last tests (by a model), and reproduced in a test, not on running processes.

**Cause.** If the operator's clock is over a day ahead, `renew` issues certificates that peers refuse until then. The installation compared only
the expiry, and so replaced a working certificate.

**Fix.** It refuses such a certificate in place of one whose validity has begun. A first installation replaces nothing, and is unchanged.

**Cost.** A member whose own clock is over a day behind must correct it first.

**Test.** `test_a_postdated_certificate_replaces_no_valid_one`.
