# Sites exported the winner of a lost extension

**Found by:** an independent tester of the operator's tools (a model).

**How it showed:** The backup had an ended study, and a later extension found another winner. After the restore the study
recommended x = 0.2, and the sites exported x = 0.895.

**Cause:** `Sync` had only the ends after the last entry that the site and the log could share.

**Fix:** If the log lacks the site's last entry, `Sync` has an end for every study. That of an unfinished study has no winner,
which withdraws a lost one and deletes no model.

**Cost:** The lost end had deleted the first winner's model, so the sites train it again with its seed.

**Test:** `tests/virtual/test_restored_winners.py`.

**Second round:** A later tester (a model) saw in the code that a site whose ledger is restored too, without `studies/`, has no lost entry and keeps that winner.
Every ledger from before the restore's roster version now gets all ends. The same test shows it.

**Third round:** A tester of the models (a model) found that a restore without any loss then withdrew the winner of an extended, unfinished study, so that `export-model` failed.
The end without a winner now has `previous_winner_number`, from the study's last logged end, and a site keeps that winner. Repeating that end instead would delete the extension's confirmations.
It costs an optional field in the message and the snapshot. `test_an_end_without_a_winner_withdraws_only_one_that_the_log_lacks` shows it, and the tester's script passes.
