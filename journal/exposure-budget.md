# The exposure budget

## Problem

At cf0e848, sites accepted any number of fallback plans, and hid their scores in them with a secret offset.
The offset was monotone in the score, so it hid a level but not a difference.
`tests/lying_coordinator/test_regression.py` repeats two configurations over 2,048 random cohorts of K sites
each, with only legal plans. Run against cf0e848's site cores (with its own form of plan), it estimated each
site's difference with an RMS error of 0.03 to 0.05 at 8 and 24 sites, and no site raised an alarm.

`docs/explanation-threat-model.md` has the rule that replaced the offsets, and its proof. The offsets, and
`benchmarks/leakage`, which measured them (`campaign-leakage.md`), are in commit cf0e848.

## Result

`uv run python -m tests.lying_coordinator.regression`, with real site cores and default K, c, groups and budget.
Each cell has the lowest standard error, and the observed RMS error.

| Sites | The same regression (a difference of two scores) | Both budgets of a pair aimed at one score |
|---|---|---|
| 8 | 0.54; 0.61 over 40 | 0.110; 0.110 over 400 |
| 24 | 0.48; 0.40 over 110 | 0.100; 0.100 over 360 |
| 240 | 0.53; 0.53 over 216 | 0.100; 0.102 over 54 |

At 8 sites c = 0 and the noise is sized for one colluder, whom this coordinator does not have.

## More noise, or a lower weight

`uv run python -m benchmarks.exposure`: the production choice of members and noise, 5% dropouts, cohorts of exactly
K, median of 5 seeds. Cells have the median noise of a released mean, and the effective cohort size.

| Sites, K, offline | Total noise | Releases | Weight 1 | Weight 0.3 | Weight 0.1 | Weight 0.1, `--no-pacing` |
|---|---|---|---|---|---|---|
| 8, 6, 1 | 0.2 | 300 | 0.34; 6.0 | 0.16; 5.2 | 0.058; 4.7 | 0.058 |
| 8, 6, 1 | 0.2 | 3,000 | 1.3; 6.0 | 0.52; 5.2 | 0.19; 4.6 | 0.56 |
| 24, 16, 3 | 0.2 | 300 | 0.125; 16 | 0.058; 13 | 0.023; 11 | 0.023 |
| 24, 16, 3 | 0.2 | 3,000 | 0.41; 16 | 0.16; 13 | 0.058; 11 | 0.14 |
| 240, 160, 24 | 0.5 | 30,000 | 0.085; 160 | 0.030; 143 | 0.011; 131 | 0.023 |
| 240, 160, 24 | 0.5 | 296,000 | 0.27; 160 | 0.095; 143 | 0.033; 131 | 0.22 |

The lowest weight has 5 to 8 times less noise, and loses 18 to 31% of the effective cohort. The leader always
uses it. The plan still carries the weight, since sites must verify and be charged by it.

Its worst case is a release without any whole group, which has 10 times the noise. At 8 sites with none offline,
such releases raise the RMS noise from 0.025 to 0.070.

## Noise over time

| Schedule | Outcome |
|---|---|
| A fixed fraction of what is left per release | Noise grows exponentially, so 16,000 open evaluations would pass the sampler's range. Rejected on paper. |
| No added noise for half the budget, then a factor of 1 / (2 x the fraction left) | Noise grows linearly, and no budget runs out. Built first, and it is the last column above: the full campaign spends its budget in its first few percent. I had assumed a total noise near 3, and the planner gives about 0.5. |
| The same, with the threshold raised to sqrt(expected demand / budget) | 6.7 times less noise in the full campaign, and the poorest site keeps 4.2 of 50 instead of 0.2. It changes nothing where the demand is below a quarter of the budget. **Chosen.** |
| A charge in proportion to the evaluation's share of the rho budget | Needs no forecast. But a small consortium at the noise floor spends little of its rho, and would get about 5 times the noise for nothing. Rejected on paper. |

The expected demand is the running studies' remaining releases, times the recent rate of split members.

## The consortium scenario under outages

One run each of `scenarios/consortium.toml` in the virtual-time model, with the random sampler. The last two rows
have no dropouts, stop at 270 s, and have three outages of 50 s that leave the same K sites, with 14,500 to 16,000
evaluations open at each.

| Case | Releases | Split | Abandoned | Noise: median; p90 | Highest exposure, of 50 |
|---|---|---|---|---|---|
| 24 sites offline throughout | 329,013 | all | 0 | 0.042; 0.058 | 49.2 |
| Exactly K = 160 left | 328,491 | 160,595 | 0 | 0.0026; 0.25 | 49.4 |
| Exactly K = 60 left | 282,004 | 65,106 | 0 | 0.0025; 1.19 | 46.3 |

P4 holds, but releases from exactly K scattered sites are of little use. With 24 offline, the median site spent only
12.7. The forecast assumes that all sites share the charges, while the mates of offline sites probably bear most
of them, so the noise drifted from 0.030 to 0.055. A forecast per site was not tried.

## Restoring the charges

Rho is restored by evaluation id. Doing that for exposure would put a number per (evaluation, site) in the log's
history. But a site is charged only by plans, and every plan is logged first. So the log's sum is never below the
ledger's, and the site takes the larger one. `Hello` carries the ledger's sum, which repairs a log that was restored
from a backup. Only the open evaluations' charges travel one by one; without them a retry would be paid twice, and the
leader would plan what the site then refuses.

A first version checked the budget only when a plan *raised* an evaluation's charge. A lying coordinator could
then "restore" a charge for each new evaluation, overdraw the budget, and still be served. It was found while
writing `restore_exposure_charges_beyond_the_budget`. An overdrawn site now contributes to no split release.

## Weights and datasets

`record_cap` gave the members of a group unequal weights, which splits the group in every release. Weights are now
in the study's terms, and each site uses the lowest in its group, so they are equal by construction, after a
regrouping too. A capped study that was running before the upgrade is declined by the sites below its cap.
Charging all its releases as split would have drained their lifelong budgets.

The ledger sums charges by dataset, not by budget name, and a budget's spending is the sum over the datasets that
share it. A dataset that the policy no longer lists counts towards every budget. So no renaming resets anything.

## Releases that are of no use

With exactly K = 60 scattered sites left, the open evaluations were released with a noise of 0.9 to 2.4 on a 0-1 score,
and still spent 75% of those sites' budgets (`independent-promise-check.md`). P4 requires the releases, not their
precision. Once pacing puts a mean's noise above 0.5, the leader multiplies it by a further 30, which divides the charge
by 900. The outage figures above predate this rule.

It helped less than I expected. On real sites, the highest spending fell from 76% to 55% at K = 60, and stayed at 71% at
K = 160. The likely cause is the first releases of an outage, before the forecast of the demand has risen.
