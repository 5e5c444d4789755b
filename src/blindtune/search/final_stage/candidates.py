"""Builds the candidate table from a study's results and the search's forecasts."""

from dataclasses import replace

import numpy as np
from scipy.spatial.distance import cdist

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.space import SearchSpace
from blindtune.schema.study import Outcome, StudySpec
from blindtune.search.advice import SearchLimits
from blindtune.search.codes import encode_baseline, match_codes
from blindtune.search.final_stage.coverage import (
    MIN_MEASURED_WEIGHT,
    Cohorts,
    SiteDifferences,
    measure_cohorts,
    measure_search_coverage,
    select_counted_confirmations,
)
from blindtune.search.final_stage.preferences import tabulate_preferences
from blindtune.search.final_stage.table import (
    CandidateTable,
    SiteStatus,
    Trainings,
)
from blindtune.search.history import MAX_REGRESSION_COUNT, History
from blindtune.search.model.extrapolation import Extrapolation
from blindtune.search.model.features import UNIFORM_SD, FeatureEncoder
from blindtune.search.model.forecast import TrialModel
from blindtune.search.ranking import LOWER_BOUND_SDS, Ranking, select_failed
from blindtune.search.results import StudyResults, select_attempts

# Of a Gaussian kernel, relative to the mean distance between uniformly random configurations.
LENGTH_SCALES = (0.5, 1.0)
# No forecast is less certain than this, and no group differs by more.
MAX_SD = 0.3
# A forecast is uncertain by at least this fraction of the loss that it expects.
LOSS_SD_FACTOR = 0.8
# The sites that a release of the search lacks are often the slow ones, which can differ together by
# this much. The search's model corrects for that, and a single release does not.
MISSING_SITES_SD = 0.15
# A group's offset is known once this many first rungs have the group, and as many lack it.
MIN_OFFSET_RELEASE_COUNT = 2
# The least `search_coverage` of a group that the search has measured.
MIN_COVERAGE = 0.01
# The last rung is expected to add this fraction of the previous rung's gain. The limit is below
# `MIN_COLLAPSE`, so a flat learning curve is no collapse. See journal/decisions/last-rung-gain.md.
LAST_GAIN_FRACTION, MAX_LAST_GAIN = 0.6, 0.05
# `_select_bin_leaders` divides each feature's range into this many bins, and returns at most that
# many trials.
BIN_COUNT, MAX_BIN_LEADER_COUNT = 4, 64


