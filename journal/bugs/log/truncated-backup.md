# `log restore` accepted a truncated backup

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** With the last 16,000 bytes of a backup missing, `log restore` printed "Restored 0 entries." and exited with 0.
The consortium then started without studies.

**Cause.** SQLite reads the missing part of the last page as zeros, so the last row had index 0, and the log looked empty.
`log backup` and `audit` read the head in the same way. A hash chain cannot show that its end is missing.

**Fix.** A last row with an index below 1 is damage, as is a read that ends before the head. `log restore` also runs SQLite's
`quick_check`, which notices a page that counts too few rows, and refuses a log without entries. `log backup` does not run it,
because it would hold a read transaction on a running replica for the whole file.

**Cost.** A restore reads the backup twice.

**Tests.** `test_a_backup_without_its_end_is_refused` and the three tests after it. Seven of their cases failed before the fix.
The tester's script passes.
