# A backup that lacked space for its models looked complete

**Found by** a tester (a model), on a full volume.

**Symptom.** `log backup` printed that it had written the log, and then exited with 2 and the bare error. The `.sqlite` file stayed, and a second run under that name was refused.

**Fix.** It says that the log was copied but not all models, names the two directories, and exits with 1, as for a missing model. So does `log restore`.
Deleting the log's copy was the alternative, but that copy is the part that no training can replace.

**Test.** `test_a_backup_whose_disk_fills_says_how_to_complete_it`.
