# Unclosed brackets in allowed_studies blocked the leader

**Found by** an independent tester of the input checks (a model).

**Symptom.** After one site had declared a pattern of 31,000 `[`, `study create` stalled the leader.

**Cause.** `fnmatch` scans the rest of the pattern for each `[` that has no `]`, which takes quadratic time.

**Fix.** A pattern has at most 8 of them. Nine other repetitive patterns of that length each compiled in at most 0.31 s.

**Test.** `test_an_invalid_profile_is_not_logged` in `tests/coordinator/test_site_limits.py`.
