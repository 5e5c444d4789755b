# Any edit of a trainer's entry unblocked its settings

**Found by:** an independent tester who reproduced earlier leads (a model).

**How it showed:** After a change of `timeout_seconds`, a site served a region that it had blocked, without `clear-alarms`.

**Cause:** The health record's file was named by a hash of the whole entry.

**Fix:** It is named by the dataset and the trainer, and holds that hash. A changed entry repeats the first check, and keeps the
regions.

**Cost:** A repaired trainer needs `clear-alarms`. A record of 0.3.0 is found only if the entry is unchanged at the first start
after the upgrade, because it does not name its trainer.

**Test:** `test_changed_entry_is_checked_again_and_keeps_its_regions`.
