# A site that started to fail made worse settings win

**Found by** an independent tester of the result fixes (a model), with real processes. It follows from [the fix of crashing settings](crashing-settings-win.md).

**Symptom.** One of 8 equal sites finishes the confirmation of settings that score 0.55 or 0.60, and then fails every training of the study. Its health check passes.
Those settings beat twice-confirmed ones that score 0.90. Without limits, the failures must start between two concurrent confirmations. With `max_epochs`, an extension suffices.

**Cause.** `select_failing_candidates` accepted a rival that the site finished before both failures. `_find_failure_check` should confirm that rival again, but took a concurrent
confirmation with a higher index for a later one. With `max_epochs`, the check could also be unaffordable.

**Fix.** A site's failures count only once it has failed some settings, finished others, and failed the first again. Each of the three must open after the previous one's release,
so `next_trials` now also covers confirmations. No single interval of failures gives that order. The study confirms in that order, as far as it can afford.

| Mean regret, 72 seeded studies each with a narrow optimum or a best baseline | Before | After |
|---|---|---|
| A site starts to fail all settings; 100 trials | 0.020 | 0.005 |
| The same; a baseline, and `max_epochs` of 6 to 9 last rungs | 0.022 | 0.007 |
| The same; an extension by 26 epochs | 0.027 | 0.006 |
| It fails one to three confirmations, and recovers | 0.018 | 0.004 |
| It fails 30% of all evaluations at random; a baseline | 0.014 | 0.013 |

**What lost.** Requiring only a success after the first failure was not built: a site that fails twice and recovers would still discard the optimum.
Confirming the rival before the candidate's first repeat saves a confirmation, but random failures then give the order more often: 0.018 in the last row.
Requiring the order of each candidate needed up to 8 confirmations instead of 6.

**Cost.** Up to 11% more epochs in studies with crashing settings. Those settings win, with a notice, if only one further confirmation is affordable: in 36 instead of 28 of 72
extensions by 26 epochs, and 1 of 5 on real processes. Settings that fail only at the last rung and a site that fails all last rungs give the same results:
`test_with_one_repeat_crashing_settings_and_a_failing_site_have_the_same_results`. If the site is also absent from their lower rungs, the results do differ. Ignoring that is a trade-off: a slow site is absent too, and two earlier attempts to use it discarded much better settings.
The better measured score therefore wins, and the case of 26 epochs in `test_crashing_settings_do_not_win_an_extension_with_a_small_max_epochs` is expected to fail again.
A site that fails at random can still produce the order, which nothing distinguishes from crashing settings.

**Tests.** `test_a_site_that_starts_to_fail_all_settings_leaves_the_optimum`, `test_failures_that_start_between_concurrent_confirmations_leave_the_optimum`,
`test_the_results_show_which_confirmations_were_concurrent`. The tester's seven studies pass on real processes.