def build_table(
    spec: StudySpec,
    history: History,
    model: TrialModel,
    ranking: Ranking,
    limits: SearchLimits,
    leader_count: int,
    has_bin_leaders: bool,
) -> CandidateTable:
    """Tabulate the `leader_count` best trials, about as many others, and all confirmed settings.

    `has_bin_leaders` adds the best trial in each part of each setting's range.
    """
    results, encoder = history.results, FeatureEncoder(SearchSpace(spec.search_space))
    # The last rung's releases enter the posterior directly, so this model must not have them.
    is_lower = np.arange(history.rung_count) < max(history.rung_count - 1, 1)
    lower_history = History(spec, replace(results, means=np.where(is_lower, results.means, np.nan)))
    lower_model = Extrapolation(encoder, model)
    lower_model.update_model(lower_history)
    baseline = encode_baseline(spec)
    required_codes = np.vstack([history.codes[results.is_confirmation], baseline])
    if has_bin_leaders:
        bin_leaders = _select_bin_leaders(history, model, encoder)
        required_codes = np.vstack([required_codes, history.codes[bin_leaders]])
    trials = _select_trials(history, ranking, required_codes, leader_count)
    unit, rungs = history.score_unit, lower_history.release_counts[trials] - 1
    forecast_model = lower_model if spec.sampler == "random" else model
    means, sds, risks = _forecast_trials(lower_history, forecast_model, lower_model, trials, unit)
    means += _bound_last_rung_leads(spec, history, trials, means, unit)
    last_gain = np.clip(LAST_GAIN_FRACTION * lower_model.last_gain, 0, MAX_LAST_GAIN * unit)
    means = (means + last_gain).clip(0, 1)
    codes = history.codes[trials]
    codes = np.vstack([codes, baseline[~match_codes(baseline, codes)]])

    def append_baseline(values: np.ndarray, value: float) -> np.ndarray:
        shape = len(codes) - len(trials), *values.shape[1:]
        return np.concatenate([values, np.full(shape, value, values.dtype)])

    first_scores = np.where(history.is_precise[trials, 0], history.scores[trials, 0], means)
    first_scores = append_baseline(first_scores, np.median(first_scores))
    cohorts, population = results.unpack_cohorts(trials, rungs), results.population
    periods = _label_periods(history)[trials, rungs]
    is_awaited = results.is_complete[trials, rungs] & (periods == 0)
    trainings = _tabulate_trainings(spec, history, codes, limits, lower_model.period_shifts, unit)
    # The surrogate's forecast pools many releases, and the random sampler's has one.
    own_shares = history.compute_cohort_shares(trials, rungs) if spec.sampler == "random" else None
    is_offline = (trainings.site_statuses[trainings.is_confirmed] == SiteStatus.OFFLINE).any(axis=0)
    preferences = tabulate_preferences(
        model.preferences, history, encoder, codes, own_shares, is_offline
    )
    coverage = measure_search_coverage(results, trials, rungs)
    drops = np.zeros(len(trials))
    if preferences is not None and own_shares is None:
        drops = _measure_rare_drops(history, trials, preferences.is_rare)
        # The surrogate has seen the rare groups, even if no candidate's own release has them.
        coverage = coverage.clip(MIN_COVERAGE * preferences.is_rare[population.extended_groups])
    return CandidateTable(
        codes=codes,
        trials=append_baseline(trials, -1),
        is_baseline=match_codes(codes, baseline),
        correlations=_compute_correlations(encoder.encode_codes(codes), first_scores, spec),
        forecasts=append_baseline(means, np.median(means)) / unit,
        forecast_sds=append_baseline(sds, 0) / unit,
        own_sds=append_baseline(drops, 0) / unit,
        forecast_risks=append_baseline(np.fmax(risks, select_failed(history)[trials]), 0),
        early_rungs=append_baseline(rungs, -1),
        early_periods=append_baseline(periods, 0),
        early_finishes=append_baseline(cohorts, False),
        early_absences=append_baseline(~cohorts & is_awaited[:, None], False),
        early_failures=append_baseline(results.unpack_failures(trials), False),
        trainings=trainings,
        population=population,
        differences=SiteDifferences(
            model.group_offsets / unit,
            (model.group_sds / unit).clip(max=MAX_SD),
            coverage,
        ),
        has_offset=np.minimum(*_count_first_rungs(history)) >= MIN_OFFSET_RELEASE_COUNT,
        preferences=preferences,
        max_score=1 / unit,
        seed_count=1 if spec.common_seed else population.effective_count,
    )


def _measure_rare_drops(history: History, trials: IntArray, is_rare: BoolArray) -> FloatArray:
    """Return how far each last rung with the rare groups is below the previous rung, or 0.

    The surrogate takes such a drop for the trial's own, and would hide it from the posterior.
    """
    population, scores = history.results.population, history.scores[trials, -2:]
    cohorts = history.results.unpack_cohorts(trials, -1)
    has_rare_sites = cohorts @ is_rare[population.extended_groups]
    return np.asarray(has_rare_sites * np.fmax(scores[:, 0] - scores[:, -1], 0))


def _forecast_trials(
    history: History, model: TrialModel, lower_model: TrialModel, trials: IntArray, unit: float
) -> tuple[FloatArray, FloatArray, FloatArray]:
    """Return the means, deviations and risks of `model`, at the level of `lower_model`."""
    forecast, own_means = model.forecast_trials(trials), lower_model.forecast_trials(trials).means
    lows, means, highs = model.convert_to_scores(
        forecast.means + np.outer([-1, 0, 1], forecast.sds)
    )
    means, sds = means + np.median(own_means - means), ((highs - lows) / 2).clip(max=MAX_SD * unit)
    noise_sds = np.fmin.reduce(
        np.where(history.is_pure_noise, np.inf, history.noise_sds)[trials], 1
    )
    # A smooth model can mistake a narrow optimum for noise. A higher rung is better evidence of it.
    rungs = history.release_counts[trials] - 1
    cohort_sds = unit * compute_cohort_sds(history, trials, rungs)
    excesses = (own_means - 2 * np.hypot(noise_sds, cohort_sds) - means).clip(0)
    means += excesses * rungs / max(history.rung_count - 1, 1)
    # The random sampler's forecasts are single releases, so they shrink by their noise.
    variance = (MAX_SD * unit) ** 2
    if model is lower_model:
        first_scores = history.scores[history.is_precise[:, 0], 0]
        noise_variance = np.nanmin(history.noise_sds[:, 0]) ** 2
        variance = max(first_scores.var() - noise_variance, noise_variance / 4, 1e-30)
    precisions = variance / (variance + noise_sds**2)
    center = np.average(
        np.r_[means, means.min().clip(0, 1) - MAX_SD * unit], weights=np.r_[precisions, 1e-9]
    )
    means = center + precisions * (means - center)
    # A forecast of a loss may rest on a few dissimilar trials that peaked early.
    lower_bounds = history.scores[trials, rungs] - 2 * history.noise_sds[trials, rungs]
    losses = lower_bounds - 2 * cohort_sds - means
    means -= LOWER_BOUND_SDS * (sds - sds.min())
    sds = np.hypot(np.maximum(sds, LOSS_SD_FACTOR * losses), excesses)
    return means.clip(0, 1), sds.clip(max=MAX_SD * unit), forecast.risks


