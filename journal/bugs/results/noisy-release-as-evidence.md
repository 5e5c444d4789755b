# A release of pure noise decided a study's result

**Found by:** an independent tester of the cluster (a model).

**How it showed:** One slow site in each group gave releases a `noise_sd` of 60 to 220, at a score range of 1. In 4 of 100 extended studies, a first rung
such as 240 ± 106 replaced a confirmation of 0.73 at every site. Its true score was 0.30, and there was no notice.

**Cause:** The result rule tests releases at a level of 5%. With noise far above the range, a release passes that often whatever its true score.
`_find_better_trial` then clipped the impossible bound to the best score.

**Fix:** `History.informative_scores` omits *pure noise*: a `noise_sd` above half the range, and above 4 times the study's lowest. `usable_scores` also omits
the imprecise releases with over a tenth of the range. A trial is bounded by its latest usable release. The same mistake was in these uses:

| Use | Effect of pure noise |
|---|---|
| The forecast of a challenger, or of the baseline's rival | It replaced a confirmation if all first rungs were noise |
| The releases of the confirmed settings, which a better trial must exceed | A high one hid that trial |
| Confirmations, if there were no others | They chose between the baseline and a candidate at random |
| The `random` sampler's forecast | A noisy promotion erased the trial's precise lower rungs |
| The Gaussian process's noise | It was scaled by the warp's slope at the mean, so -420 ± 145 looked like a precise, poor score |
| Collapses and stability | It counted as a collapse or as a stable last rung, and set the scale of the distances |
| Leads at the former sites | It was averaged with precise confirmations |
| `plateau_trials` | It counted as a trial without an improvement |

The notice now counts the trials and confirmations that have only pure noise.

**Checks:** The tester's script needed room for a confirmation, since `extend` now refuses its limit. With that, 3 of 100 studies on real processes lost their optimum before the fix, and 0 of 100 after it.
564 simulated studies of 94 kinds without such releases have the same regret, coverage and epochs. With releases of a noise from 0.15 to 200:

| Noisy releases | Study | Studies | Mean regret before | After | Standard error of the change |
|---|---|---|---|---|---|
| During an outage | Ordinary baseline, tight `max_epochs` | 300 | 0.027 | 0.018 | 0.002 |
| During an outage | The baseline is best | 48 | 0.025 | 0.036 | 0.005 |
| During an outage | Half of the settings diverge | 300 | 0.277 | 0.281 | 0.011 |
| 30%, at random | Ordinary baseline, tight `max_epochs` | 300 | 0.011 | 0.010 | 0.001 |
| 30%, at random | Half of the settings diverge | 300 | 0.167 | 0.157 | 0.012 |

**Cost:** A study whose confirmations are all pure noise ends unconfirmed. Its baseline, which nothing has measured, then no longer wins by chance, and the notice says that it may be better.
After several divergences, pure noise is not the last-rung release that a result needs. In the last row, 6% of the studies therefore have no result, instead of 1%.
Of the 17 results that the rows with divergences lost, 8 had diverged.

**Tests:** `tests/search/test_noisy_releases.py` and `test_the_notice_names_releases_of_pure_noise`.
