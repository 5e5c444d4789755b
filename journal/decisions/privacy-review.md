# Review of the privacy rules of 0.3.0

Each claim of the threat model was derived again from the code, by a model that wrote none of it, and then tested with other
inputs than the authors'. This is no outside audit. The noise sampler was not reviewed again, and of the masking protocol only the derived shares were.

## Faults

Each fix has a test that failed before it.

| Fault | Evidence | Fix |
|---|---|---|
| Sites did not require `rung_epochs` to increase | By the runner's rule, (3, 1, 9) gives the calls 0-3-9 at a site that missed two rungs and 0-1-3-9 at its mates, under one digest | The terms are refused |
| A first failure deferred no training | Two ascending passes located a record's value to 1e-4 with at most 195 trainings: 2/N^2, against the stated 1/N | The first failure defers its grid cell |
| The first check passed a trainer if any one configuration had valid predictions, and ignored the probes at the bounds | Logits of 0.001 count as probabilities, so a trainer of logits was offered for `log_loss` | Invalid predictions in any of these trainings refuse it |
| Five or more overlapping channels were read as a volume, and (records, 3, length) as an image | No value can tell these apart | Three spatial axes need (records, 1, ...) |
| The time of a diverged run assumed a power law | With a time of 50 + width and 2% jitter, 75% of the reported times were outside the true 1% to 99% range, after 100 successes | A quadratic term: 4% |
| `required_mates = ["b"]` was satisfied by another site named "B" | A signer could separate the real mate | Every matching name must be a mate |
| Disjoint groups of non-splitting sites were left out of the mean group size | Nine groups of 3 and one of 4 needed no consent | Only overlapping groups are left out |

Options that lost:

- **Deferral.** Before the diagnosis, a site cannot tell a second pass from an unrelated configuration in the same cell. Reporting the second
  failure as a diverged run would let one record move the score by its whole range. A guard training with the failure's values doubles the cost
  of nearby trainings until a slot idles. So 12% of random configurations wait at 2 numeric settings, and 54% at 12. They hold no slot.
  In a rehearsal with 4 slots, 8 settings, 8 s deadlines and one crash, 5 of 15 other configurations shared a cell. None was abandoned, and
  the study took 47 s, against 15 s without such configurations and so without a diagnosis (one run each).
- **Diverged runs.** Residuals of the 12 nearest runs failed both tests of the distribution. With 3 successes, the quadratic term raised the
  outliers of a power law from 35% to 80%, so it starts at 16. For bimodal times it raises them from 10% to 14%.

## Claims that were corrected

- Charging a failure limits nothing. At `epsilon = 3` and 1,000 records, the budget pays for 14,804 failures at the noise floor, and
  for 3.7e13 at the highest noise, which the coordinator chooses. Only blocked regions limit that channel. A hang is never charged.
- Sites enforce one release per trial and rung only within a roster version. A lying coordinator can repeat one under the next, with the
  same seed. Both budgets are charged again, so P0 and P2 hold. A refusal is impossible, because a restored log does the same honestly.
- `required_mates` checks names and not keys, cannot be added once the groups differ, and ends when the site leaves.
- Sites accept any order of the groups that meets the rule, which need not be their order in time. The proof holds for that order.
- No digest covers `BLINDTUNE_SLOT`. The proof ignores the rounding of weighted scores. A refused trainer is visible.
- After 3 successes, 35% to 71% of the diverged runs' times are outliers.

## What held

| Claim | Check | Result |
|---|---|---|
| The lowest effective size | 3,000 weight vectors against all subsets | Equal to 4e-15 |
| K/3, split weights from 1/256, both charges | 200 random plans at 16 site cores, with the weights recovered from the unmasked submissions | 113 refused. Lowest size 3.75 for a limit of 3.67. True cost over charge at most 1.000002 for exposure (rounding), and 0.99991 for rho |
| Exposure pacing | 200 sequences of 60 plans | At least 1.3% of every budget was left |
| A first failure's charge | Prune, promotion, wait, reassignment or `Sync`, before and after it, with and without a successful retry, then a restart | Exactly one charge in all 20 |
| Class metrics | Every dataset of 4 and 6 records over 3 values, and every declaration | Within the bound, which is tight for AUC |
| Ranges | `log_loss@3e-310` and `@9e-13`, tuned or reported | Declined |
| Repeated records | 512 and 1,000 rows for 500 | Refused. A bootstrap sample of 500 passes, as documented |
| Compressed plans | 1,500 round trips, and 7,500 changed bytes | Equal digest input; no error but `RemoteProtocolError` |
| `trainer_limits` | 20,000 malformed bounds from a site | No unhandled error in the leader's check |
| Derived shares, which need one dealing per session, round id and table | 10,000 random opens, late plans, round ends and restarts at a site core | 5,315 dealings, none repeated |
| Only colluders as mates | 40,000 draws of 24 in 240 | 18.1% |

