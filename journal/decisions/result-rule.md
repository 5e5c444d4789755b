# One rule for a study's result

## The problem

`search/` chose the winner with 1,900 lines of special cases: finalists, challengers, replacements, failure checks, outage checks and former results.
About 22 known issues were wrong results, and each fix had caused another. On 1,200 random mixtures of faults (`benchmarks/result_rule`, seeds from 0),
24c7cdb presented a wrong result as confirmed in 21.1% of the studies, and 91 confirmed results had settings that a site cannot train.
Its files are in that commit. `confirmation-interval.md`, `recommendation.md` and `baseline.md` describe them.

## The decision

`final_stage/rule.py` is a pure function of a `CandidateTable`. `stage.py` decides only when to apply it, and cuts its batch to the limits.
docs/explanation-search.md states the rule. It follows a 205-line prototype, with these changes:

| Change | Why | Effect, on 800 tuning seeds unless stated |
|---|---|---|
| A grid of Gaussian models and explicit sets of collapsed releases, instead of 4,000 particles | A particle needed its own inverse over all releases, and 100 repeats are legal. A Gaussian also fits "0 in 30% of the trainings" badly | The first version: 5.1% wrong and confirmed, 20.2% wrong. The prototype reported 7.5% on its own mixtures |
| Failures in the search are logged, and a fault starts at some rung | The first version counted early failures in a hypothesis that ignored early successes, so a flaky site looked like a region | With a penalty of 0.3 instead of 0.2, a lower prior of a large common shift and fewer global regions (not measured apart): wrong 20.2% to 17.2%, with a crash 47% to 32% |
| A fault of all settings from some time on | A site that broke during an extension made its better result lose to the former one | Fixed `test_a_site_that_starts_to_fail_all_settings_leaves_the_optimum` |
| Two candidates from 20 trials on, instead of 100 | One training misses a sporadic divergence 70% of the time, so the goal of 5% needs two to three | 11% more epochs without faults, at the same duration. Not ablated |
| Up to 15% of the weight may be offline | The prototype's 2% would make nearly every result of 240 hospitals provisional, and a repeat costs hours | The result names the sites. One that failed similar settings still prevents a confirmation |
| A search release that lacks sites has an error of 0.15 times their share | See the first wrong guess | The mean loss of a running study's recommendation against the search's incumbent: 0.0010 at 0, 0.0003 at 0.07, 0.0000 at 0.15 (27 studies of 5,000 trials) |
| `confirm` is refused beyond `max_epochs` or `max_seconds`, and can raise them | Raising them silently would make every limit hold only by definition. `extend` cannot do it, since the search would spend the epochs | |
| A cancelled evaluation is refunded only if every assigned site declined it | Refunding confirmations let healthy sites exceed `max_epochs`, and refunding nothing let an outage use it up | |

## Results on new seeds

The first table came from one run of each rule on seeds 1,000,000 to 1,001,999 (9cbfba4d, and 24c7cdb through
`experiments/result_rule/run_former_rule.py`). The runs are deterministic. Mean regret is lower in all 25 segments, but by less than one standard error with random failures
(0.0429 against 0.0439) and with cancellations (0.222 against 0.234). The mean duration is 195 against 198 s. The costs and misses:

- Studies use 20% more epochs, and 10% more without faults. With an always-late group they run 9.0 confirmations instead of 5.4 (11 instead of 2 in one scripted test),
  and all end provisional.
- With sporadic divergence, 20.5% of the studies confirm a wrong result, and the confirmed intervals cover in 38%. The goal of 5% holds only over all studies (4.3%).
- With seed variance, confirmed intervals cover in 83.0%, because the prior puts 0.55 on almost none.
- A second candidate lowers the useful share of scarce slots.
- The rule and its notices have about 1,600 lines instead of 2,365. The goal was half.

## Wrong guesses

- **The search's last-rung releases are plain observations.** Partial ones lack the slow sites. The search's model corrects that and the posterior did not, so in the
  gate's campaign the time to target of the slow-site objectives rose from 17 to 30 s, and from 29 to 45 s. The two-setting benchmark did not show it.
- **A baseline's low score is never a collapse.** Three releases of exactly 0.5, one of them the baseline's, then looked like common overfitting, and were confirmed.
  A baseline now joins a collapse that other candidates show.
