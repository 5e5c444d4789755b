# The dashboard mislabelled confirmations

**Found by** an independent tester of the dashboard (a model), in Chromium.

**Symptom.** With the choices 1 and 1.0, two rows were the winner. A baseline with a dotted name was a candidate.

**Cause.** JavaScript equates 1 and 1.0, and the baseline was compared as the user wrote it.

**Fix.** The analysis has `baseline_params`, decoded like a trial's, and settings are compared by their JSON source text.

**Cost.** One field.

**Test.** `test_confirmations_have_one_winner_and_one_baseline` in `tests/api/test_dashboard.py`.
