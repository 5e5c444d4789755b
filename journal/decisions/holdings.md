# What a study holds: the sites' charges, or its logged reservation

## Problem

A study's holding had three computations: by precision for a planned study, by an estimate from `trial_count` for `total_noise`, and by rho for the free budget.
Testers (models) found three ways between them: [repeats, reported metrics and restores](../bugs/budgets/holdings-omit-charges.md). Nothing limited a study with `total_noise` once it ran.

## Rule

`coordinator/studies/holdings.py` has the one computation, in fractions of each site's own budget. A study holds its charges, which include open evaluations and what sites
report after a restore. An unfinished one holds at least its reservation: `budget_fraction`, or for `total_noise` the logged `reserved_fraction`. `create`, `extend`, `enqueue` and
`confirm` build the study as it would be, and pass it to `require_budget`. `enqueue`, external requests and the drivers share `compute_remaining_precision`.

## Options, decided on paper

| Question | Option | Consequence |
|---|---|---|
| The limit of `total_noise` | A finite precision budget, as for a planned study | Every such study would end after a few outages, also where nobody else wants the budget |
| | Only the quota at each opening | Lowering a quota would end a running study |
| | **Its reservation, plus an equal part of what is free within the quota** | Unlimited without a quota and another holder, as before. Equal parts let several studies open in one step |
| Whose charges count | The last site that no plan could treat as an outlier | One user could spend the whole budget of 90 small sites of 240, within a quota of a quarter |
| | The highest of all sites | A site that lowers its epsilon would put every user above the quota |
| | **The highest among the sites that the plan covered, and at least the first option** | A site that has since joined, or lowered its budget or records, counts [up to the planned cost](../bugs/budgets/changed-site-frees-quota.md) |
| The reservation | Derived in the fold | A later change of the estimate would change what old logs mean |
| | **Logged** | Two fields in format 6. A study of an earlier format, or from before the sites' budgets, gets a `ShareRaised` |

A wrong guess: a planned study needs no further limit, because its sites enforce its share. After a restore, the lost entries can have cancelled it and spent that share on
another of its owner's studies. So the sites' reports now lower such a share by what they put the owner above the quota, and nothing opens until K sites have reported.

## What remains

- One owner's studies with `total_noise` may reserve more than the sites have, if that owner has no quota and no other study holds a share.

[Retries](../bugs/budgets/retries-exceed-quota.md) and [studies that a restore has lost](../bugs/budgets/lost-study-has-no-owner.md) now count too.

## Cost

With a quota, a `total_noise` now counts at the smallest covered site, and with two confirmations from 20 trials on. So a study that just fitted can be refused.
With 240 distinct sites and 600 unfinished studies, `create` takes 12 ms of the leader instead of 9, and with `total_noise` 14 instead of 3 (one run each).

## The property test

`tests/commands/` sends 40 random commands and faults per seed to real leader and site cores, and checks the quotas against the sites' ledgers.

On release 0.5.0, 28 of the suite's 45 seeds fail:

| Failure | Seeds |
|---|---|
| The leader cannot apply a record, after `enqueue` into an archived study | 2 |
| A user holds more than the quota | 10 |
| The reserved shares exceed what the sites have left | 2 |
| `quota list` differs from the ledgers | 8 |
| An outage adds running time | 2 |
| A study never ends | 4 |

With only the check of that `enqueue` undone, 3 of 240 seeds fail. The test found that only once an action let an ended study's owner reserve the returned share.
It also found [a study that idled](../bugs/results/idle-study-awaits-max-seconds.md). The replicas' own outages are outside these cores.
