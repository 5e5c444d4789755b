"""Optuna's TPE sampler and median pruner drive a study of the digits tutorial's trainer.

Usage: python drive_study.py USER_KIT TRIAL_COUNT
"""

import sys

import optuna

from blindtune.client import Client, EvaluationFailedError, StudySpec

kit, trial_count = sys.argv[1], int(sys.argv[2])
spec = StudySpec(
    name="digits-optuna",
    trainer="digits-mlp",
    sampler="external",
    trial_count=trial_count,
    rung_epochs=(3, 9, 27),
    search_space={
        "learning_rate_init": optuna.distributions.FloatDistribution(1e-4, 1.0, log=True),
        "alpha": optuna.distributions.FloatDistribution(1e-5, 10.0, log=True),
    },
    budget_fraction=0.4,
)


def compute_score(trial: optuna.Trial) -> float:
    params = {
        "learning_rate_init": trial.suggest_float("learning_rate_init", 1e-4, 1.0, log=True),
        "alpha": trial.suggest_float("alpha", 1e-5, 10.0, log=True),
    }
    for epochs in spec.rung_epochs:
        score = client.evaluate(spec.name, params, epochs=epochs).score
        trial.report(score, epochs)
        if trial.should_prune():
            raise optuna.TrialPruned
    return score


with Client(kit, timeout_seconds=600) as client:
    client.create_study(spec)
    study = optuna.create_study(direction="maximize", sampler=optuna.samplers.TPESampler())
    study.optimize(compute_score, n_trials=trial_count, n_jobs=4, catch=EvaluationFailedError)
    client.finish_study(spec.name)
    result = client.wait_for_study(spec.name).recommendation
    print(f"{result.status}: {result.params} scores {result.estimate:.3f}")
