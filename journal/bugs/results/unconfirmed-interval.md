# An unconfirmed interval ignored a later divergence

**Found by:** the measurements in journal/decisions/confirmation-interval.md (a model).

**How it showed:** 0.51 was estimated for a true 0.20.

**Cause:** A site counted as measured once it had trained the first rung.

**Fix:** The interval reaches the worst score unless the trial has a last-rung release.

**Cost:** Most unconfirmed intervals have no useful bound on that side.

**Test:** `test_each_acknowledged_request_is_carried_out_or_named`.
