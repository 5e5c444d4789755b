# The Pareto front contradicted the releases and the recommendation

**Found by:** a model tester of results (bug 165).

| How it showed | Cause | Fix |
|---|---|---|
| 0.875 for a trial whose release was 0.598 | The model learns a rung's effect from the promoted trials, which had no deficit | An objective's forecast exceeds the trial's extrapolated release by at most two deviations |
| Settings that failed at every site led the front | Only the constraints filtered it | It omits settings with a failed trial or site, or a predicted risk above 50% |
| The recommendation was dominated, and absent | The rule chose by the score alone | The second objective is worth up to the rule's tolerance, and the front always has a feasible recommendation |

**Cost:** With two objectives, the winner's score can be 1% of the range lower. An unconfirmed point can still lead it by a negligible estimate.

**Tests:** `tests/studies/test_pareto_front.py`.
