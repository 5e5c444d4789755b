# A site exported an abandoned confirmation's model

**Found by:** an independent tester of the trainers (a model).

**How it showed:** The winner's first confirmation was abandoned, and its second released. A site that finished both exported the
first, and deleted the second.

**Cause:** Models were kept by their settings, and the first one stayed. The store also dropped all but the last 16.

**Fix:** Every confirmation is kept by its study and trial until an end of the study names another. A site that lacks the named
trial trains it; it does not fall back on equal settings, because that model can be an abandoned one.

**Cost:** `study.json` has format 4. Until a study ends, a site holds one model per confirmation, which is about 200 for `confirm
--repeats 100` with a baseline.

**Test:** `tests/site/test_kept_models.py`, which also opens records that 0.3.0 wrote.
