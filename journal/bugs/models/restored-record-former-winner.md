# A restored `study.json` exported a former winner

**Found by:** independent testers of the operator's tools, and of the clients and connectors (models).

**How it showed:** A damaged record was restored from a backup that predated an extension. The site trained the former winner again, and exported it with exit code 0.
With a backup from before the first end, the study had no winner. An end that arrived before `studies/` was mounted had the same effect.

**Cause:** Only that file named the winner, and the leader does not repeat an end.

**Fix:** Each end that changes the winner or its confirmations also writes the record to `study-ends/KEY/N.json`. An older backup has no such file to overwrite it with.
A `study.json` with a lower `end_count` is merged into the latest copy, so the confirmed model is exported without a training.

**Rejected** on paper: Applying the ledger's last end at the start. After a crash or its own restore, the ledger is older than the record, and that end would delete the winner's model.

A study without any `study.json` is [a separate bug](missing-study-record.md).

**Cost:** An optional field, and one small file per end.

**Failed attempt:** Copies inside `studies/` missed a late mount, and a replacement of that whole directory.

**Test:** `test_a_record_from_before_the_last_end_does_not_change_the_winner`,
`test_an_end_that_arrives_before_the_studies_are_mounted_applies_to_them`. The testers' scripts pass.
