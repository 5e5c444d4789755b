"""Optuna's samplers with constraints or two objectives. They run one trial at a time."""

import warnings
from collections.abc import Callable
from functools import partial

import numpy as np
import optuna
from scipy.special import ndtri

from benchmarks.goals.problems import SCORE, SPEED, Answer, Problem, Suite
from blindtune.schema.goals import REQUIRED_PROBABILITY
from blindtune.search.goals.pareto import find_front

optuna.logging.set_verbosity(optuna.logging.ERROR)
warnings.simplefilter("ignore", optuna.exceptions.ExperimentalWarning)
warnings.simplefilter("ignore", FutureWarning)


def run_optuna(
    name: str,
    create_sampler: Callable[..., optuna.samplers.BaseSampler],
    rung: int,
    problem: Problem,
    suite: Suite,
    has_pruner: bool = False,
) -> dict[str, Answer]:
    """Train each trial up to `rung`, and answer as `best_trial` or `best_trials` does.

    A further answer keeps the product's margin of noise deviations from each bound.
    """
    columns = np.flatnonzero(np.isfinite(problem.thresholds))
    objectives, rung_epochs = [SCORE] if len(columns) else [SCORE, SPEED], suite.rung_epochs
    if ((rung != -1 or has_pruner) and len(rung_epochs) == 1) or (has_pruner and not len(columns)):
        return {}
    get_violations = (lambda trial: trial.user_attrs["violations"]) if len(columns) else None
    study = optuna.create_study(
        directions=["maximize"] * len(objectives),
        sampler=create_sampler(seed=problem.seed, constraints_func=get_violations),
        pruner=optuna.pruners.SuccessiveHalvingPruner(1, reduction_factor=3),
    )
    points, releases, epochs = [], [], 0
    while epochs + rung_epochs[rung] <= suite.max_epochs:
        trial = study.ask()
        point = np.array([trial.suggest_float(f"x{i}", 0, 1) for i in range(problem.setting_count)])
        for trial_epochs in rung_epochs if has_pruner else [rung_epochs[rung]]:
            values = problem.release_values(point, trial_epochs)
            trial.set_user_attr("violations", (problem.thresholds - values)[columns].tolist())
            if trial_epochs < rung_epochs[rung]:
                trial.report(values[SCORE], trial_epochs)
                if trial.should_prune():
                    study.tell(trial, state=optuna.trial.TrialState.PRUNED)
                    break
        else:
            study.tell(trial, values[objectives].tolist())
            points.append(point)
            releases.append(values)
        epochs += trial_epochs

    def select_answer(margin: float) -> Answer:
        values = np.array(releases)
        violations = (problem.thresholds + margin - values).clip(0).sum(axis=1)
        rows = np.flatnonzero(violations == violations.min())
        rows = rows[find_front(values[rows][:, objectives])]
        return Answer(np.array(points)[rows], epochs, not violations.min())

    margins = {name: 0.0, f"{name}, margin": ndtri(REQUIRED_PROBABILITY) * problem.noise_sd}
    return {key: select_answer(margins[key]) for key in list(margins)[: 1 + bool(len(columns))]}


_NSGA = partial(optuna.samplers.NSGAIISampler, population_size=10)
METHODS = {
    "tpe": partial(run_optuna, "tpe", optuna.samplers.TPESampler, -1),
    "tpe-3": partial(run_optuna, "tpe-3", optuna.samplers.TPESampler, 1),
    "tpe-halving": partial(
        run_optuna, "tpe-halving", optuna.samplers.TPESampler, -1, has_pruner=True
    ),
    "nsga2": partial(run_optuna, "nsga2", _NSGA, -1),
    "gp": partial(run_optuna, "gp", optuna.samplers.GPSampler, -1),
    "gp-3": partial(run_optuna, "gp-3", optuna.samplers.GPSampler, 1),
}
