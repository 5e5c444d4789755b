# A site that returned after an old restore pruned later trials

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** One site was offline from before a log restore until the roster change after it. When it connected, all 16
waiting trials of a study that had been created after the restore were pruned.

**Cause.** A `Hello` that shows a lost log entry ended every trial that was unfinished at the *latest* roster change, whichever
roster version the lost entry belonged to.

**Fix.** Each unfinished trial carries the roster version under which it started. Only trials that started under the version of
the site's ledger, or an earlier one, end. The version of the trial's current evaluation would be wrong: a lost entry can have
pruned the trial at an earlier rung.

**Cost.** One more column of the unfinished trials, in the snapshot too.

**Test.** `test_an_entry_lost_in_an_earlier_restore_ends_no_later_trial` in `tests/virtual/test_late_roster_adoption.py`.
