# The last finite prediction decided whether a trial went on

**Found by** the author of the fix for diverged checkpoints (a model).

**Cause.** Only NaN predictions end a trial. If all others were NaN, one record decided between the worst score and that of a recovered model.

No other threshold helps. A trainer that stops early with only NaN predictions must not be resumed, and one without NaN must be. Datasets that
differ by one record connect the two results, so some such pair is treated differently. The first four options were rejected on paper:

| Option | Problem |
|---|---|
| Always resume the checkpoint | A trainer that saves every epoch and stops at its divergence skips epochs, and releases a wrong score |
| Train again from the last whole checkpoint | The record then decides the duration, which the coordinator sees without noise |
| Score the earlier checkpoint without training | It calls trainers with `completed_epochs = epochs`, which they need not support |
| Keep each record's NaN at later rungs | With a shuffled validation set, one record changes two rows |
| **Limit later scores by the fraction of NaN records** | Built |

**Fix.** After NaN for a fraction f of the records, every later score of the trial stays f of the metric's range away from the best value. At f = 1
that is the worst score, so the threshold no longer separates two scores. One record moves the limit by 1 / n of the range, and no metric is charged
for less. The minimum of two functions has the larger of their sensitivities. A padded AUC, which is not exactly the worst for only NaN, now is at later rungs.

**Cost.** A model that recovers from NaN predictions is underrated for the rest of its trial. Its confirmation is a new trial, and has no limit. Only
NaN counts, since an infinite prediction can be a valid sort key, so a result of only infinite values no longer ends its trial.

**What it assumes.** If `validation_records` grows during a trial, f keeps the former n.
The record at 50% NaN still [decided `completed_epochs`](nan-threshold-decides-epochs.md), which was fixed later.

**Test.** `test_one_nan_prediction_moves_no_later_rung_by_more_than_its_charge`. It replaces a test that required a full recovery at any count of NaN.

**Reported again** by a tester (a model), as bug 216: 10% of NaN predictions at one rung turned a later latency of 20 ms into 100 ms, and nothing said why. No smaller limit exists for a mean over records, at the same charge. Let g(f) be the margin after a
fraction f of NaN records. g(1) = 1, since that trial has no model, and one record may move g by 1 / n, so g(f) >= f. Measurements are charged in the same way, so it holds for them too.
A metric that is charged more, such as the AUC, [could have a smaller limit](../../decisions/review-of-impossibility-arguments.md), which was not built.
The manual now states the limit, and `site status` names it. A first version reported it as a problem of the predictions, and so made the first check refuse such a trainer; the tester's script showed that.
`test_nan_predictions_change_no_later_rung` is expected to fail.
