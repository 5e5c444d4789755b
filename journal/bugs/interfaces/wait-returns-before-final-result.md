# `wait_for_study` returned a cancelled study before its result was final

**Found by** an independent tester of the clients (a model). The recommendation then moved to another trial in 4 of 5 studies.

**Cause.** The state is `cancelled` from the command on, while the phase is `cancelling` until the search has used the last releases.

**Fix.** `wait_for_study`, `compare_models` and `study watch` wait for that phase to end.

**Test.** `tests/api/test_wait_for_study.py`.
