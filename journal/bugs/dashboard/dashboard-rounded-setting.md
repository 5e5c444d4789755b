# The dashboard showed 1.0 for a setting of 0.9999

**Found by** an independent tester of the dashboard (a model), in Chromium.

**Symptom.** The recommendation and the table showed a value outside the setting's range.

**Cause.** Floats were rounded to a fiftieth of their range, although the distance to a bound can be what matters.

**Fix.** Settings are never rounded, and have the notation of `study show`. The existing test of narrow ranges expected five
digits, and expects the exact value instead.

**Cost.** Wider tables.

**Test.** `test_a_float_setting_is_shown_as_the_cli_prints_it` in `tests/api/test_dashboard.py`.
