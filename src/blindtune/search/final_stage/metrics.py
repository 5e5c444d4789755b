"""The 90% intervals of the reported metrics, which only confirmations release."""

from collections.abc import Mapping, Sequence

import numpy as np

from blindtune.metrics.catalog import parse_metric
from blindtune.schema.study import Estimate, StudySpec
from blindtune.search.final_stage.coverage import measure_cohorts
from blindtune.search.final_stage.means import Releases, estimate_means
from blindtune.search.results import StudyResults

# By deviation of a seed's effect on one site's value, the probability. The unit is the largest
# deviation that the metric's range and mean allow. No search has measured these metrics.
SEED_PRIOR = {0.002: 0.2, 0.03: 0.15, 0.12: 0.2, 0.45: 0.37, 1.0: 0.06, 2.5: 0.02}
# A common seed counts as this many independent ones, which is why deviations above 1 are possible.
MIN_SEED_COUNT = 8


def estimate_metrics(
    spec: StudySpec,
    results: StudyResults,
    reported: Mapping[int, Sequence[tuple[float, float]]],
    has_common_seed: bool,
) -> dict[bytes, dict[str, Estimate]]:
    """Return the metrics by configuration's codes, given each confirmation's means and noise."""
    if not reported:
        return {}
    trials, rows_by_code = np.array(list(reported)), dict[bytes, int]()
    codes = [code.tobytes() for code in results.codes[trials]]
    rows = np.array([rows_by_code.setdefault(code, len(rows_by_code)) for code in codes])
    population, cohorts = results.population, measure_cohorts(results, trials)
    seed_count = max(1 if has_common_seed else population.effective_count, MIN_SEED_COUNT)
    # The prior flattens as repeats measure the effect, so the intervals approach Student's.
    power = 1 / (1 + len(rows) - len(rows_by_code))
    estimates: dict[bytes, dict[str, Estimate]] = {code: {} for code in rows_by_code}
    columns = np.array(list(reported.values())).transpose(1, 2, 0)
    for name, (means, noise_sds) in zip(spec.reported_metrics, columns, strict=True):
        low, high = parse_metric(name).score_range
        level = (np.average(means, weights=noise_sds**-2.0) - low) / (high - low)
        # All confirmations of a shared model score one file.
        unit = np.sqrt(max(level * (1 - level), 0) / seed_count) * (spec.shared_models is None)
        seed_prior = [(sd * unit, probability**power) for sd, probability in SEED_PRIOR.items()]
        releases = Releases(rows, means, noise_sds, cohorts, ~results.is_complete[trials, -1])
        values = estimate_means(population, releases, (low, high), seed_prior)
        for metrics, value in zip(estimates.values(), values, strict=True):
            metrics[name] = value
    return estimates
