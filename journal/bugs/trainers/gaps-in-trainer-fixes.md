# Gaps in the fixes of checkpoints and models

An independent tester (a model) read these fixes, and showed each row on real processes. The tests are in `tests/site/`, but for the rehearsal's.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A Slurm site resumed from an old epoch | `ln -r` resolved a link that led through another link | `job.sh` rewrites the text of a link only | `test_links_in_a_slurm_checkpoint_resolve_outside_the_job_directory` |
| A model had one of four epochs | `checkpoints/` was deleted during the training, and the trainer created it again | The training fails if the trial's directory was replaced | `test_checkpoint_that_is_deleted_during_its_training_is_not_committed` |
| The upgrade resumed a diverged checkpoint | A padded AUC of NaN predictions is not exactly the worst | A metric's score must be in the better half of its range | `test_a_padded_score_of_nan_predictions_is_doubtful` |
| After the upgrade, a pending winner got another seed, and a diverged model was exported | The old records lack both facts | The first start reads them from the ledger | `test_the_upgrade_takes_seeds_and_divergences_from_the_ledger` |
| With `preload`, every training hung after a cancelled one | A `multiprocessing.Lock` is shared memory without a descriptor | A module that maps such memory is not preloaded | `test_preloaded_trainings_share_no_file_state` |
| A damaged ledger made `export-model` fail | The command had begun to read it | It warns, and takes the latest study of that name | `test_a_damaged_ledger_does_not_prevent_an_export` |
| A rehearsal ended without a model after one crash | It did not wait for the retry | It waits for two attempts | `test_rehearsal_without_a_confirmation_leaves_a_model` |
| A winner was trained against a policy's `when` | The check had only bounds | It has conditions too | `test_a_new_winner_outside_the_policy_replaces_the_former_and_waits_for_a_wider_policy` |

**Cost:** At the upgrade, open trials with a built-in metric in the worse half of its range train again from epoch 0.
