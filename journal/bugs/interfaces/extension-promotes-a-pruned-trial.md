# An extension after a study's end promoted a pruned trial

**Found by:** a sweep of the seeds with every feature: 5 of 4,444.

**How it showed:** `TrialsDecided` could not be applied, which ended the leader's term. Nothing reached the log or a site.

**Cause:** The fix for frequent commands kept a driver's queued steps across an extension. A study that ends for a lack of sites prunes its waiting trials, and its driver can still have their promotions. An extension within a tenth of a second then offered them. No release has this bug.

**Fix:** Before each offer, the driver drops the promotions of trials that no longer wait, whatever has ended them. Each advice already got that check.

**Test:** `tests/virtual/test_extension_after_an_end.py`.
