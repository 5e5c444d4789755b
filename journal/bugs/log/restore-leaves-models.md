# A restore left the shared models behind

Found by an independent tester of the operator's tools (a model). `log restore OLD/log.sqlite NEW --allow-lost-entries` exited with 0, and `model download` then failed.

**Cause.** It looked only in `BACKUP_FILE.models`. Neither command compared the files with the log, so an interrupted backup, or one of a replica that was still copying, was silent too.

**Fix.** A replica's `log.sqlite`, or its directory, brings the `models/` there. Both commands then replay the copy, name each needed model that it lacks, and exit with 1.

**Cost.** Both decode the log once more, and replay it if any study shares models.

**Tests.** `tests/shared_models/test_restored_models.py`.