def _bound_last_rung_leads(
    spec: StudySpec, history: History, trials: IntArray, means: FloatArray, unit: float
) -> FloatArray:
    """A Gaussian posterior would take one trial's lead for noise if many others agree."""
    residuals = np.where(history.is_precise[trials, -1], history.scores[trials, -1], np.nan) - means
    if history.rung_count == 1 or np.isnan(residuals).all():
        return np.zeros(len(trials))
    sds = np.hypot(
        history.noise_sds[trials, -1], unit * _compute_last_cohort_sds(spec, history, trials)
    )
    return np.asarray(np.fmax(residuals - np.nanmedian(residuals) - 3 * sds, 0))


def _compute_last_cohort_sds(spec: StudySpec, history: History, trials: IntArray) -> FloatArray:
    """The random sampler's forecasts lack the last rung, whose releases then need more weight."""
    return compute_cohort_sds(history, trials, -1) / (4 if spec.sampler == "random" else 1)


def compute_cohort_sds(history: History, trials: IntArray, rungs: IntArray | int) -> FloatArray:
    coverage = measure_cohorts(history.results, trials, rungs).coverage
    missing_shares = (1 - coverage) @ history.results.population.shares
    return np.asarray(MISSING_SITES_SD * missing_shares)


def _count_first_rungs(history: History) -> tuple[IntArray, IntArray]:
    """Return, by group, how many of the earliest first rungs have it, and how many lack it."""
    trials = np.flatnonzero(history.is_precise[:, 0])[:MAX_REGRESSION_COUNT]
    shares = history.compute_cohort_shares(trials, np.zeros_like(trials))
    counts = (shares > MIN_MEASURED_WEIGHT * history.population_shares).sum(axis=0)
    return counts, len(trials) - counts


def _label_periods(history: History) -> IntArray:
    periods = history.release_periods
    return np.asarray((periods + 1) * (periods != history.results.population.log_index))


