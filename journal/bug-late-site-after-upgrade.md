# A site that missed a restore under 0.3.0 prunes later trials (open)

**Found by** an independent tester of the operator's fixes (a model).

**Symptom.** A site was offline from a restore under 0.3.0 until after the upgrade. When it connected, the waiting trials of a study
from after the restore were pruned.

**Cause.** That log has no `LogRestored`, so the leader takes the site's lost entry for a new restore, once.

**No fix was tried.** Ignoring the site looks unsafe: 0.3.0 reused trial numbers after a restore, and the restore may be one that no
other site has revealed. Sparing only later studies needs the site's roster version in the record and the snapshot.

**Test.** `test_an_entry_lost_before_the_upgrade_ends_no_later_trial` in `tests/virtual/test_late_roster_adoption.py`.
