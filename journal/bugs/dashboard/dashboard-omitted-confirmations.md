# The dashboard omitted confirmations

**Found by** an independent tester of the dashboard (a model), in Chromium.

**Symptom.** After 14 repeats it listed 12 confirmations, and a winning baseline had no pinned row.

**Cause.** The analysis kept the last 12, and the pinned row is the baseline's first.

**Fix.** The analysis has all confirmations.

**Cost.** A longer response for a study with many repeats.

**Test.** `test_every_confirmation_is_listed_and_a_winning_baseline_is_pinned` in `tests/api/test_dashboard.py`.