def _select_trials(
    history: History, ranking: Ranking, required_codes: FloatArray, count: int
) -> IntArray:
    """Return one released trial per candidate. The gaps between the others' ranks grow."""
    released = np.flatnonzero(history.release_counts > 0)
    released = released[np.argsort(-ranking.scores[released], kind="stable")]
    has_diverged = history.has_diverged[released]
    order = released[~has_diverged.any(axis=1)]
    ranks = np.geomspace(count + 1, max(len(order), 2 * count), count).round().astype(int) - 1
    ranks = np.r_[:count, ranks, count : 2 * count * (len(order) <= 2 * count)]
    hashes, required_hashes = (
        codes.view(np.uint64).sum(axis=1) for codes in (history.codes[released], required_codes)
    )
    required = released[np.isin(hashes, required_hashes)]
    parts = [
        order[ranks[ranks < len(order)]],
        released[has_diverged[:, -1]][: count // 2],
        required[match_codes(history.codes[required], required_codes)],
        released[:1],
    ]
    trials = np.concatenate(parts)
    first_trials = {history.codes[trial].tobytes(): trial for trial in trials[::-1].tolist()}
    return np.array(sorted(first_trials.values()))


def _select_bin_leaders(history: History, model: TrialModel, encoder: FeatureEncoder) -> IntArray:
    """Return the best trial in each bin of each feature. Most of `Ranking.scores` are outdated."""
    trials = np.flatnonzero((history.release_counts > 0) & ~select_failed(history))
    if not len(trials):
        return trials
    trials = trials[np.argsort(-model.forecast_trials(trials).compute_values(), kind="stable")]
    bins = BIN_COUNT * (encoder.encode_codes(history.codes[trials]) + 0.5)
    bins = bins.astype(np.int64).clip(0, BIN_COUNT - 1)
    ranks = np.unique((bins[..., None] == np.arange(BIN_COUNT)).argmax(axis=0))
    return np.asarray(trials[ranks[:MAX_BIN_LEADER_COUNT]])


def _compute_correlations(
    features: FloatArray, first_scores: FloatArray, spec: StudySpec
) -> FloatArray:
    """Most settings may be irrelevant, so the first rung's score is a third of the distance."""
    scores = (first_scores - first_scores.mean()) / max(first_scores.std(), 1e-15)
    points = features / (UNIFORM_SD * np.sqrt(len(spec.search_space)))
    points = np.column_stack([points, scores / np.sqrt(2)])
    distances = cdist(points, points, "sqeuclidean") / 3
    return np.asarray(np.mean([np.exp(-distances / (2 * size**2)) for size in LENGTH_SCALES], 0))


def _tabulate_trainings(
    spec: StudySpec,
    history: History,
    codes: FloatArray,
    limits: SearchLimits,
    period_shifts: FloatArray,
    unit: float,
) -> Trainings:
    results = history.results
    is_trained = ~np.isnan(results.means[:, -1]) & (history.rung_count > 1)
    trials = np.flatnonzero(results.is_confirmation | is_trained)
    trials = trials[match_codes(history.codes[trials], codes)]
    indices = {row.tobytes(): index for index, row in enumerate(codes)}
    is_confirmation = results.is_confirmation[trials]
    scores = np.where(history.is_pure_noise[trials, -1], np.nan, history.all_scores[trials, -1])
    next_trials = trials if results.next_trials is None else results.next_trials[trials]
    is_released = ~np.isnan(scores)
    is_attempt = select_attempts(results.outcomes[trials]) & (trials >= limits.first_attempt_trial)
    is_attempt &= results.is_complete[trials, -1] | ~is_released
    shares, coverage = np.multiply(measure_cohorts(results, trials), is_released[:, None])
    statuses = _tabulate_statuses(results, trials)
    failed, late, offline, skipped = (
        (statuses == status) @ results.population.weights for status in list(SiteStatus)[1:]
    )
    has_failed = (results.outcomes[trials, -1] == Outcome.ABANDONED) & (
        failed + late > offline + skipped
    )
    # If as many finished sites have sufficed for another confirmation, dropouts were the cause.
    finished_counts = (statuses == SiteStatus.FINISHED).sum(axis=1)
    is_sufficient = is_confirmation & is_released
    has_failed &= finished_counts < finished_counts[is_sufficient].min(initial=statuses.shape[1])
    return Trainings(
        candidates=np.array([indices[row.tobytes()] for row in history.codes[trials]], np.int64),
        trials=trials,
        next_trials=np.maximum(next_trials, trials + 1),
        is_confirmation=is_confirmation,
        is_pending=results.outcomes[trials, -1] == Outcome.OPEN,
        is_partial=~results.is_complete[trials, -1],
        is_attempt=is_confirmation & is_attempt,
        is_counted=select_counted_confirmations(spec, results)[trials],
        has_failed=results.has_failed[trials, -1] | has_failed,
        scores=scores / unit,
        noise_sds=history.noise_sds[trials, -1] / unit + 0 * scores,
        cohort_sds=~is_confirmation * _compute_last_cohort_sds(spec, history, trials),
        periods=_label_periods(history)[trials, -1],
        period_shifts=period_shifts[trials, -1] / unit,
        cohorts=Cohorts(shares, coverage),
        site_statuses=statuses,
    )


def _tabulate_statuses(results: StudyResults, trials: IntArray) -> np.ndarray:
    """Formats 1 to 3 lack the reports, so any site outside a confirmation may have been late."""
    is_reported = np.isin(trials, list(results.unfinished_sites))[:, None]
    is_current = ~np.isin(trials, list(results.outdated_trials))[:, None]
    is_finished = is_reported & is_current & ~results.mark_sites(results.unfinished_sites, trials)
    is_late = ~is_reported & is_current & results.is_confirmation[trials, None]
    conditions = {
        SiteStatus.FINISHED: is_finished | results.unpack_cohorts(trials, -1),
        SiteStatus.FAILED: results.mark_sites(results.failed_sites, trials),
        SiteStatus.LATE: is_late | results.mark_sites(results.late_sites, trials),
        SiteStatus.SKIPPED: results.mark_sites(results.busy_sites, trials),
    }
    is_known = is_reported | ~np.isnan(results.means[trials, -1:])
    masks = [mask & is_known for mask in conditions.values()]
    return np.select(masks, list(conditions), SiteStatus.OFFLINE).astype(np.uint8)
