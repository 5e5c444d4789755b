# The time of a model's copy showed that a confirmation had not diverged

**Found by:** a tester of the sites (a model), by reading the code.

**How it showed:** With `studies/` on another file system, a site reported a confirmation only after it had copied the model. A diverged one has no model, and was early by that time.

**Cause:** The delay of a diverged training is drawn from times that omit the copy.

**Fix:** Every model is kept in the background. The trial's checkpoint stays until that is done, as after a failed copy. A model that arrives after
its study's end is deleted unless it won.

**Failed attempt:** At first the report still waited for hard links. A tester of the models (a model) suspected that these leak too. On a loaded machine, linking and syncing
took 2 ms for one file and 3.5 s for 3,000. With 3,000, intact confirmations were released after 14 s on average and diverged ones after 7 s (4 each, and the ranges overlapped).

**Cost:** The export can fail after the study's end until the model is kept. A model is lost, and trained again if it wins, if `checkpoints/` is deleted between the report and the link.

**Test:** `test_keeping_a_model_delays_no_report`.

**Regressions,** found by that tester of the models:

- After one failed copy, the models of all studies waited for its next retry, up to an hour. A new model now ends that wait, at the cost of another attempt at the failed copy. `test_a_failed_copy_delays_no_later_model` shows it, and the tester's script passes.
- After a restart between the end and the copies, 8 models stayed instead of 1. Only the agent's memory told them from the confirmations of a later extension, which must be kept.
  The end now stores their unique directory names in an optional field. `test_a_losing_model_that_is_copied_after_a_restart_is_deleted` shows it, and the tester's script passes.
- Another tester (a model) restored an older `study.json` after the winner had been kept later than the end, and the site trained it again. The end's copy of the record lacked that model,
  and is now written again. `test_an_earlier_record_loses_no_winner_that_was_kept_after_the_end` shows it. A retrained winner is not added, since it can be below a later mount.
  A third tester (a model) suspected the same for a `study.json` from between the end and that copy, which had the same `end_count`. Keeping the winner now increments it, at the cost of one more file in `study-ends/`.
  `test_a_record_from_between_the_end_and_the_copy_loses_no_model` failed before.

**No bug:** Nothing limits the pending models, as that tester noted. They are only confirmations, take the space that they would take with `studies/` on the same file system, and a failed copy raises an alarm.
A limit would have to delete a confirmed model, or delay trainings by a time that again shows a divergence. `test_pending_models_stay_in_the_checkpoints_until_the_store_recovers` shows that none is lost or left behind.
