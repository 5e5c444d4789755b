# After `extend`, the result ignored what the repeats had measured

**Found by:** an independent tester of the API (a model).

**How it showed:** Seven confirmations averaged 0.80. After `extend`, other settings won with one confirmation of 0.82, which can be a lucky seed.

**Cause:** The variance between training seeds applied only to the settings whose repeats had measured it. One confirmation of other settings therefore
counted as more precise than seven, in the choice and in the intervals.

**Fix:** Settings without repeats get the lowest variance that others' repeats have measured. The hierarchical model then discounts a single
confirmation by that variance, and the intervals of the score and the gain include it. The notice gives both counts of confirmations, and the `confirm` command.

**What lost:** Keeping the request's rule, by which repeated settings win unless others lead by 5% of the range. It discards most real gains of an extension.
Each cell has the mean regret and the coverage of the 90% interval in 100 seeded studies with random quadratic objectives: 6 trials, 6 repeats, and an extension to 18 trials.

| Standard deviation between seeds | Before | Repeated settings first | **Shared variance** |
|---|---|---|---|
| 0 | 0.0033, 92% | 0.0089, 90% | 0.0033, 93% |
| 0.01 | 0.0057, 45% | 0.0116, 84% | 0.0057, 82% |
| 0.03 | 0.0109, 51% | 0.0147, 78% | 0.0097, 85% |

An earlier attempt preferred all settings with two confirmations, and failed `test_an_extension_uses_only_the_confirmations_of_the_present_sites`.

**Test:** `test_the_result_of_an_extension_uses_the_seed_variance_of_earlier_repeats`. It replaces an expected failure that demanded the worse settings:
its seven confirmations were all exactly 0.80, so no seed explained 0.82.

**Cost:** Wider intervals after such an extension. Those of reported metrics still use only their own settings' repeats.

**A second bug:** Seven confirmations of 0.77 beat the seven of 0.80, since only the latest request's settings
came first. Under a request, all settings with three or more confirmations, none collapsed, now do.
Test: `test_the_notice_names_the_repeats_that_the_result_of_an_extension_lacks`.

**A regression,** found by an independent tester of the fix (a model): repeats that diverged became every candidate's variance, so stable settings of 0.90 were reported as
0.06 to 1. Collapsed releases are no longer shared. The tester also showed an older bug: an extension confirmed those unstable settings again, and never the stable ones.
It now skips settings with a collapsed confirmation at the present sites. Test: `test_repeats_that_collapse_neither_blur_nor_displace_stable_settings`.

## Partly diverged repeats stayed the result

A rerun of that tester's script showed that such unstable settings stay the result until an extension, if the stable ones have no confirmation. Repeats started no other settings.

**Fix:** If some repeats collapse, far beyond the spread of the others, the best distant trial gets as many confirmations, up to 7. They must fit the study's limits.
The script then showed a second cause: the hierarchical model raised a measured mean of 0.57 to 0.71, because its prior sees no confirmation. Such settings are no longer pooled.

**What lost:** Recommending that trial unconfirmed. Where all settings are unstable, 41 of 72 seeded studies then replaced a measured result by too good an estimate.

| Mean regret, 72 seeded studies in which a third of the repeats collapse | Before | After | Epochs |
|---|---|---|---|
| Near the optimum | 0.059 | 0.038 | +9% |
| At all settings | 0.194 | 0.197 | +37% |

**Cost:** Up to 7 confirmations that nobody requested, from the request's reserve for retries. In the second row, the luckier of two unstable settings wins.

**Tests:** `test_stable_settings_replace_a_result_whose_repeats_partly_diverge`, and the two after it.

**Open:** The limits can leave no room. `test_stable_settings_replace_a_partly_diverged_result_with_a_small_max_epochs` is expected to fail.
