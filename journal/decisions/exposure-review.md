# Review of the exposure budget and the other new privacy rules

A model that wrote none of the code did this short review. It read the site's code against
the design and wrote tests. It is no outside audit, and nobody has reviewed its fixes.

## Scope

Read: `site/core/`, the ledger's state, store and secret files, the agent's effect loop, the policy, the
failure and timing rules in `site/training/`, `protocol/{plan,plan_values,costs,share_holder,roster*}.py`,
`metrics/`, the accounting, the log's exposure mirror, the leader's `Sync`, and the threat model.

Not read: the cryptographic primitives, the noise sampler, sealed shares, the leader's choice of split
members, the checker, and most of the audit.

## Findings

| | Promise | Fault | Fix | Test |
|---|---|---|---|---|
| 1 | P0 | Groups formed per dataset. With the same records under two names, 4 releases at 12 sites isolated one site, with an exposure budget of 0 and no alarm. | One set of groups. Roster changes and each site's policy count all datasets' groups together. | `test_free_releases_of_two_datasets_isolate_no_site` |
| 2 | P2 | A site that lost its disk and its key rejoined with no rho spent. Only exposure followed the name. | The `Sync` and the mirror take the charges of every roster entry with that name. | `test_site_with_a_new_key_and_an_empty_disk_restores_its_charges` |
| 3 | P2 | Restored charges used the weight of the site's current group. After a regrouping they were up to 100 times too low. | Charges of earlier roster versions use the highest weight of the site's groups. | `test_a_lost_ledger_is_not_repriced_with_the_current_roster`, since the log holds each charge's price |
| 4 | P2 | An evaluation that was charged or restored before `validation_records` fell was trained on the smaller set at the old cost. | The site declines it. | `test_earlier_charge_does_not_cover_a_training_with_fewer_records` |
| 5 | P0 | The seed followed `trial_number`, which no digest covers. A lying coordinator could vary one site's seed within a whole group, and measure the change for free. If one seed diverges, that change is the score. | The seed follows the trial id. | `test_trainer_gets_the_context_that_it_asks_for` checks the seed. The attack was not run. |
| 6 | Docs | The threat model called the failure channel's queries charged. A successful training that is never planned is refunded, so they are free. | The text says so. It also says that the bound does not hide large differences, and that budgets for the same records add up. | |

Fix 4 also stops a restored charge that names a cheaper study. So the test of the older rule against that
now names a study of another dataset, which only the older rule stops.

`crypto/signature_batches.py` now runs without `os.sched_getaffinity`.

## Options for finding 1

| Option | Result |
|---|---|
| A site refuses equal trainers under two names | Rejected. It cannot recognize copied or similar records, and the isolated site may hold only one of the datasets. |
| Restrict common groups to each dataset's members | Rejected. A group and the same group without one member isolate that member. |
| Give a dataset no groups if it falls below K | Rejected. It is safe, but every release would spend exposure, and the operator would not have chosen that. |
| Group by combination of datasets; a site is on standby where a mate lacks the dataset | Chosen. If two datasets differ by one site, their totals isolate it under any groups, so some site must stay out. |

Random rosters with the default K: one dataset of all sites, and one or two more with at least 75% of them.
There are 100 rosters a row, and 10 at 240 sites. Every roster that is now accepted has an effective group size of 4.

| Sites | Datasets | Isolated a site before | Refused now, as below K | Memberships on standby |
|---|---|---|---|---|
| 8 | 2 | 41% | 0% | 11% |
| 8 | 3 | 73% | 62% | 16% |
| 12 | 2 | 72% | 0% | 4.6% |
| 12 | 3 | 92% | 5% | 7.5% |
| 24 | 2 | 57% | 0% | 0.9% |
| 24 | 3 | 87% | 0% | 2.7% |
| 240 | 2 | 60% | 0% | 0% |
| 240 | 3 | 80% | 0% | 0.1% |

A dataset that is added later costs more, because the groups are fixed by then. If its members cut across
them, it needs a lower K, or `--allow-isolation` and each site's consent.

## Rules in which the review found no fault

| Rule | Why it holds |
|---|---|
| Who pays | A cohort is whole groups plus listed split members, and each site charges itself from the digested plan. |
| Weights | Split weights are in [0.1, 1], and NaN fails. Each site equalizes `site_weights` itself. Exposure ignores the usual weight, which overcharges. |
| Survivors, late plans | Restored and late share holders pass the same check of groups and floors. A late plan never submits. |
| Maximum over attempts | Only the increase is charged. A restored exposure is added to the sum before it counts as paid. |
| Durability | Every entry but scores is synced before the messages of its step. |
| Noise | Sites refuse plans of version 1, so at least one colluder counts. |
| Extra values | An evaluation becomes a confirmation only when it opens. Both budgets pay for every value. |
| Stored secrets | Secrets that outlive their round's ledger record cannot take a second plan, because of the highest planned round id. |
| Metrics | Class sizes are padded to the declared bounds, and an invalid prediction affects only its record. The review did not derive the bounds again. |

## Left open

- Failures and training times remain a free channel for a trainer whose behavior depends on a record.
  A training that fails after its evaluation has closed shows in `Ready.running_ids`, and is not charged.
  It still counts towards the alarm.
- No digest covers `trial_number`, or the rungs from which a site resumes. The threat model says so.
- Restored rho uses the policy's current record counts, and the log lacked the charges of failed trainings, which it
  now has (`journal/decisions/trainer-failures.md`).
- A site that trained the winner only after the study lacked its trial id, and so used another seed ([since fixed](../bugs/models/late-winner-seed.md)).
