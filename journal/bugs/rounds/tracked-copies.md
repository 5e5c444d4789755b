# Copies of a metric let the coordinator read a trial with one intact member (in part)

Found by a model tester, with production cores. A study tracked 16 copies of its own metric, so each rung had 17 totals of one score. The coordinator selected the trials
in which three of four mates had diverged, and read the fourth's score to 0.03 without an exposure charge.

**Cause.** `minimum_total_noise` applied to each value, and a trial's seed, and so its divergence, lasts for all rungs and metrics.

**Fix.** Sites bound the precision of all of a trial's values together, so the tester's study is declined, and one trial yields no estimate better than 0.1.
The selection itself remains possible: see [the decision](../../decisions/diverged-mates.md).

**Cost.** No message or step changes, so it costs no bytes, latency or exposure. A study at the noise floor whose rungs x (1 + tracked metrics) exceed 16 gets more noise.

**Test.** `tests/lying_coordinator/test_trial_precision.py`.
