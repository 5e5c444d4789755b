# The check for save markers blocked an upgraded site, or failed silently

**Found by:** an independent tester of the latest fixes (a model). Both were regressions of 657d132.

**How it showed:** One trainer that waited for a batch queue kept its whole site disconnected. If the check failed instead, a trainer with external state got
`completed_epochs = 0` for 24 hours, and released 4 and 13 epochs as rungs 3 and 9.

**Cause:** `SubprocessBackend.open` awaited the check without a limit, and ignored its failure.

**Fix:** A trainer without markers starts suspended, and an ordinary health check ends that, with its backoff, log line and status. `open` waits at most 10 s for it.
Both cases pass on real processes.

**Cost:** The check needs an idle slot. With one slot, a blocked check also delays the other trainers' checks until its timeout.

**Rejected:** Serving a trainer before its check removes that delay. But a skipped save then counts as completed until a check passes, which gives a wrong score.

**Tests:** `test_a_skipped_save_is_detected_after_a_start_without_save_markers`, `test_a_blocked_check_for_save_markers_suspends_only_its_trainer`.
