# A site could not return with its key, and a new key put others on standby

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** `add-site` refused a revoked site's original request. Separately, replacing one site's key restored a former group,
and put the 3 sites of its current group on standby.

**Cause.** Keys had to be distinct among revoked entries too. A new key dissolves the group, and former groups were then restored
in alphabetical order.

**Fix.** A key may follow a revoked entry of the same name, and a site uses its last entry. The previous version's groups are
restored first.

**Cost.** 0.3.0 cannot read a roster in which a key has returned.

**Test.** The last tests of `tests/deployment/test_membership.py`.
