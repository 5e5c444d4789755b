# One study with chained conditions blocked each leader in turn

Bug 212, found by an independent tester of the limits (a model). A legal `create` or `plan` with 63 chained `when` conditions took over 5 s on the
leader's event loop. The leader ended its term, and the client's retry blocked the next one.

**Cause.** For each setting and each ancestor, `TrainerLimits` collected the ancestor's conditions again, and converted every value. That ran under the
state's lock, once per distinct policy and planned study. `is_same_definition` also collected all conditions, at each retry.

**Fix.** The check needs only the direct parents, because a parent's own check covers its ancestors. The API compares a study with each distinct set of bounds
in a thread, and the step finds the results (`policy_checks.py`). `plan` releases the state between studies.

| CPU time of one check | 16 settings | 32 | 63 |
|---|---|---|---|
| A chain with 256 values per condition, before | 183 ms | 1,002 ms | 5,351 ms |
| After | 11 ms | 20 ms | 31 ms |
| Every earlier setting as a parent (217 kB at 63), before | 75 ms | 781 ms | 9,383 ms |
| After | 13 ms | 57 ms | 174 ms |

A faster check alone was not enough: 240 sites with bounds of their own would still have taken 7 s.

**Cost.** A creation awaits one more commit. The error names a direct parent, where it could name an ancestor.

A study without `dataset` still blocked the step, until a [later fix](many-datasets.md).

**Tests.** The old and the new check agreed on 6,000 random pairs of spaces. See `tests/api/test_costly_definitions.py`, and the tester's script.
