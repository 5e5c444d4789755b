# A study that a restore had lost counted towards no quota

**Found by** a reviewer (a model). A user spent 0.37 of the budgets with a quota of 0.5. After a restore from before that study, the same study was accepted again.

**Cause.** Only the log had a study's owner. The sites reported the lost charges, which reduced the free budget, and their next `Sync` erased the study.

**Fix.** A `creation_id` now ends with a digest of the owner. The `Hello` of a ledger from an earlier roster already had each study's charges, and now has its dataset and `creation_id`.
Before that site's `Sync`, the leader logs the charges of the studies that it does not know, once per restore. The owner holds what a regular site has paid, so no single site can block a user.

The owner's name in the terms lost on paper: it would change the digests of logged studies, and show every site who creates which study. A new field for the amounts would have escaped the export's redaction, whose field names are frozen.

**Cost.** 8 bytes per study, and about 60 per study in the first `Hello` of a roster. A study that 0.5.0 or earlier created has no such digest.

**A wrong step.** At first the sites dropped such a study at their `Sync`, so a second restore of the same backup lost its report. The ledger now keeps it, and the log takes the maximum of each site's sums.

**Tests.** `tests/studies/test_lost_studies.py`, and the quota check of `tests/commands/`.
