"""A joint study starts with the best settings of a per-site study, and the reverse.

Such a source has another objective, so its scores only order its own settings.
"""

import contextlib
import itertools
from collections.abc import Iterator

import numpy as np

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.schema.arrays import FloatArray
from blindtune.schema.errors import InputError
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import StudySpec

MAX_CONFIGURATION_COUNT = 8
# The best settings of the two objectives can differ much, so the search keeps most trials.
MAX_TRIAL_FRACTION = 0.25
_MAX_CANDIDATE_COUNT = 100


def select_warm_start_codes(state: CampaignState, spec: StudySpec) -> FloatArray:
    """Return `StudyCreated.warm_start_codes`. Several sources take turns."""
    sources = [state.studies_by_name[name] for name in spec.warm_start_names]
    sources = [source for source in sources if not spec.has_same_objective(source.spec)]
    if not sources or spec.sampler == "external":
        return np.zeros(0)
    space = SearchSpace(spec.search_space)
    count = min(max(int(MAX_TRIAL_FRACTION * spec.trial_count), 1), MAX_CONFIGURATION_COUNT)
    count = min(count, spec.trial_count - len(spec.enqueued))
    enqueued = {code.tobytes() for code in space.complete_params(spec.enqueued, spec.seed)}
    turns = itertools.zip_longest(*(_iterate_best_codes(item, spec, space) for item in sources))
    codes = dict.fromkeys(code for code in itertools.chain(*turns) if code and code not in enqueued)
    return np.frombuffer(b"".join(list(codes)[:count]))


def _iterate_best_codes(source: Study, spec: StudySpec, space: SearchSpace) -> Iterator[bytes]:
    """Yield the recommendation, and then the others by their highest rung and its score."""
    trials = source.trials
    rows = np.flatnonzero(~np.isnan(trials.means[:, 0]) & ~trials.has_failed.any(axis=1))
    rungs = np.count_nonzero(~np.isnan(trials.means[rows]), axis=1) - 1
    losses = trials.means[rows, rungs] * (-1 if source.spec.direction == "maximize" else 1)
    rows = rows[np.lexsort((losses, -rungs))][:_MAX_CANDIDATE_COUNT]
    if source.recommendation:
        rows = np.append(source.recommendation.trial, rows)
    for params in source.space.decode_params(trials.codes[rows]):
        if known := {name: value for name, value in params.items() if name in space.names}:
            with contextlib.suppress(InputError):
                yield space.complete_params([known], spec.seed).tobytes()