- **A collapse ends at a common level.** A tester's trainer diverged at only some sites, which looked like mild overfitting and was confirmed. A collapse can now be a
  common loss, and a suspected one lowers the tolerance for rivals.
- **No result once the best candidate has probably diverged.** That discarded untested candidates with a 40% chance, at the full regret.
- **A former roster adds an independent error to each candidate.** It fixed one test, and made former winners lose three others. A common shift and slope fit all.

## Rejected

- A failing site submits the worst score. Failures are public, so totals on both sides of a crash threshold reveal its score to 0.009.
- Counting an abandonment only after a later release. An outage then no longer favors the baseline, but the rule tries 28 hanging confirmations before it leaves their region,
  instead of 7. The fix is to log which sites were offline when an evaluation is abandoned.
- One cohort for a whole batch. With 5% dropouts, three candidates share fewer than K sites in whole groups 61% of the time.
- Repeating the winner whenever an offline site returns. In a week of hospital time, a further serial batch costs about 10 hours.
- Running the baseline as an ordinary trial under a small `max_epochs`. It could be pruned although it was better. Such a limit is now refused.

## Later corrections of the posterior

| Change | Effect by itself |
|---|---|
| The sites that no forecast's release has get an error of 0.5 times their share | A low group that the search lacked is no collapse |
| A common loss has the cohort error of groups that either diverge or do not | The partial divergence of a minimized score is covered in at least 80% of the runs, instead of 63% |
| The expected score excludes the samples' excess over the range | An untested candidate, expected above the best possible score in many samples, no longer displaces the winner after a revocation |
| The seed prior has 0.4 at 0.001 and 0.47 at 0.012, instead of 0.55 at 0.001 and 0.32 at 0.008 and 0.02 | Repeats during an outage cover in 88, 89 and 86%, instead of 84, 73 and 68%. The prior was chosen on that test's own seed, whose limit is 85% |

Together, on seeds 2,000,000 to 2,000,499: wrong and confirmed 3.8 to 3.6%, wrong 15.0% in both, coverage 92.0 to 93.2%, mean regret 0.0297 to 0.0294, and 0.5% more epochs.
These differences are within the sampling error. The gain's coverage was equal on the first 200 seeds, and fell from 93.7 to 90.8% on the other 300.
In the seed-variance segment, coverage rose from 85.4 to 87.8% on the former, and fell from 92.3 to 90.4% on the latter.
The table of docs/reference-performance.md was measured before these changes.

What failed:

- **More prior mass at large seed deviations** (0.22 at 0.05, 0.03 at 0.12). Two repeats with a deviation of 0.04 then cover the gain in 84%, but one confirmation's interval is 4.48
  noise deviations wide, and 4.2 is allowed. Three other priors with 0.19 to 0.25 there reached only 82%. One prior is unlikely to meet both; more repeats would.
- **A large common shift also widens the residual**, by a factor times its scale above 0.1. It fixes the first-rung lead after a key replacement, where the posterior takes a
  confirmation of 0.90 against 0.94 for seed variance. From a factor of 0.3 on, settings with partial divergence win one scripted test. At 0.2, the useful share of scarce slots is 0.5695,
  below the limit of 0.57. With the former seed prior it had the best regret, 0.0232 against 0.0251 on 300 seeds, so it deserves another attempt.
- **The cohort error of a loss for former rosters too.** Their shift already has it, and an estimate was off by 0.022.

Not tried: a stable result's lower bound after other settings' sporadic collapses. One success hardly excludes a collapse rate of 35% in the same region, so the wide bound may be right.

## What remains

A sporadic divergence that no confirmation meets is invisible, and causes most wrong confirmed results. Only more trainings help.
The priors were set by hand on seeds 0 to 1,199 and on the scripted tests. docs/reference-performance.md reports seeds that were not used for that.

## The known wrong results

The four corrections were withdrawn once, because deterministic seed 86 then ended without a result: `has_diverged` took two confirmations of 0.11 and 0.01, with a noise of 0.08,
for the worst score. They are applied again, with these changes:

