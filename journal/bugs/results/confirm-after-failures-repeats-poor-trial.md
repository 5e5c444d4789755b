# `confirm` after failed confirmations repeated only a poor trial

**Found by:** an independent tester of the client (a model), with real processes.

**How it showed:** The sites' `timeout_seconds` was too short for any confirmation. After they raised it, `confirm` made a baseline of 0.78 win over a trial of 0.87, in 6 of 6 studies.
The state stayed `insufficient_sites`, with a notice that no last rung was released.

**Cause:** The unconfirmed result skips the candidates that failed, and `confirm` repeats that result. The repeats then restored the former end.

**Fix:** If the repeats are a study's first released confirmations of a candidate, its best failed candidate gets one attempt, and on a success the repeats too.
This uses the [replacement of unstable settings](extension-forgets-repeats.md), and has the same cost and limits: without room in `max_epochs` or `max_seconds`, the bug remains.
A study that lacked only its confirmations completes. The script's 6 studies now give 0.87.

**Not built:** Ignoring the failures while no last rung has a release. If the best candidates really crash, `confirm` would then repeat only those.

**Test:** `test_repeats_retry_the_best_candidate_after_all_confirmations_failed`.
