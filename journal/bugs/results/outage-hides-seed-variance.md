# Repeats during an outage hid the variance between seeds

**Found by:** an independent tester of the connectors (a model).

**How it showed:** With one site offline during `confirm --repeats 4`, 1 to 4 of 30 intervals covered the true score. The summary said that
they included the seed's variance, and that all five trials had every site.

**Cause:** The estimate subtracted the mean modelled variance of all releases, which the absent group's unknown offset dominates, and so was 0.
The one release with all sites then got nearly all the weight, with only its privacy noise.

**Fix:** Restricted maximum likelihood weights each contrast of the releases by its precision, so differences at equal cohorts decide. The degrees of freedom follow those weights.
The estimate is at least the variance that noisier repeats could hide. Other settings share it only if it is significant. Reported metrics use the same
function, and the summary counts the trials that had every site. With equal cohorts and noise, the estimate is as before.

| Noise of the repeats (first release 0.001, seed 0.01) | Coverage in 300 draws, with 2 and 6 repeats: before | After |
|---|---|---|
| 0.0015 | 11%, 13% | 89%, 92% |
| 0.01 | 11%, 13% | 97%, 97% |
| 0.05 | 15%, 21% | 100%, 100% |

**Cost:** Wider intervals, too wide if the repeats are very noisy. Repeats without a group still barely narrow the interval. If every release lacks a different group,
the groups' modelled variance can still explain differences that are the seed's.

**Tests:** `test_repeats_during_an_outage_do_not_hide_the_seed_variance`, the one after it, and `test_summary_counts_the_repeats_that_lack_sites`.
