# A damaged index in the ledger's checkpoint skipped charges

**Found by:** an independent tester of the operator's tools (a model), by reading.

**How it showed:** With its `entry_index` changed from 2 to 3 or 66, a checkpoint counted as intact. A restart replays only the entries above that index, so it would omit their charges and locks.
This was reproduced on a ledger file, not with a running agent.

**Cause:** The checksum covered only the payload.

**Fix:** It covers the index too. After a mismatch the agent replays all entries, as before.

**Cost:** None for a released format: a checkpoint of 0.3.0 was already ignored.

**Test:** `test_corrupt_checkpoint_index_skips_and_repeats_no_entry`.
