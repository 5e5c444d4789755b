# The dashboard called old figures live

**Found by** an independent tester of the dashboard (a model), in Chromium.

**Symptom.** A tab that became visible while its replica hung showed Live for 10 s.

**Cause.** The badge changed only when a poll ended.

**Fix.** While a poll is pending, figures older than 6 s are dimmed and marked as stale.

**Cost.** None.

**Test.** `test_old_figures_are_stale_while_the_replica_hangs` in `tests/api/test_dashboard.py`.