| Bug | Change | What failed first |
|---|---|---|
| No result under noise | A result is withheld only if the noise excludes a quarter of its forecast | A fixed 10% of the forecast kept a result after scores of 0.09 and 0 |
| An outage favored the baseline | The scheduler logs the sites' statuses at an abandonment too. It counts against the settings only if more sites failed or were late than offline. This deleted the weight of 0.25 and the count of earlier requests | |
| Few repeats covered the gain in 80% | The seed's prior has the exponent 1 / (1 + repeats), so the intervals approach Student's | With 4 and 2 repeats per unit of that divisor, coverage was 82.7 and 83.3%, and the test's limit is 83.5% |
| A first-rung lead displaced a confirmed winner | Forecasts with a common shift also misjudge their differences: a slope of twice the shift's scale | A wider residual let partly diverged settings win. A slope of 3 contradicted a test of an extension |
| The lower bound of stable settings | It was honest: 7 successes do not exclude a rate of 30%. The winner now trains until its risk is below 4%, or is provisional with `may_diverge` | Under the wide Beta prior of the rate, 21 successes did not suffice. Two tight priors need about 14 |
| A rival that diverges for half the seeds | The same repeats, and a penalty of 0.3 times the collapses' variance | A penalty on the rate itself also hit persistent collapses, and untested candidates won |
| A poor candidate that beat its forecast by 0.15 made 30 ordinary releases a collapse (found in `campaign.toml`) | No release is expected above the best one, unless its own forecast is | |

On 400 new seeds the first six together changed nothing beyond the sampling error: wrong 16.2 to 16.5%, coverage 91 to 92%, mean regret 0.0348 to 0.0350.
`final-stage-time.md` has the later changes, which lower the wrong confirmed results.

docs/reference-performance.md then had seeds 4,000,000 to 4,001,999, with both sets of changes. The mean regret is lower than at 24c7cdb in 24 of the 25 segments,
and higher in the 36 cancelled studies (0.193 against 0.181). Studies use 50% more epochs. With seed variance, the confirmed intervals cover in 82.8%.

The goal of 5% wrong and confirmed with sporadic divergence needs about eight trainings of the winner, since 0.7^8 is 6%. A third of the mixtures have scarce slots or a tight `max_epochs`,
and cannot run them. Calling every result of one training provisional would meet the goal and tell a user nothing.

The rule grew to about 1,650 lines, and 1,950 with its notices. No deletion was tried. The first candidates are the corrections of the forecasts in `candidates.py`, each of which serves one scripted test.

## Deletions

26 corrections were removed one at a time, against the 35 scripted tests that fail without all of them. 20 each fail a test, and so does a 21st together with the others:

| Needed for | Corrections |
|---|---|
| A narrow optimum, or a lead at the last rung | The bound on last-rung leads, the excess of a higher rung, the lower bound of a forecast, the random sampler's cohort error |
| Noise and selection bias | Both shrinkages of the forecasts, the search's common bias |
| A first-rung peak | The deviation of an expected loss, the deviation beyond any scale |
| Roster changes | Both slopes |
| Collapses | The unseen sites, a loss's cohort error, the instability penalty, one repeat after one collapse, the extra attempts, the bonus of a trained candidate |
| Failures and outages | Absences, a regional onset, a later release, the bonus for the slow sites |

Deleted: the lower rungs' own best candidates, the interaction of groups and settings, the cap on utilities after a suspected collapse, the rival after three lost attempts and the repeat that
equalized two cohorts. So were the offsets in a group's deviation, and the accounting for queued confirmations. With the changes of [seed-per-site.md](seed-per-site.md), 600 paired mixtures have a
regret of 0.0238 against 0.0241 (± 0.0009), 1.5% wrong and confirmed against 1.8%, and 3% fewer epochs.

The new corrections cost as many lines as these saved. Half the size needs giving up scripted cases, or one posterior that includes the search's model, which would replace `candidates.py`'s corrections.

**Cancelled studies are no worse than at 24c7cdb.** On 300 paired seeds, the regret is 0.112 against 0.110 (± 0.005). The 36 studies above were too few.

[common-seed.md](common-seed.md) and [final-stage-tail.md](final-stage-tail.md) have the later changes. They added about 35 lines and deleted none, so the size is still missed.
