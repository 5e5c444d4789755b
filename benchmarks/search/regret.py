"""Regret over many runs: the mean over seeds, and then the geometric mean over problems."""

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Sequence
from typing import Literal, NamedTuple, TypeVar

import numpy as np

from benchmarks.search.results import RunResult
from blindtune.schema.arrays import FloatArray

Key = TypeVar("Key", bound=Hashable)
Axis = Literal["seconds", "epochs"]


def group_results(
    results: Iterable[RunResult], get_key: Callable[[RunResult], Key]
) -> dict[Key, list[RunResult]]:
    groups = defaultdict(list)
    for result in results:
        groups[get_key(result)].append(result)
    return dict(sorted(groups.items()))


class MethodRuns(NamedTuple):
    """One method's runs under one condition, judged by one of its recommendation rules."""

    results: Sequence[RunResult]
    rule: str

    def compute_final_regret(self) -> float:
        return float(self._compute_mean_regrets("epochs", np.array([np.inf]))[0])

    def compute_relative_error(self) -> float:
        """Return the standard error of the logarithm of `compute_final_regret`."""
        problems = self._list_regrets("epochs", np.array([np.inf]))
        variances = [seeds.var() / max(len(seeds) - 1, 1) / seeds.mean() ** 2 for seeds in problems]
        return float(np.sqrt(sum(variances)) / len(problems))

    def compute_time_to_target(self, axis: Axis, target_regret: float) -> float:
        """Return the time from which the regret stays at most `target_regret`, or infinity."""
        changes = [getattr(result.curves[self.rule], axis) for result in self.results]
        times = np.unique(np.concatenate([[-1.0], *changes]))
        last_miss = np.flatnonzero(self._compute_mean_regrets(axis, times) > target_regret)[-1]
        return float(np.append(times, np.inf)[last_miss + 1])

    def _compute_mean_regrets(self, axis: Axis, times: FloatArray) -> FloatArray:
        means = [seeds.mean(axis=0) for seeds in self._list_regrets(axis, times)]
        return np.exp(np.log(means).mean(axis=0))

    def _list_regrets(self, axis: Axis, times: FloatArray) -> list[FloatArray]:
        """Return shape (seeds, times) per problem. The regret is 1 before any recommendation."""

        def compute_regrets(result: RunResult) -> FloatArray:
            curve = result.curves[self.rule]
            regrets = np.append(1.0, np.abs(np.subtract(curve.scores, result.best_score)))
            return regrets[np.searchsorted(getattr(curve, axis), times, side="right")]

        problems = group_results(self.results, lambda result: result.settings.problem)
        return [np.array(list(map(compute_regrets, runs))) for runs in problems.values()]


def select_best_rules(results: Iterable[RunResult]) -> dict[str, MethodRuns]:
    """Return each method's runs under the rule that gives it the lowest final regret.

    Runs without any recommendation are left out. The `usage` table counts them.
    """
    results = [result for result in results if result.curves]
    return {
        method: min(
            (MethodRuns(runs, rule) for rule in runs[0].curves), key=MethodRuns.compute_final_regret
        )
        for method, runs in group_results(results, lambda result: result.settings.method).items()
    }
