# Wrong results that the releases cannot show

In each case, a study with the fault has the same releases as one without it. A rule can only buy more evidence, or confirm less, in both. `experiments/result_rule/run_segments.py` ran the attempts, from seed 63,000,000.

## Settings that diverge for 30% of the seeds

With a common seed, n trainings all miss the divergence with a probability of 0.7 to the power n: 17% for 5, and 4% for 9. The attempt confirms no result with fewer (`experiments/result_rule/require_nine_seeds.patch`).

| Required trainings | 200 studies with the fault: wrong and confirmed, wrong | 80 without any: provisional, epochs, seconds |
|---|---|---|
| **Only on idle slots** | 7.0%, 46% | 0%, 399, 142 |
| 5 | 5.5%, 48% | 12%, 440, 153 |
| 9 | 1.5%, 43% | 31%, 570, 163 |

The wrong results stay, and only change their label. Healthy studies lose their confirmation, and a common seed is the default wherever a site cannot rule it out. Not adopted.

## An offline site that cannot train the result

That site has trained nothing, so nothing depends on its fault. Confirming no result while any site is offline (`MAX_OFFLINE_RISK` below 0) made all of 200 such studies provisional instead of 71%.
The wrong ones stayed at 17.5%, and none of them had been confirmed. Not adopted.

## Wrong provisional results

Of 2,000 studies, 223 ended wrong and provisional. 143 had a tight `max_epochs`, a time limit or a cancellation, and 50 others had late, offline or failed sites.
For a common overfit, `test_a_local_collapse_has_the_releases_of_a_common_overfit_and_does_not_win` constructs the second study with the same releases, whose right result is the other candidate.

An earlier recommendation is no better guide. Of 600 studies from seed 64,000,000, 282 ended provisional, and 28 of those were more than 0.05 below some earlier recommendation. Their last decisions were replayed with other rules:

| The result | Regret among the candidates | Over 0.05 better, worse than now |
|---|---|---|
| **The present rule** | 0.046 | |
| The previous recommendation | 0.093 | 8, 61 |
| The last one without a confirmation | 0.125 | 2, 78 |
| Once no confirmation is affordable, settings with a last rung get 10 times their bonus | 0.049 | 1, 3 |
| They always win then (`experiments/result_rule/keep_trained_winner.patch`) | 0.057 | 2, 6 |

The last row makes the expected failure for a common overfit pass, and that test's twin with the local collapse fail. No rule can pass both, since their releases are equal. None was adopted.

A cancelled study cannot be confirmed, because a cancellation is permanent by design, and changing that needs other transitions in the log. A new study with `warm_start` repeats its best settings.

## A stricter test of rivals

Where each site has its own seed, a sporadic divergence lowers every release of a region by about 30%. Of 12 such wrong and confirmed results, most had taken that for a common overfit, or had not tried a better region's edge.
The better candidate had an expected improvement of about 0.004, below the tolerance. The attempts are patches in `experiments/result_rule/`, on 4,004 studies from seed 81,000,000:

| Rule | Wrong and confirmed: all, 722 with that fault | Wrong | Confirmed | Regret | Seconds |
|---|---|---|---|---|---|
| 98f85b9a | 30, 19 | 439 | 52% | 0.0259 | 207 |
| That, with `suspect_smaller_collapse_risks` | 29, 17 | 439 | 51% | 0.0258 | 208 |
| That, with a risk of 2% instead of 5% (`stricter_rival_risk`) | 14, 9 | 428 | 47% | 0.0253 | 225 |
| **The release** | 26, 15 | 439 | 52% | 0.0258 | 207 |
| That, with 2% only after a last rung far below its forecast (`stricter_rival_risk_after_loss`) | 18, 10 | 430 | 49% | 0.0252 | 217 |

A risk of 2% also lowered the wrong and confirmed results of 203 late preferences from 5 to 1, and their confirmed share from 94% to 81%. Studies whose groups agree took 15% longer, and the hospitals' week 104 h instead of 87.
Each stricter rule leaves 97% of the wrong results, and confirms fewer right ones, so none was adopted. The last costs nothing without a fault, and is the one to take if fewer confirmed results are acceptable.

## A lucky release

The noise is Gaussian, so any releases that right settings can have are possible for wrong ones too. A rule that ever confirms therefore errs at some rate, which its threshold sets.

**A constraint.** With a bound of 40 ms and a noise of 3.5 ms, one release gives a probability of 90% below 35.5 ms. That happens in 3.0% at a true 42.1 ms, and in 0.3% at 45 ms.
`python -m experiments.result_rule.lucky_constraints 1000 600 7` measures the same rates for whole final stages in which a rarely measured group causes the latency:

| Rule, or its patch in `experiments/result_rule/` | Confirmed at 45 ms | At 42.1 ms | At 35 ms, which is feasible | Its confirmations |
|---|---|---|---|---|
| **90%** | 0.2% | 3.3% | 81% | 3.0 |
| The forecasts' common error is three times as wide (`wider_forecast_level`) | 0.2% | 3.5% | 84% | 2.8 |
| 99% while there is only one confirmation (`repeat_marginal_constraints`) | 0 | 2.2% | 76% | 3.4 |
| 97.5% (`stricter_constraints`) | 0 | 1.0% | 58% | 3.5 |

All three make the expected failure's own case provisional. The first does not lower the rate at all, so it would have fixed only the test. The others lose more right results than they prevent wrong ones, and the documented probability is 90%.

**A preference.** Two settings that differ by 0.053, with two releases each at a noise of 0.02, are in the wrong order in 0.4%. The expected failure's studies have about four confirmations. On its seeds 1,000 to 2,499:

| Rule | Confirmed with a regret above 0.05 | Failing the test's assertion | Confirmed | Confirmations |
|---|---|---|---|---|
| **The present one** | 0.2% | 0.5% | 97% | 4.1 |
| `stricter_rival_risk` | 0 | 0.2% | 96% | 5.5 |
| Half the tolerance | 0 | 0.2% | 90% | 7.2 |

The test still fails with `stricter_rival_risk`. In its first failing seed, three of four confirmations are 1.3 to 2.4 deviations too high. Both expected failures are in `tests/search/test_lucky_releases.py`.
