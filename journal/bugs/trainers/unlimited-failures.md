# Failures and hangs were free and unlimited

**Found by** the reviews of [failures](../../decisions/trainer-failures.md) and of [exposure](../../decisions/exposure-review.md) (models).

**Cause.** Only failures that the site could reproduce counted towards a block. A cancelled training was refunded however long it had run.

**Fix.** Every failure counts towards the policy's `max_failed_trainings`, with an alarm at a tenth, and a block at the limit. The default of 200
is a judgment: a study of 100 trials with 15% random failures has about 36, and a long campaign on flaky hardware must raise it.

**Failed attempt.** A training that was cancelled after 3 times the longest recent success, plus 5 s, was charged and counted as hung. A
tester of the fix (a model) showed that slow settings under a short deadline look the same: with no fault, a study spent 47% of every
budget, and blocked a healthy trainer. A coordinator could also evade the rule by closing earlier, so it was removed.

**A limit without a charge.** A hang that the coordinator cancels in time looks like any cancelled training, so a limit that it cannot evade must count
them all. They were counted in a simulated study of 300 trials at 24 sites with K = 12, without a fault:

| Site | Trainings | Cancelled while they ran |
|---|---|---|
| 22 of equal speed | 448 | 0 |
| 5 times slower | 381 | 190 |
| 30 times slower | 367 | 216 |

A limit of 200 would block a slow hospital in its first or second study, so none was added. Nor would any limit bound the precision: N successful
trainings that approach a record's value in order, and then a single hang, locate it to 1 / N.

**What remains, and why.** The coordinator sees whether a training has finished by a time of its choice. Hiding that needs a report at a
time that no record influences, also when there is no score yet.

| The site then sends | Consequence |
|---|---|
| Nothing, or a decline | That is the signal. |
| A substitute score | One record then moves the score across its range, which only the noise for `validation_records = 1` covers. |
| Its score, always after `timeout_seconds` | Every training takes an hour, and one that hangs for longer is still visible. |

No charge covers the first row. Take two datasets that differ in one record, and a trainer that hangs on only one. P4 requires a report on the other, so a report has the probabilities
0 and 1, whose Rényi divergence is infinite. The second row is therefore the only private one. For 100 trials at 240 sites with 2,000 records, the planner then gives
a last-rung mean a noise of 0.33 of the range instead of 0.00016, and `create` refuses above 0.1.

So no agent can hide a duration that depends on a record at the charged noise. Limiting early cancellations would not help either:
successful trainings show their times too. Only the trainer can close this.

A failure after the evaluation's release has [its own entry](../budgets/late-failure-uncharged.md).

**Cost.** A flaky trainer stops until `site clear-alarms`.

**Tests.** `tests/site/test_failure_limit.py`, where the early cancellation is expected to fail.