Only read, with no fault found: optional split members and `confirm --repeats` (sites charge them like any other), mirrored failure charges
(the log can only raise them), expiring declines (they do not depend on records), the failure grid, and barriers, leases and offers
(an answer reveals what `Ready` does).

## The floor of 1/1,024 on split weights

The floor fell from 1/256 after the checks above. A model that had not written that change reviewed it, and found no fault.

| Claim | Argument | Check |
|---|---|---|
| P1 | Floors and locks count sites, not weights. The lowest final weight, 0.1/1,024, has 1,638 fixed-point steps, so no member drops out of a total. | `test_lowest_split_weight.py` |
| P2 | Sigma does not depend on a weight. A split member pays rho at its usual weight, and the integer sensitivity is monotonic in the weight. | The same, and `test_encoded_sensitivity.py`, which had drawn no weight below 1/256 |
| Exposure is charged in full | The lowest charge, 2^-50, is an exact multiple of a ledger's unit, 2^-80. | 200 random plans with weights from 1/1,024 to 1/256 at 16 site cores: 36 refused; true cost over charge at most 1.002, from a rounding error below half a step |
| Effective size of K/3 | Sites check the final weights, whatever the floor. | The same plans: at least 4.00, for a limit of 3.67 |
| Exposure pacing | It takes the charges as input. | 100 sequences of 60 plans: at least 2.2% of every budget was left |
| A standard error of 0.1 | Rounding turns a moved score d into at most d + 2^-14. | The Hammersley-Chapman-Robbins bound is 0.0991, and was 0.0997. The threat model now says so. |

The log's mirror sums in floating point, and can lose 2^-48 per plan of a budget of 50. That matters only to a site that lost its ledger,
and stays below 4e-6 after 10^9 plans.

The lying-coordinator tests accepted an error of 1e-3 in a measured weight, so they could not tell 1/1,024 from 0. The limit is now at most a tenth of the weight.

## Can the property tests fail?

| Test | Mutations of the rules that it detected |
|---|---|
| `test_encoded_sensitivity.py` | 9 of 10. `test_sensitivity.py` detects the tenth, a term of the AUC bound |
| `test_roster_sequences.py`, with changes from `change_roster` | 3 of 8. It missed 2 founders instead of 3, reused founders, omitted former groups, and both changes of `non_splitting_sites` |
| The same oracle with forged rosters and all pairs of new sites as colluders (added) | 8 of 8, and it passes without a mutation |

## The roster rule, for an operator

Active sites after one change:

| Sites | New key | Replace one | Replace one, and add 2 more | Replace two, of two groups |
|---|---|---|---|---|
| 8 | 8 | 4 | 10 | 8, with no group |
| 12 | 12 | 8 | 14 | 4 |
| 240 | 240 | 236 | 242 | 232 |

A new key costs nothing, and a replacement is cheap at 240. At 8 or 12 it is not workable: the consortium loses four hospitals until it finds
two more, or every site waives the rule. Letting the four take part only as split members would keep P0, but at the lowest split weight they
would add almost nothing to a mean. That needs its own scheduling design.

Of 330 random histories of 3 to 240 sites that 0.2.0 accepted, 210 run unchanged, and the other 120 run after one `reissue-roster`.
That step can idle many hospitals: one history went from 9 active sites to 3, and another from 18 to 8.

## Left open

- An agent that dies between a roster change's ledger write and the deletion of an ended trial's checkpoint keeps it. A trial of another
  study with the same id offset, trainer name and settings would resume from it. This was found by reading, and not reproduced.
- A failure after its evaluation has closed is not charged if reservations fill the budget. It is still diagnosed.
