# The last finite prediction decides whether a trial goes on

**Found by** the author of the fix for diverged checkpoints (a model). It is open.

**Cause.** Only NaN predictions end a trial. If all others are NaN, one record decides between the worst score and that of a recovered model.

| Option, rejected on paper | Problem |
|---|---|
| Resume the checkpoint, as for mostly NaN predictions | A trainer that saves every epoch and stops at its divergence skips epochs, and releases a wrong score. `test_later_rungs_of_a_diverged_trial_have_the_worst_score_and_a_delay` has that trainer. |
| Train again from the last whole checkpoint | A trainer that runs on with NaN weights takes visibly longer, which reveals that site's worst score. |

Both harm ordinary divergences, and the gap needs a model that recovers from NaN at all records but one. A trainer that raises
`FloatingPointError` when its training diverges does not have it.

No other threshold helps. A trainer that stops early with only NaN predictions must not be resumed, and one without NaN must be. Datasets that
differ by one record connect the two results, so some such pair is treated differently. Two options use a further call instead, and neither was built:

| Resume, and if predictions are finite again | Problem |
|---|---|
| Train again from the last whole checkpoint | The score is right, but the record then decides the duration, which the coordinator sees without noise. |
| Score the earlier checkpoint without training, and end the trial unless that gives only NaN too | The smallest remaining leak, one validation's time. But it calls trainers with `completed_epochs = epochs`, which they need not support. |

**Test.** The case with 100 NaN predictions of `test_one_nan_prediction_costs_one_record_and_does_not_affect_later_rungs` is expected to fail.
