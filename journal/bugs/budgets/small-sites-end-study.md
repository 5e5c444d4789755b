# Smaller added sites end a running study

**Found by** an independent tester of the recovery tools (a model). Four sites with 1,000 records joined four with 2,500, and K rose from 3 to 6.
A study with `record_cap` ended at 6 of 40 trials, and blamed the trainer's policy. One without ended at 13, as `budget_exhausted`.

**Cause.** A study's noise and weights are fixed at `create`. At that noise, a site with 40% of the records pays 6.25 times as much, and the new K needs such sites.

| Attempt, with 30 trials and `budget_fraction = 0.3` | Finished trials | Spent at a new site |
|---|---|---|
| Unchanged, with and without `record_cap` | 4 and 10 | 0% and 29% |
| A new site accepts a weight above its `record_cap` weight | 10 | 29% |
| New sites also ignore the study's share | 24 | 96% |
| With `record_cap`, log the new sites' weights once they have declared their records: they connect together with the others | 30 | 22% |
| The same, if they connect 2 s later | 4, then the sites refuse every plan | 3% |
| Plan the noise again at the roster change | Not built | |

**Fixed: the missing confirmation.** The search reserved its confirmations within the planned precision, and the small sites reached their share first.
After a roster change, the search now gets only the precision that K sites can still pay for. So it promotes less, and confirms in time. With rungs of 1, 3 and 9 epochs:

| Records of the new sites | Finished trials before, all unconfirmed | Now |
|---|---|---|
| 90% | 30 | 30, confirmed |
| 70% | 21 | 30, confirmed |
| 40% | 11 | 12, confirmed |
| 20% | 6 | 6, unconfirmed: the share pays for no confirmation |

The confirmation costs promotions or trials. The notice names the cause, also `record_cap`, and the remedy.

**Failed attempt: later weights** (`experiments/added_site_weights.patch`, against 066af39). Weights are part of the terms that each plan's digest covers, and a site accepts one set of terms per
roster version. The earlier sites usually have theirs before a new one has declared its records. Withholding every `Sync` until then would let one absent site stop all studies.
So with `record_cap` a fix is possible, but needs record counts in the signed roster, or a rule by which sites let a coordinator redefine terms. Neither was built.

**What remains without `record_cap`, and why.** Three promises exclude every fix that finishes all trials. A release has K sites, so at least 2 of the 4 new ones. It has the noise that `create`
planned, so the 26 remaining trials cost a new site about 125% of its budget, or half of that if two pairs take turns. And the study may take 30%. So one of K, the noise and the share
must yield, and only the noise is no matter of privacy. But 2.4 times the noise is the researcher's decision, which `create` may refuse. A new study with `warm_start` is that decision: it finished
the 26 trials with a confirmed result, with and without `record_cap`. Without it, `study confirm` also confirms the early result.

**Failed attempt: an implicit cap** (`experiments/implicit_record_cap.patch`). Every study got the smallest record count of its plan as its cap, so that the fix below also lowers the weights of later sites.

| New sites' records, budget | Finished trials of 30, unchanged | With the patch | New sites' part of the mean, which should be 50% |
|---|---|---|---|
| 70%, 100% | 21 | 30 | 41% |
| 40%, 100% | 8 | 30 | 29% |
| 20%, 100% | 5 | 30 | 17% |
| 100%, 16% | 8 | 8 | 50% |

It turns an early end, with a notice, into a result for another mean than the documented one with equal weights, on which constraints rely. It also needs a new field in the log, and does not help sites with smaller budgets.

**Tests.** `tests/virtual/test_added_small_sites.py`.

## Fixed with `record_cap`: the plan carries the weights

The failed attempt tried to change the *terms*, which a site rightly accepts once per roster version. But only a round needs the weights, and each plan is signed anew.

| Option | Verdict |
|---|---|
| A site accepts the weight 1 | The [wrong mean](../deployment/added-sites-full-weight.md) again, and 10 of 30 trials |
| Unknown sites get the lowest weight | Wrong for large ones |
| No `Sync` until K sites have declared their records | A later, smaller member of a group still declines, and other studies wait |
| An update that lowers the terms' weights | It races with the plans in flight, and changes the digest on which checkpoints and shares depend |
| **`Plan.site_weights`** | Chosen: no state at the sites, no new record, and a release is decoded with its own plan's weights |

The leader derives the weights from the logged profiles, and adds them to a plan only where they differ from the terms'. A site charges itself at the lower of its usual weight and
its records' weight, by the function that the log's mirror and the audit share. It submits nothing if a plan gives it more (P2). Any weights are still equalized within each group,
and checked against the effective size, so the bound of P0 is unchanged: a coordinator could always choose them, by creating a study.

The study now finishes all 30 trials, confirmed and within its share. Of seeds 0 to 4,999, the 112 small scenarios with a cap and an added site pass, and 81 of them have such plans.
It costs 1 byte per plan. A site that lowers its record count in a study now lowers its group's weight, instead of taking the group out. The search applies the current weights to earlier releases too, as after a roster change.
