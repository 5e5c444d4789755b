# An unconfirmed interval omitted the gain of rungs without a release

**Found by:** an independent tester of the client (a model), with real processes.

**How it showed:** With `max_epochs` of 20 or 50, no trial reached the last rung, and 8 of 8 intervals missed: 0 to 0.71 for a true 0.85.

**Cause:** Both models give a rung without a release an expected gain of 0, and a small variance.

**Fix:** Until a trial has released the last rung, an unconfirmed interval reaches the best score, as it already reached the worst. The script's 8 intervals now cover.
In 72 seeded studies with a small `max_epochs`, the coverage rose from 75% to 88%, and no result changed.

**Cost:** Such an interval is the whole range. Its estimate still describes the highest released rung.

**Test:** `test_an_unconfirmed_interval_allows_for_the_gain_of_unreleased_rungs`.
