# A pending roster released a total that lost entries had abandoned

**Found** by a reviewer (a model), with the stepped cores. It was not run on real processes.

**How it showed.** With K = 4 of 8, the four share holders of a committed round were absent at a roster change, so the round was abandoned. The replicas then returned on disks from before that, with the new roster, and reached only the holders. They released the total.

**Cause.** A log that may be rolled back releases nothing until enough sites have confirmed it. But a pending roster finished the committed rounds before that check.

**Fix.** Those rounds wait for the same check.

**Cost.** A site that already runs the new roster reports no log position, so it confirms nothing. If most replicas reboot during a roster change, and the sites switch before the check, the committed rounds are abandoned after 10 s, although the log may be intact.
P4 allows that after an outage of the majority. Avoiding it needs a log position in `HeldRounds`, which is a change of the protocol.

**Tests.** `test_a_suspected_log_releases_no_total_that_lost_entries_have_abandoned`, `test_a_suspected_log_finishes_a_committed_round_if_sites_of_its_roster_confirm_it`.
