# The mount poll recreated a `studies/` that was being moved

**Found by** one failure of `test_a_mount_under_a_running_agent_is_reconciled`, whose two renames can straddle a poll, which runs in threads.

**Cause.** The poll saw `studies/`, found it missing in its next call, and created an empty one. The second rename then had an occupied target. Two calls of `is_unmounted` could likewise raise a false alarm.

**Fix.** The poll creates nothing while it knows a store, and `is_unmounted` makes one call.

**Test.** `test_a_poll_during_a_move_raises_no_alarm_and_creates_no_store` moves the directory before each call of the poll in turn. Without the fix it finds the recreated directory.
The original test passed 80 runs on overloaded cores with the fix. The output of its one failure was not available, so this cause is likely, and not proven.
