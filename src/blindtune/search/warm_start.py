"""Turns earlier studies into predictors over the search space of a new study.

A prediction is only one more feature of the new study's surrogate, which fits its relevance and
sign, so the study's own releases overrule a misleading source.
"""

import hashlib
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from blindtune.schema.arrays import FloatArray
from blindtune.schema.errors import InputError
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import StudySpec
from blindtune.search.history import History
from blindtune.search.model.features import FeatureEncoder, Predictor
from blindtune.search.model.surrogate import Surrogate
from blindtune.search.mutation import SAMPLE_SIZE
from blindtune.search.results import StudyResults

Source = tuple[StudySpec, StudyResults]
# A study can recommend only its own releases, so this many of a source's best may run again.
REPEATABLE_COUNT = 3


def derive_search_seed(spec: StudySpec) -> int:
    """Return the seed of the proposals, which differs from each source's at the same `seed`.

    With a source's seed, a study would pay again for that source's first configurations.
    """
    if not spec.warm_start_names:
        return spec.seed
    return spec.seed ^ int.from_bytes(hashlib.sha256(repr(spec.warm_start_names).encode()).digest())


def translate_sources(
    sources: Sequence[Source], space: SearchSpace
) -> list[tuple[StudySpec, History]]:
    """Return the sources that have a release within `space`, with its codes."""
    histories = [(spec, History(spec, _translate_results(spec, r, space))) for spec, r in sources]
    return [(spec, history) for spec, history in histories if history.release_counts.any()]


def list_inferior_keys(histories: Sequence[History]) -> set[bytes]:
    """Return the bytes of the released codes that are among no source's best."""
    keys, best_keys = set[bytes](), set[bytes]()
    for history in histories:
        trials, rungs = np.nonzero(~np.isnan(history.all_scores))
        trials = trials[np.lexsort([-history.all_scores[trials, rungs], -rungs])]
        ranked_keys = list(dict.fromkeys(row.tobytes() for row in history.codes[trials]))
        keys.update(ranked_keys)
        best_keys.update(ranked_keys[:REPEATABLE_COUNT])
    return keys - best_keys


def fit_predictor(spec: StudySpec, history: History, space: SearchSpace) -> Predictor:
    surrogate = Surrogate(FeatureEncoder(space), spec.rung_epochs)
    surrogate.update_model(history)

    def predict_values(codes: FloatArray) -> FloatArray:
        return surrogate.predict_values(codes)

    reference = predict_values(space.sample_codes(np.random.default_rng(0), SAMPLE_SIZE))
    center, scale = reference.mean(), reference.std() + 1e-9
    return lambda codes: np.asarray((predict_values(codes) - center) / scale)


def _translate_results(spec: StudySpec, results: StudyResults, space: SearchSpace) -> StudyResults:
    """Return the `results` of the study `spec` with codes of `space`, matched by setting name.

    A trial loses its releases if one of its values is invalid in `space`. Settings that it lacks
    get random values, so the earlier study expresses no preference about them.
    """
    is_valid = np.ones(len(results.codes), dtype=np.bool_)
    known_codes = np.full((len(is_valid), len(space.names)), np.nan)
    for row, params in enumerate(SearchSpace(spec.search_space).decode_params(results.codes)):
        try:
            known_codes[row] = [
                setting.encode_value(params[setting.name]) if setting.name in params else np.nan
                for setting in space.settings
            ]
        except InputError:
            is_valid[row] = False
    is_known = ~np.isnan(known_codes)
    is_valid &= is_known.any(axis=1)
    points = np.random.default_rng([spec.seed, 1]).random(known_codes.shape)
    points[is_known] = space.convert_to_unit(known_codes)[is_known]
    return replace(
        results,
        codes=space.convert_from_unit(points),
        means=np.where(is_valid[:, None], results.means, np.nan),
        outcomes=np.zeros_like(results.outcomes),
        has_failed=results.has_failed & is_valid[:, None],
    )
