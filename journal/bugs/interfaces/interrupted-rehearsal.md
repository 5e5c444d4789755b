# An interrupted `rehearse` exited with 1

**Found by** an independent tester of the clients (a model).

**How it showed.** After SIGINT, the exit code was that of a study that did not complete, and not the documented 130.

**Cause.** `run_until_signal` was written for `site run`, which stops cleanly, and did not report the signal.

**Fix.** It returns whether a signal ended it.

**Cost.** None.

**Test.** `test_an_interrupted_rehearsal_exits_with_130`.
