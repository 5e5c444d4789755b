# A warm-up was taken for a divergence

**Found by:** a model tester of the clients.

**How it showed:** An external study confirmed 0.62, although four trials had released 0.90 at the last rung. Those had the worst score at the first epoch.

**Cause:** A release at the worst score marked its trial as diverged, whatever followed.

**Fix:** A divergence lasts, so a later release that is six noise deviations better clears the mark. The tracked metrics use the same code.

**Cost:** None measured. The built-in samplers still prune such a trial before it can recover. **Test:** `test_a_later_release_disproves_a_divergence`.
