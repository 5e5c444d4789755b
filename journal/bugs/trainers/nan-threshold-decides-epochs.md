# One NaN prediction decided the next rung's `completed_epochs`

**Found by:** an independent tester of the search and the trainers (a model). No release had this bug.

**How it showed:** A trainer saved nothing when it diverged. With 500 of 1,000 NaN predictions, the next rung released 0.200, and with 501 it
released 0.400. Each site was charged for 0.001.

**Cause:** An unchanged checkpoint kept its epochs only if the training counted as diverged, and one record decides that.

**Fix:** The predictions no longer take part. A call that changes nothing keeps the checkpoint's epochs if the trainer has ever saved in a call of
that kind: from epoch 0, or resumed. The first health check makes one of each, and `save-markers/` records the result. Both studies now release 0.400.

**Rejected** (not built): Keeping the epochs after every call that changes nothing. A trainer without a checkpoint, or with only a reference to
remote state in it, would then repeat epochs that it did not repeat in 0.3.0.

**Cost:** A second directory listing per training, and two empty files per trainer. A trainer that skips a save repeats those epochs in the next rung.
After an upgrade, or the loss of the markers, a skipped save counts as completed, as in 0.3.0, until the trainer's next health check.

**Second round:** A tester of this fix (a model) had a trainer with remote state write one `warnings.log`. That set the marker, and a later study
trained 37 epochs for 27. Now only the site's own checks set markers, so no trial affects another
(`test_one_trials_write_does_not_change_the_completed_epochs_of_another`). Such a write during a check still has that effect, until `save-markers/` is
deleted: the agent cannot tell it from a save. A trainer that writes in every call is never affected.

**Third round:** Both remainders were wrong scores, and are fixed.

- After a skipped save the trial now trains from epoch 0, not from its earlier checkpoint, whose external state may have advanced. A false marker then costs
  time, 1.5 times a rung's epochs with the default rungs, but no score. A trainer that does not reset its state at `completed_epochs = 0` still repeats epochs, as
  after a lost checkpoint. Test: `test_a_write_in_a_health_check_repeats_no_epoch_of_external_state`.
- Checks also record that they wrote nothing, so missing markers can be detected. The agent then repeats the check's two epochs (bug-save-marker-check-at-upgrade.md).
  Test: `test_a_skipped_save_is_detected_after_a_start_without_save_markers`.

**What it assumes:** Whether a trainer saves does not depend on its validation records, as the charge assumes for the model itself.

**Test:** `test_adjacent_nan_counts_differ_by_at_most_the_charged_sensitivity` compares six metrics, tuned and reported, with their charges, for binary
and multiclass rows, and for trainers that always, sometimes and never save. Four of its nine cases failed. Also
`test_unsaved_epochs_are_completed_only_if_the_trainer_never_updates_a_checkpoint`.
