"""Expresses an earlier study's trials in the search space of a new study."""

import numpy as np

from blindtune.schema.errors import InputError
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import StudySpec
from blindtune.search.results import StudyResults


def translate_results(spec: StudySpec, results: StudyResults, space: SearchSpace) -> StudyResults:
    """Return the `results` of the study `spec` with codes of `space`, matched by setting name.

    A trial is left out if one of its values is invalid in `space`. Settings that it lacks get
    random values, so the earlier study expresses no preference about them.
    """
    codes = np.random.default_rng(spec.seed).random((len(results.codes), len(space.names)))
    is_valid = np.ones(len(codes), dtype=np.bool_)
    known_codes = np.full(codes.shape, np.nan)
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
    codes = space.convert_from_unit(np.where(is_known, space.convert_to_unit(known_codes), codes))
    slowness = results.cohort_slowness
    return StudyResults(
        codes[is_valid],
        results.means[is_valid],
        results.noise_sds[is_valid],
        results.outcomes[is_valid],
        cohort_slowness=None if slowness is None else slowness[is_valid],
        offset_sds=results.get_offset_sds()[is_valid],
    )
