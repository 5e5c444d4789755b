# A pending roster granted leases before the check of the log

An independent tester (a model) found it by reading the code, and a test of the cores reproduced it.

**Cause.** A leader finishes the committed rounds before it adopts a roster, and synchronized the sites of the former roster for that. `Sync` grants a lease,
so a site could train a trial that lost entries had pruned.

**Fix.** While a rollback is suspected, that phase synchronizes sites only once enough of them have confirmed the log, and none contradicts it.

**Cost.** If a reboot coincides with a roster change, and too few sites still run the former roster for the check, their shares are not used, and a committed round can be abandoned.

**Test.** `test_a_pending_roster_gives_no_site_a_lease_before_the_check`.
