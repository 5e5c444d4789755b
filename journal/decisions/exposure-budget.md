# The exposure budget

## Problem

At cf0e848, sites accepted any number of fallback plans, and hid their scores in them with a secret offset.
The offset was monotone in the score, so it hid a level but not a difference.
`tests/lying_coordinator/test_regression.py` repeats two configurations over 2,048 random cohorts of K sites
each, with only legal plans. Run against cf0e848's site cores (with its own form of plan), it estimated each
site's difference with an RMS error of 0.03 to 0.05 at 8 and 24 sites, and no site raised an alarm.

`docs/explanation-threat-model.md` has the rule that replaced the offsets, and its proof. The offsets, and
`benchmarks/leakage`, which measured them (`journal/decisions/campaign-leakage.md`), are in commit cf0e848.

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
and still spent 75% of those sites' budgets (`journal/decisions/independent-promise-check.md`). P4 requires the releases, not their
precision. Once pacing puts a mean's noise above 0.5, the leader multiplies it by a further 30, which divides the charge
by 900. The outage figures above predate this rule.

It helped less than I expected. On real sites, the highest spending fell from 76% to 55% at K = 60, and stayed at 71% at
K = 160. The likely cause is the first releases of an outage, before the forecast of the demand has risen.

## A lower weight, where the cohort can afford it

Everything above used a weight of 0.1. With it, 24 offline sites gave the consortium a regret of 0.033, against 0.009 at
`cf0e848`, and 35 s at exactly K cost 78% of a budget. No pacing can fix the first: about 75 sites must fill about 37 positions in
each of 321,000 releases, which leaves a noise of 0.04 at best. Only the weight is free, and the bound of P0 does not depend on it.

The floor of 0.1 exists so that "K sites" means something. What it guarantees is an effective size of 0.33 K (Kantorovich's
inequality, with its worst case at K / 11 sites of full weight). So sites now check that size itself, for the worst survivors that
the plan's slack permits, and accept a weight down to 0.004. The cost is that the split members then barely count: with 24 offline
the effective size falls from 136 to 129. At 0.1 they had 3% of the weight, and now 0.1%.

| Rejected on paper | Why |
|---|---|
| The mates of an offline site count as a whole group | Their sum and the group's earlier one isolate the offline site |
| Whole groups take turns at being split | It adds charges and no members |
| A weight of 0.1 until pacing starts | One study of 100 trials at 8 sites then spends most of a budget for 0.3 of an effective site |

`uv run python -m benchmarks.exposure`, on the final code. Cells have the median noise, the effective size and the lowest balance of 50.

| Sites, K, offline | Releases | Weight 1 | Weight 0.1 | The lowest accepted |
|---|---|---|---|---|
| 8, 6, 1 | 300 | 0.37; 6.0; 15 | 0.066; 4.7; 15 | 0.050; 4.3; 38 |
| 8, 6, 1 | 3,000 | 2.5; 6.0; 24 | 0.38; 4.6; 24 | 0.16; 4.3; 27 |
| 24, 16, 3 | 300 | 0.125; 16; 18 | 0.023; 11; 18 | 0.017; 10; 48 |
| 24, 16, 3 | 3,000 | 0.78; 16; 24 | 0.11; 11; 24 | 0.020; 10; 33 |
| 240, 160, 24 | 30,000 | 0.14; 160; 35 | 0.018; 131; 35 | 0.0040; 124; 50 |
| 240, 160, 24 | 296,000 | 0.59; 160; 42 | 0.074; 131; 42 | 0.0040; 124; 45 |

In the second row, the 18% of releases without a whole group cause nearly all the demand, and raise the noise of the others too. A
factor that grows with the square root of each release's weight would help there. It was not built.

## Pacing that outlasts a campaign

The forecast was an average over all sites and the last 50 plans, so it missed the first 30,000 releases of an outage. It is now
each site's own rate over 1,000 evaluations, and includes the plan at hand. The runs are in the virtual-time model, with the studies of
`scenarios/faults/exactly_k*.toml`, the random sampler and seed 1. Outages last 35 s. Nothing was abandoned in any of them.

