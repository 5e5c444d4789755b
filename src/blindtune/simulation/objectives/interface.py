"""The interface of objectives, and loading one by reference."""

import importlib
import sys
from pathlib import Path
from typing import Any, Protocol, runtime_checkable

from blindtune.schema.arrays import AnyArray, FloatArray
from blindtune.schema.errors import InputError

Params = dict[str, AnyArray]


class Objective(Protocol):
    """Scores and training costs of configurations at each site.

    The constructor takes `site_count` and `seed`. `params` holds one array per setting.
    """

    search_space: dict[str, dict[str, Any]]
    direction: str

    def compute_scores(self, site_index: int, params: Params, epochs: AnyArray) -> FloatArray:
        """Return scores in [0, 1] after `epochs` epochs, or NaN for a diverged run."""

    def compute_epoch_costs(self, site_index: int, params: Params) -> FloatArray:
        """Return the relative time of one epoch, with a median near 1 over sites and settings."""


@runtime_checkable
class MatrixObjective(Protocol):
    """An optional extension of `Objective` that evaluates all sites in one call."""

    def compute_score_matrix(self, params: Params, epochs: AnyArray) -> FloatArray:
        """Return `compute_scores` of every site, with shape (configurations, sites)."""


@runtime_checkable
class SeparableCostObjective(Protocol):
    """An optional extension of `Objective`: each site's epoch costs are proportional to these."""

    site_costs: FloatArray


def load_objective(
    reference: str, search_directory: Path | None, site_count: int, seed: int
) -> Objective:
    """Construct the objective that `reference` names as `package.module:ClassName`.

    `search_directory` is appended to `sys.path`, so the module can import its siblings.
    """
    module_name, _, class_name = reference.partition(":")
    if not all(part.isidentifier() for part in [*module_name.split("."), class_name]):
        raise InputError(f"objective = {reference!r} must have the form 'package.module:ClassName'")
    if search_directory is not None:
        search_path = str(Path(search_directory).resolve())
        if search_path not in sys.path:
            sys.path.append(search_path)
        importlib.invalidate_caches()
    try:
        objective_class = getattr(importlib.import_module(module_name), class_name)
        objective: Objective = objective_class(site_count, seed)
    except Exception as error:
        raise InputError(
            f"objective = {reference!r} cannot be loaded: {type(error).__name__}: {error}"
        ) from error
    for attribute in ("search_space", "direction", "compute_scores", "compute_epoch_costs"):
        if not hasattr(objective, attribute):
            raise InputError(f"objective = {reference!r} has no attribute {attribute!r}")
    if objective.direction not in ("maximize", "minimize"):
        raise InputError(
            f"objective = {reference!r} has direction = {objective.direction!r}, "
            "which must be 'maximize' or 'minimize'"
        )
    return objective
