# One `enqueue` into an ended study crashed every leader, and skipped the budget checks

**Found by** an independent tester of the clients' history (a model). `study enqueue --trial-count N`, with N equal to the ended study's total, exited with 0.
Every leader then ended its term with an `IndexError`, also after a restart. If the study was not archived yet, it ran with its whole share again, and the shares summed to 1.46.

**Cause.** The command counted as an extension only if a limit changed. So an ended study got a plain `TrialsEnqueued`, which neither passes the budget checks nor
loads an archived study's tables. An archived study hands out a weakly referenced copy of its trials, so the appended trial vanished before the next statement.

**Fix.** An ended study runs again only through the extension's checks. The fold loads an archived study before any change of its phase, whichever record causes it,
so a log that has the command replays and runs it. Snapshots of format 5 can hold such a study as both archived and running. Format 6 rebuilds them from the log.

**Cost.** The first start after the upgrade replays the whole log.

**Tests.** `tests/studies/test_reopened_studies.py`.
