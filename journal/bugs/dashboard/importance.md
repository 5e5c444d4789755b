# Importance denied real effects

A tester (a model) saw "No setting has a detectable effect" for a study whose main effects explain 82% of the variance, and intervals that were far too narrow (bug 169).

**Cause.** After a search has converged, the weights leave a small effective sample, in which no effect is significant. The intervals covered only the sampling error, and not the part of the space without trials.

**Fix.** The weights are flattened until an effect is significant. The margin adds up to 0.2, by how unevenly the trials cover the space. An undetected setting shows its upper bound, and without any effect the text is "too little evidence".

The table has 30 studies of 40 to 900 trials on four synthetic objectives, against the same model on 8,000 uniform configurations. The 0.2 was chosen on seeds 0 to 5, and the first two rows are of seeds 6 to 11.

| Estimator | No effect reported | Total variation distance | 90% intervals that cover |
|---|---|---|---|
| Before | 18 | 0.34 | 54% |
| **Now** | 4 | 0.34 | 90% |
| A Bayesian model of cubic terms, with full, 0.75, 0.5 and no weights (seeds 0 to 5) | Never, as it has no test | 0.33, 0.32, 0.31, 0.28 | 72%, 63%, 49%, 40% |

The wrong guess was that a better model would be more exact. The trials of a converged search say little about the whole space.

**Cost.** Up to three fits instead of one. Settings without an effect got a share 3 times in those 30 studies, instead of twice.

**Test.** `test_a_converged_search_of_many_settings_has_effects_with_wide_intervals`.
