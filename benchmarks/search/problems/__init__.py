"""The benchmark's problems, named `family-task`, and which of them the search may be tuned on."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from benchmarks.search.problems.network import SCHEDULE_EPOCHS
from benchmarks.search.problems.training import TrainingObjective
from blindtune.schema.errors import InputError
from blindtune.simulation.objectives import Objective, estimate_best_score, load_objective

_LCBENCH_TASKS = {
    "tuning": ("3945", "7593", "126025", "146212"),
    "held-out": ("167152", "167184", "168330", "168908"),
}
FAMILIES: dict[str, Mapping[str, Sequence[str]]] = {
    "network": {
        "tuning": ("digits", "spirals", "clusters", "signals"),
        "held-out": ("shifted-digits", "teacher", "shells", "friedman"),
    },
    "lcbench": _LCBENCH_TASKS,
    "interior": _LCBENCH_TASKS,
    "synthetic": {
        "tuning": ("SmoothBowl", "RidgeAndCliff", "FourBasins", "ConditionalOptimizers"),
        "held-out": ("FastSiteBias", "RuggedFunnel"),
    },
    "slow": {
        "tuning": ("SlowStepBowl", "SlowCliffBowl", "SlowRegionBowl", "OutlierBowl"),
        "held-out": ("SlowStepFunnel", "SlowCliffRidge", "SlowRegionFunnel", "OutlierBasins"),
    },
}
LCBENCH_FAMILIES = ("lcbench", "interior")
# Tuning uses lower seeds. A seed draws the objective, the delays, the noise and the proposals.
FIRST_HELD_OUT_SEED = 100


def get_family(problem: str) -> str:
    return problem.partition("-")[0]


def select_problems(selectors: Sequence[str]) -> list[str]:
    """Expand selectors such as `tuning`, `held-out:network` and `network-digits`."""
    problems = []
    for selector in selectors:
        matches = [
            f"{family}-{task}"
            for family, splits in FAMILIES.items()
            for split, tasks in splits.items()
            for task in tasks
            if selector in (split, f"{split}:{family}", f"{family}-{task}")
        ]
        if not matches:
            raise InputError(
                f"problem {selector!r} must be SPLIT, SPLIT:FAMILY or FAMILY-TASK of {FAMILIES}"
            )
        problems += matches
    return problems


def load_problem(
    problem: str, site_count: int, seed: int, lcbench_directory: Path | None
) -> Objective:
    """Return the objective of a problem that `select_problems` returned."""
    family, _, task = problem.partition("-")
    if family == "network":
        return TrainingObjective(task, site_count, seed)
    if family not in LCBENCH_FAMILIES:
        return load_objective(f"blindtune.simulation.objectives:{task}", None, site_count, seed)
    if lcbench_directory is None:
        raise InputError(f"problem {problem!r} needs --lcbench-directory")
    # onnxruntime is an optional dependency.
    from benchmarks.search.problems.lcbench import InteriorLcbenchObjective, LcbenchObjective

    objective_class = InteriorLcbenchObjective if family == "interior" else LcbenchObjective
    return objective_class(lcbench_directory, task, site_count, seed)


def get_best_score(
    objective: Objective, site_count: int, known_params: Sequence[Mapping[str, Any]] = ()
) -> float:
    """Return the reference for regret: stored for real training, and otherwise searched for."""
    if isinstance(objective, TrainingObjective):
        return objective.best_score
    return estimate_best_score(objective, site_count, SCHEDULE_EPOCHS, known_params, 24, 70)
