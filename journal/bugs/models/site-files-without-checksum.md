# One flipped bit changed exported settings, or a release

**Found by:** an independent tester of the operator's tools (a model).

**How it showed:** After one bit of a `study.json` had flipped, the site trained and exported x = 0.737 instead of 0.637. Other bits removed the winner, or stopped the agent.
After one bit of a checkpoint's manifest had flipped, a roster change released 0.527 for 0.700. There was no alarm.

**Cause:** These files counted as intact if they decoded.

**Fix:** Both, and the copies in `study-ends/`, end with a CRC-32 of their bytes. A mismatch is handled as a file that does not decode: a record raises an alarm, and a trial trains from epoch 0.
Checking a re-encoding instead was rejected, because a library that formats floats differently would invalidate every file.

**Cost:** An optional field. A record of 0.3.0 has no checksum until it is next written. The records in `trainer-health/` [have one too](../trainers/damaged-health-record.md).

**Tests:** `test_no_flipped_bit_changes_a_study_record_undetected` and `test_no_flipped_bit_changes_a_manifest_undetected` flip every bit.
