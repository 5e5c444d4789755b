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

Of 2,000 studies, 223 ended wrong and provisional. 143 had a tight `max_epochs`, a time limit or a cancellation, and 50 others had late, offline or failed sites. No new rule was tried.
For a common overfit, `test_a_local_collapse_has_the_releases_of_a_common_overfit_and_does_not_win` constructs the second study with the same releases, whose right result is the other candidate.

## A lucky release

Where a slow third of the sites prefers other settings and no slot is idle, 6% of 120 studies confirm the worse settings, against 13% before [the preference model](group-preferences.md).
1 of 48 confirms a violated constraint, against 4 of 96. Both ran on that model's first version. `tests/search/test_lucky_releases.py` has an expected failure for each.
