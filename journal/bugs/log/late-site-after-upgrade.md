# A site that missed a restore under 0.3.0 pruned later trials

**Found by** an independent tester of the operator's fixes (a model).

**Symptom.** A site was offline from a restore under 0.3.0 until after the upgrade. When it connected, the waiting trials of a study
from after the restore were pruned.

**Cause.** That log has no `LogRestored`, so the leader took the site's lost entry for a new restore, which ended every unfinished trial.

| Option | Result |
|---|---|
| Ignore the site | Unsafe: 0.3.0 reused trial numbers after a restore, and no other site may have revealed this one |
| Spare every study from after the site's roster version | A study that was created again under a lost name repeats its releases |
| **Spare those of them whose names the site has not seen** | Built. Each of the K sites of a lost release knows its study's name |

**Fix.** After a roster change, `Hello` has a checksum of each study name in the ledger. `LogRestored` lists the spared studies. A further
witness that knows one of their names causes another record. New trials get new numbers in every study.

**Cost.** Up to 8 bytes per study in a site's first `Hello` under a roster, and one field each in the record, the snapshot and a study's progress.
A study of the backup still loses its unfinished trials, also those from after the restore, because lost trials can have had their numbers.
If the first witness never saw a reused name, that study runs on until one connects that did, as it would without any witness.

After `log restore`, all later trials have new numbers, so a reused name ends nothing, although the manual warned of that (`test_a_lost_name_can_be_used_again_after_a_recorded_restore`).

**Tests.** `test_an_entry_lost_before_the_upgrade_ends_no_later_trial` and `test_each_witness_ends_only_the_later_studies_whose_names_it_has_seen`.
