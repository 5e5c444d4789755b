# A trainer's own score cannot be checked

A score or measurement that a trainer returns as one number is charged as a mean of n per-record values. A maximum or an AUC can move by more, and then overspends the real budget.

**No check can find it.** The agent sees one number per call, and cannot change a record. A mean and a maximum that agree on this site's records give it the same observations in every call, and differ only on
a neighbouring dataset. The same holds for a record that is repeated among the predictions: n equal rows can come from n records or from one. So a site must refuse or overcharge all such trainers, or none.

| Option, on paper | Effect at 2,000 records |
|---|---|
| Charge the whole range, as `validation_records = 1` does | The charge is quadratic in the sensitivity, so a budget pays for 4,000,000 times fewer evaluations, or needs 2,000 times the noise |
| Require one value per record | Refuses every trainer that returns a number, as the manual allows. A trainer can still return its maximum n times. |
| Refuse equal rows | A diverged or untrained model has them, and the refusal would be a visible, record-dependent failure |
| Call the trainer on disjoint blocks, as for untrusted models | Needs an `indices` argument that no trainer has, and trusts the trainer to obey it |

None was adopted: each breaks every honest trainer of this kind, and only the first stops a mistaken one. `test_one_record_moves_a_score_by_at_most_its_charge` is expected to fail for both cases.
