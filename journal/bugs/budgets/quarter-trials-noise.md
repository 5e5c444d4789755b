# A quarter of the trials has more than half the noise

**Found by:** an independent tester of the results (a model). **Open.** `plan` prints the true noise.

**Cause:** A rung's variance is proportional to sqrt(its count) times the sum of all rungs' square roots. The noise halves only if every
count falls to a quarter. The reserve for two outages, the confirmations and the rounding up of each rung do not.

**Attempt:** Remove the reserve for outages. The table has the ratios of the first and the last rung's noise.

| Trials | With the reserve | Without it |
|---|---|---|
| 4 to 1 | 0.59, 0.84 | 0.71, 0.89 |
| 100 to 25 | 0.62, 0.58 | 0.51, 0.55 |
| 400 to 100 | 0.54, 0.56 | 0.51, 0.55 |
| 1,000 to 250 | 0.51, 0.52 | 0.50, 0.52 |

It was not kept: the last rung still misses, and one outage would spend the budget of a small study's remaining trials.

**Second attempt** (`experiments/proportional_plans.py`): Scale one size's plan to all sizes, which halves the noise exactly.

| Scaled from | Noise at 4,096 trials, over today's | Part of the share that one trial and its confirmation cost |
|---|---|---|
| 4,096 trials | 1 | 282% |
| 16 trials | 1.2 to 1.6 | 112% |
| 1 trial | 2.0 to 4.2 | 25% |

So either the smallest studies cannot finish, or a large one leaves 78% of its share unspent. None was kept.

**Why no fix exists:** A study of 25 trials needs at least one last-rung promotion and one confirmation, a third of the six of 100
trials, and whole evaluations cannot be divided. The only way to an exact half is to give the larger study more noise than its budget
requires, which improves no study.

**Test:** `test_a_documented_change_halves_the_noise`, expected to fail for `trial_count`.
