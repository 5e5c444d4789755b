# A restored `study.json` exported a former winner

**Found by:** an independent tester of the operator's tools (a model).

**How it showed:** A damaged record was restored from a backup that predated an extension. The site trained the former winner again, and exported it with exit code 0.
With a backup from before the first end, the study had no winner.

**Cause:** Only that file named the winner, and the leader does not repeat an end.

**Fix:** Each end that changes the winner or its confirmations also writes the record to `end-N.json`. An older backup has no such file to overwrite it with.
A `study.json` with a lower `end_count` yields to the latest copy, so the confirmed model is exported without a training.

**Rejected** on paper: Applying the ledger's last end at the start. After a crash or its own restore, the ledger is older than the record, and that end would delete the winner's model.

**Cost:** An optional field, and one small file per end.

**Limit:** If a study's whole directory is replaced by an older backup, nothing in it shows the later end.

**Test:** `test_a_record_from_before_the_last_end_does_not_change_the_winner`. The tester's script passes.
