# After the upgrade, releases that a restore under 0.3.0 had lost were repeated

**Found by** the author of [the late site's fix](late-site-after-upgrade.md) (a model). 120 random histories of policy edits, roster changes,
retries, and lost ledgers or logs ran on the source of 0.3.0, and continued on today's. Spending was never too low. But in 5, `audit` found a
rung that was committed again after the upgrade.

**Cause.** The sites had accepted the restored log under 0.3.0, so their positions no longer showed the loss, and the log had no `LogRestored`.
The upgraded leader went on with the lost trials' numbers, also for a study that was created under a lost name much later.

**Fix.** While a ledger replays entries of formats 1 to 3, it notes a roster change at which the log index did not rise, or the count of trials fell.
`Hello` has that version and the study names until the first `Sync`, and the leader treats them as a lost entry. None of the 120 histories repeats now.

The same mistake elsewhere: a leader that finishes committed rounds before it adopts a roster synchronized a witness without recording its
report. It now defers that site's `Sync` until the adoption.

**Cost.** A consortium that has ever restored its log gets one jump of the trial numbers at the upgrade. A site notices nothing if the restored log had
already outgrown its ledger in both counts when it returned, or if it has lost that ledger.

**Tests.** `test_a_release_that_a_restore_lost_before_the_upgrade_is_not_repeated` and `test_a_report_during_the_next_roster_change_is_recorded`.
