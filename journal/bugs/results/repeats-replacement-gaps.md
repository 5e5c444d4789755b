# After `confirm`, crashing or unstable settings won

**Found by:** an independent tester of study endings (a model), with real processes. The first two were regressions, of the
[replacement](extension-forgets-repeats.md) and of the [rule for failing sites](failing-site-keeps-worse-settings.md).

| How it showed | Cause | Fix |
|---|---|---|
| A replacement won although it crashed in 6 of 7 confirmations, or always at one site | Only its releases counted | A replacement with such failures does not win |
| Settings that one site cannot train stayed, although that site finished the baseline | All repeats opened at once, so no success lay between two failures | Their last repeat waits for the baseline's |
| A baseline of 0.62 won over an unconfirmed trial of 0.83 | Only the result was checked for collapses, and the baseline had become the result | The requested settings are checked too |
| `--repeats 3` after `--repeats 2` ran no replacement | The reserve was three times the missing repeats | It also covers a replacement, if affordable |

**Cost:** One abandoned confirmation with a transient failure also excludes a replacement. Repeats with a failed site take one more training's time.

**Tests:** `tests/studies/test_repeat_replacements.py`. These are open, without a further attempt, and expected to fail:

| Open | Cause | Test |
|---|---|---|
| After a failed replacement, the unstable settings stay | A request has one replacement | `test_stable_settings_win_after_a_replacement_has_failed` |
| A result of 0.62 from before an extension still wins over an unconfirmed 0.83, despite the third fix | `select_unstable` counts the stable trials as near the collapses | `test_a_replacement_runs_although_a_former_result_overtakes_the_unstable_settings` |
| A study that stopped at a plateau stays `insufficient_sites` after successful repeats | Only a study that started all its trials completes | `test_repeats_complete_a_study_whose_confirmations_failed_after_a_plateau` |
| `extend` accepts a `max_epochs` that runs nothing | The check accepts one confirmation's epochs, although none is due | `test_an_accepted_extension_after_many_enqueued_trials_runs_an_evaluation` |
