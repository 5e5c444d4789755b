# A measurement that grows with the epochs had narrow forecasts far below its value

**Found by:** a model tester, without a fault.

**How it showed:** A latency was 4, 12 and 108 ms at the rungs. A study that was cancelled after the second gave `latency_ms <= 50` a probability above 99%.
Completed studies spent their confirmations on infeasible trials, ended provisional far below the optimum, and listed infeasible trials on their Pareto front at 95%.

**Causes:**

- A measurement had the score's model, which expects a rung to repeat the previous one's differences, and the steps to shrink. A constrained study of 100 trials often has no last rung before its confirmations.
- A confirmation far from its forecast could only show that all forecasts are unreliable, not that all are off by one factor.
- The score has the whole range as its interval without a last rung, and the other metrics had no such rule.

**Fix:** `goals/growth.py` measures the ratio of each rung to the previous one, continues it as a + b epochs^p, and gives the model all rungs in the last one's scale.
The posterior has a hypothesis of a common factor. Until some trial has a last rung, a probability is at most 50%, and an interval is the whole range.

`python -m experiments.result_rule.growing_constraints 5000 28 7`, on new seeds. Each row has 112 studies, and each cell the figure before and after.

| Curve | Confirmed | Regret | Confirmations |
|---|---|---|---|
| `constant` | 100%, 100% | 0.011, 0.011 | 1.6, 1.6 |
| `linear` | 2%, 95% | 0.067, 0.026 | 8.0, 4.4 |
| `doubling` | 56%, 98% | 0.040, 0.025 | 7.5, 3.7 |
| `root` | 54%, 96% | 0.043, 0.024 | 7.5, 4.0 |
| `quadratic` | 0%, 26% | 0.093, 0.069 | 8.0, 7.7 |
| `additive` | 79%, 87% | 0.035, 0.037 | 7.2, 5.2 |
| `saturating` | 100%, 95% | 0.020, 0.025 | 3.5, 3.8 |
| `first_rung` | 100%, 98% | 0.018, 0.019 | 3.5, 3.7 |
| `last_rung` | 0%, 100% | 0.101, 0.032 | 8.0, 3.9 |
| `falling` | 96%, 91% | 0.030, 0.021 | 5.3, 4.2 |
| `falling_offset` | 98%, 96% | 0.021, 0.018 | 4.4, 4.5 |

No front has an infeasible trial, against 0.9 per front of `linear`. On the tuning seeds, the rescaling alone fixed `linear` and `root`, the common factor `last_rung`, and the curve with an offset `doubling`.

**Cost:** The saturating and falling curves are confirmed 2 to 5 points less often. A running study shows a probability of 50% until its first last rung.
A quadratic growth stays mostly provisional, and 3 of those provisional results violate the bound, against 1.

**Wrong guesses:**

- That any significant change between rungs is growth. In 98 of 150 studies with one extreme group and a constant latency, the cohorts alone gave factors of 0.4 to 12.
  A test of the mean change left 15, and removing the groups' offsets 12. The search promotes the trials that lacked that group, so the mean is biased. A sign test left 2 of 250 studies with any constraint.
- That a factor may follow a quadratic growth. The first rung's noise then exceeded the range, and 36% of the noisy studies ended with a violation.

**Tests:** `tests/studies/test_growing_measurements.py`.
