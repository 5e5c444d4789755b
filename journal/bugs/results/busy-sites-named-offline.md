# Connected sites were named offline

**Found by:** a model tester of results (bug 170).

**How it showed:** "too many sites were offline: s08, s09, s10, s11", while those were training the confirmation.

**Cause:** The log told only failed and late sites from the other unfinished ones.

**Fix:** `ConfirmationsPlanned.busy_sites` has the connected sites that a release did not await. A result that lacks too many of them has `too_few_releases`, and trains again at every site.

**Cost:** A field in format 6. Earlier logs lack it, so their sites still count as offline.

**Tests:** `test_sites_that_a_confirmation_did_not_await_are_not_named_offline`, `test_slow_sites_that_a_rival_does_not_await_are_logged_as_busy`.
