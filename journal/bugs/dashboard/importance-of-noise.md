# A setting without an effect had an importance of 64%

**Cause.** Shares were normalized to 1 after subtracting the variance that a term fits by chance on average. In a small, noisy study, the remaining chance got it all.

**Fix.** A term gets a share only if it passes an F-test at 5% over all settings, and the share has a 90% interval by the delta method.

With 8 settings and 300 simulated studies per row:

| Trials, scores | A useless setting gets over 20%: before | After | The strongest setting is shown: before | After |
|---|---|---|---|---|
| 100, pure noise | 39% | 5% | | |
| 300, pure noise | 43% | 5% | | |
| 40, signal equal to the noise | 13% | 2% | 99% | 61% |
| 100, the same | 0% | 1% | 100% | 100% |

The intervals covered the true share in 79 to 90% of those studies, so they are somewhat narrow.

**A wrong guess.** The first F-test passed 18% of studies of pure noise with 8 numeric settings. A second fit without the weights passed exactly as many. The cause was
that 32 parameters on 100 trials correlate by chance, which inflates each term's variance; the test now divides by that factor.

**Open.** In a converged search, the weights leave a small effective sample, so the test has little power. With 600 trials of the quickstart's 12 settings, only the
learning rate passed. It got 100% until the shares were again taken of all terms; the table is from before that change. A test without the weights does detect more, but is wrong far more often, because a search narrows all settings
together. With 8 real and 4 useless settings, in 150 synthetic converged studies per row:

| Trials, noise | Real settings detected: weighted | Unweighted | Any useless one has a share: weighted | Unweighted |
|---|---|---|---|---|
| 600, 0.1 | 4.4 | 6.3 | 3% | 10% |
| 600, 0.02 | 6.3 | 8.0 | 21% | 76% |
| 3,000, 0.1 | 4.5 | 8.0 | 0% | 15% |

So the weights stay. With little noise, the weighted test also exceeds its 5%.

Three attempts at that excess, with 600 converged trials, a noise of 0.02 and 150 studies per seed. The test of today gave a useless setting a share in 19, 18 and 12% of the studies of three seeds, and never more than 8% of the importance.

| Option | Any useless one has a share | Real settings detected, of 8 |
|---|---|---|
| Each bin's own residual variance, where that is larger (a sandwich estimator) | Unchanged | Unchanged |
| The interval must exclude 0 | Unchanged | Unchanged |
| A share of at least 3%. It would hide all of 40 equal settings | 7% instead of 19% | 4.3 instead of 4.7 |
| At least 7% of the largest share | 11 and 9% instead of 18 and 12% | 4.6 and 4.9 instead of 5.1 and 5.3 |

So unequal variances are not the cause. The likely one is the part of a large effect that its bins leave unexplained. A threshold hides about 10 real effects for each false one, so none was added.

A fourth attempt confirmed that cause. It tests each term again, given a slope within each bin of the eight largest others. With 100 studies per row, whose useless settings converge too:

| Trials, noise | Any useless one has a share: today | With the slopes | Real settings detected: today | With the slopes |
|---|---|---|---|---|
| 100, 0.1 | 2% | 0% | 2.0 | 0.8 |
| 600, 0.02 | 34% | 0% | 6.1 | 3.2 |
| 600, 0.1 | 22% | 0% | 5.6 | 3.0 |
| 3,000, 0.02 | 76% | 14% | 6.8 | 6.8 |

It again hides about 10 real effects per false one, whose share is at most 13%, and needs two regressions per setting. `test_a_converged_search_rarely_gives_a_share_to_a_setting_without_an_effect` is an expected failure.

**Rejected.** A bootstrap. The dashboard polls every 2 s, and each resample is a whole fit.

**Test.** `test_a_small_noisy_study_rarely_gives_a_share_to_a_setting_without_an_effect`.
