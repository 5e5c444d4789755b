# Exports and the progress misled

Testers (models) found them as users.

| Bug | Fault and cause | Fix |
|---|---|---|
| 168 | Optuna's `best_trial` violated the constraints, because the export had one direction and no constraints | Each trial has Optuna's `constraints`, and a second objective is a second direction |
| 171 | `study show` names the first trial with the best settings, and the export marks its confirmation | The exports have `original_trial` |
| 172 | "100% of 40 trials" after 9: the percentage was of the work, which a limit ends | Views count the finished trials |

**Cost.** With a second objective, Optuna has `best_trials` instead of `best_trial`. Without a feasible trial, `best_trial` raises an error.

**Tests.** `tests/api/test_goals_export.py`, and `tests/api/test_cli.py`.
