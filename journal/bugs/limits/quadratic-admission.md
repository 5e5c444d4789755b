# Admission was quadratic in the running studies

Bug 211, found by an independent tester of the limits (a model). With 64 running studies in each of 16 datasets, the leader's steps grew to seconds, and it lost its term.

**Cause.** Each step visited every waiting study. Each visit searched all of them for the earliest virtual time, and for a borrower, whose remaining search time it computed again.

**Fix.** The turns come from a heap, and the borrowers are sorted once per step. A study whose sites are full is skipped before its durations are predicted. The order of offers is the same, except for exact ties between borrowers.

**Test.** `tests/scheduling/test_many_studies.py`, and the tester's script.