| Demand that the budget is paced for | K | Highest spending of 50, after each outage | Median noise of the split releases |
|---|---|---|---|
| Before: the remaining releases, at the common rate | 160 | 39 | 0.12 |
| | 60 | 39 | 33 |
| 4 times the remaining releases, per site | 160 | 1.8, 5.5, **46** | 0.20 |
| | 60 | 0.1, 0.3, **44** | 49 |
| **Twice all releases of the running studies, per site** | 160 | 2.5, 4.9, 6.0 | 0.17 |
| | 60 | 0.1, 0.3, 0.7 | 43 |

The first rows are from a campaign of two thirds the size, in which the final rule spends 4.5 at a noise of 0.13. My first version looked
right until the third outage met the end of the campaign. Little remained, so nothing was paced, and 160 confirmations paid for a
weight of 0.1. Now confirmations have that weight only while all their split members have 90% left.

This seed leaves 7 whole groups at K = 160, which needs a weight of 0.09. At K = 60 no group is whole. There the bound itself forbids
useful releases: a whole budget would give 13,000 of them a noise of 0.27. They are released for P4, and cost next to nothing.
A study could end on such a confirmation, so the search now repeats it.

## The consortium with 24 sites offline

`scenarios/consortium_offline.toml`, seed 1, one run a row. The search changed between the rows that name different commits. A ratio
of two runs has a standard error of about 10%. The target is 1.3 times the regret of `cf0e848`, which is 0.0117.

| Version | Run | Median noise | Geometric mean regret | Highest exposure |
|---|---|---|---|---|
| `cf0e848` | Real, 241 s | 0.019 | 0.0090 | |
| `cf0e848`, short of CPU | Real, 351 s | 0.019 | 0.0119 | |
| Weight 0.1 (`5127dd1`) | Model | 0.062 | 0.033 | 49 |
| Weight 0.01, the same search | Model | 0.0088 | 0.0119 | 30 |
| Weight 0.01, final pacing (`834e8ce`) | Model | 0.0106 | 0.0141 | 10 |
| The same, paced for an eighth of that demand | Model | 0.0053 | 0.0117 | 32 |
| The same without the outage | Model | Not recorded | 0.0060 | 1.6 |
| Weight 0.01, final pacing (`8e6de4b`) | Real, 400 s on a loaded machine | 0.0103 | 0.0124 | 10 |

The real run missed the target, at 1.37 +- 0.14. Its noise was still 2.5 times the planned one, so the lowest weight then went
from 0.01 to 0.004, at which this campaign needs no added noise. That version has run neither in the model nor on real
processes. Half the noise gained 17% in the model, so most of the outage's cost has another cause, probably that the whole groups
are only 130 of the 240 sites. Without an outage, only the confirmations spend exposure, for the mates of their dropouts.

## Small rosters against `cf0e848`

`python -m benchmarks.search offline`, with `experiments/previous_search/offline.py`, which has that commit's offsets and doubled noise.
100 trials, four objectives, 10 seeds, 5% dropouts. Cells have the regret, and its ratio to that of `cf0e848` with one standard error.

| Sites | 0 offline | 1 offline | 2 offline |
|---|---|---|---|
| 8 | 0.105; 1.00 +- 0.06 | 0.129; 0.93 +- 0.06 | 0.127; 0.89 +- 0.07, in the 20 of 40 with a result |
| 12 | 0.093; 0.92 +- 0.07 | 0.088; 0.87 +- 0.06 | 0.120; 1.09 +- 0.08 |
| 24 | 0.063; 0.96 +- 0.07 | 0.066; 0.84 +- 0.06 | 0.078; 1.01 +- 0.07 |

These runs had a lowest weight of 0.01, and the pacing of the second version. The two searches differ too, so the first column is the control. At 8 sites, the studies without a result are those in which the two
offline sites are in different groups. No group is whole, so the study waits and names them. A whole budget would buy 18 releases with a
noise of 0.1, so running would spend it on a random result. `cf0e848` ran there only because it did not keep P0.
