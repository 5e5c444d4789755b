# An exported log was readable by every local user

**Found by** an independent tester of the guards (a model).

**Symptom.** `export-log` wrote mode 0644, although the log has every site's profile.

**Cause.** SQLite's default mode. `log backup` already used 0600.

**Fix.** The file gets mode 0600 before it leaves its private temporary directory.

**Test.** `test_downloaded_log_equals_the_committed_log` in `tests/api/test_failover.py`.
