# A damaged model was never trained again

**Found by:** a tester (a model), by reading the code.

**How it showed:** `export-model` refused a winner whose files had changed, for good, although the site can train a missing winner.

**Cause:** Only the record decided whether a model was missing.

**Fix:** At its start, the agent compares each winner's files with their listing. It drops a changed or deleted model from the record,
raises an alarm, and trains the winner with the same seed. It deletes none of the old files.

**Cost:** One directory listing per ended study at each start. A model that was deleted on purpose is trained again too.

**Test:** `test_a_damaged_model_is_trained_again_after_a_restart`.
