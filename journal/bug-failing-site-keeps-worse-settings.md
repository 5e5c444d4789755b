# A site that starts to fail makes worse settings win (open)

**Found by** an independent tester of the result fixes (a model), with real processes. It follows from [the fix of crashing settings](bug-crashing-settings-win.md).

**Symptom.** One of 8 equal sites finishes the confirmation of settings that score 0.55 or 0.60, and then fails every training of the study. Its health check passes.
Those settings beat twice-confirmed ones that score 0.90. Without limits, the failures must start between two concurrent confirmations. With `max_epochs`, an extension suffices.

**Cause.** `select_failing_candidates` accepts a rival that the site finished before both failures. `_find_failure_check` should confirm that rival again, but takes a concurrent
confirmation with a higher index for a later one. With `max_epochs`, the check can also be unaffordable.

**Left to try.** Count a rival only if the site finished a confirmation of it that opened after the first failure. Crashing settings would then win more studies that cannot afford this check.

**Why the earlier fix stays.** Without it, settings that crash a site won 33 of 100 simulated studies that had such settings, instead of 2, and needed no fault or timing.

**Test.** `test_a_site_that_starts_to_fail_all_settings_leaves_the_optimum`, an expected failure with a control. It shows the extension; no test shows the concurrent confirmations.
