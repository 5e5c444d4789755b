# A site trains no winner of a study without a `study.json`

Both open cases below were closed by [the study table](../../decisions/stored-models.md).

**Found by:** an independent tester of the sites (a model).

**How it showed:** `studies/` was replaced by a backup from before a study, or mounted after a site that had missed the whole study received its end.
After a restart the site had no model, trained none and raised no alarm. `export-model` said that it had not trained for the study.

**Cause:** Only `studies/` lists the studies. The copy in `study-ends/` is read only for a record that exists.

**Fixed:** The silence. The agent's start raises an alarm. `site studies` and `export-model` name the missing file, and the copy that an operator can put in its place, after which the agent trains the winner.

**Open:** The agent does not do that by itself. It cannot tell an empty mount point from a restored empty directory, so each late mount would train every winner of the site's history again, onto the wrong file system.
A prototype that read the copies as records trained the missing winner, and failed `test_a_late_mount_trains_no_winner_of_an_earlier_study`. Both tests leave the agent the same files, so no rule passes both.

Two related cases, which the tester suspected, were reproduced:

- Fixed: A mount under a running agent hid a winner that it had trained, until its next start. The agent now compares the device and inode of `studies/` every 10 s, and after a change repeats the check of the winners, which deletes nothing.
- Open: A record from before the last end keeps its losing models until another end. A prototype discarded them in the merge, and lost a confirmed model in `test_a_restored_end_deletes_no_later_confirmation`:
  a lower `end_count` does not prove that a model precedes that end. Wasted disk space is the lesser harm.

**Cost:** An operator who deletes `studies/KEY/` gets the alarm at each start, until `study-ends/KEY/` is deleted too. Each mount reads the winners' bytes once.

**Tests:** `test_a_missing_record_is_reported_with_the_copy_that_replaces_it`, `test_a_winner_that_a_mount_hides_is_trained_again`.
Expected to fail: `test_the_winner_of_a_study_without_a_record_is_trained` and `test_an_end_before_the_mount_deletes_the_losing_models`.
