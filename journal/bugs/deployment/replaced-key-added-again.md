# Replacing a key accepted the key that it revoked

**Found by** an independent tester of the kit fixes (a model).

**Symptom.** `revoke-site NAME --add REQUEST` with the site's first request succeeded, and the compromised key stayed active.

**Cause.** The fix that lets a site return with its key admitted every key that the name had ever had.

**Fix.** A used key is admitted only if it is the name's last one, and an earlier roster version has revoked it.

**Cost.** A site that replaced its key and then left returns with its last key or a new one. Two promises conflict here: a site
returns "with any key", and a replacement locks a compromised key out. Privacy outranks availability, and a new key restores the same group.

**Test.** `test_a_replaced_key_is_never_added_again` in `tests/deployment/test_membership.py`.
