# `log backup` failed on a read-only disk

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** The log of a cleanly stopped replica could not be opened from a read-only mount.

**Cause.** SQLite must create an index file to read a database in WAL mode.

**Fix.** The log and the ledger share one function for read-only connections, which the ledger already had.

**Cost.** None.

**Test.** `test_a_log_in_a_read_only_directory_is_backed_up` in `tests/store/test_read_only_log.py`.
