# A read-only directory in a checkpoint was never deleted

**Found by:** an independent tester of the trainers (a model).

**How it showed:** Ten copies of a directory of mode 555 outlasted a study, and the retry of a crashed training failed with `File
exists`.

**Cause:** `rmtree(ignore_errors=True)` cannot empty such a directory.

**Fix:** Every deletion goes through `delete_tree`, which makes directories writable. A working copy is renamed first, so its path
is free in any case.

**Test:** `test_read_only_directory_is_deleted_and_does_not_fail_the_retry`.
