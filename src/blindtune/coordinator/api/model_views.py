"""The parts of a study's view that concern shared models."""

import dataclasses
import math
from statistics import NormalDist

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.api.result_summary import describe_weights
from blindtune.coordinator.leader.model_plans import (
    compute_exposure_charge,
    find_model_refusals,
    select_unaffordable_sites,
)
from blindtune.coordinator.leader.study_creation import list_refusals
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.exposure import select_distrusting_sites
from blindtune.coordinator.state.shared_models import find_result_job, find_result_rung
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.holdings import Holdings
from blindtune.deployment.names import join_names
from blindtune.metrics.weights import compute_lowest_weight
from blindtune.privacy.cohort_forecast import forecast_cohorts
from blindtune.privacy.forecast import forecast_tracked_metrics
from blindtune.protocol.roster import Roster
from blindtune.schema import api
from blindtune.schema.comparisons import Comparison, ModelScore, NoiseForecast
from blindtune.schema.study import Estimate
from blindtune.search.final_stage.coverage import (
    MIN_MEASURED_WEIGHT,
    Cohorts,
    compute_dropout_factor,
    measure_cohorts,
)
from blindtune.search.final_stage.means import Releases, estimate_means
from blindtune.search.results import Population

_INTERVAL_FACTOR = NormalDist().inv_cdf(0.95)


def add_model_fields(view: api.Study, study: Study, roster: Roster) -> api.Study:
    if study.spec.compared_models:
        comparison = build_comparison(study, roster)
        summary = " ".join([_describe_comparison(comparison, view), *describe_weights(study)])
        count = sum(model.score is not None for model in comparison.scores)
        return replace(
            view, comparison=comparison, result_summary=summary, finished_trial_count=count
        )
    job = find_result_job(study)
    view = replace(view, pending_job_count=len(study.jobs.list_pending_indices()))
    if not job:
        return view
    summary = f"{view.result_summary} The scores are of model files, which a retraining changes."
    epochs, result = study.spec.rung_epochs, study.recommendation
    if result and (rung := find_result_rung(study, result)) < len(epochs) - 1:
        summary += f" The recommended file has {epochs[rung]} of {epochs[-1]} epochs."
    return replace(view, model=job.model, result_summary=summary)


def build_comparison(study: Study, roster: Roster) -> Comparison:
    results, (low, high) = study.get_reported_results(), study.spec.score_range
    scores = [ModelScore(key, model.digest) for key, model in study.spec.compared_models.items()]
    if not len(trials := np.flatnonzero(~np.isnan(results.means[:, 0]))):
        return Comparison(scores)
    trials = trials[np.argsort(study.trials.enqueued_index[trials])]
    population, cohorts = results.population, measure_cohorts(results, trials)
    # No search has compared the groups and no repeat follows, so a dropout is unmeasured too.
    coverage = measure_cohorts(dataclasses.replace(results, unfinished_sites={}), trials).coverage
    for row, gaps in zip(coverage, cohorts.coverage - coverage, strict=True):
        row += (1 - compute_dropout_factor(population, gaps)) * gaps
    means, noise_sds = results.means[trials, 0], results.noise_sds[trials, 0]

    def estimate_value(
        row: int, value: float, noise_sd: float, value_range: tuple[float, float]
    ) -> Estimate:
        """Include both the error of a random sample, and any value at the unmeasured sites."""
        weights = coverage[[row]] * population.shares
        estimate, bounds = (
            _estimate_mean(population, cohort, value, noise_sd, value_range)
            for cohort in (
                cohorts.select_rows(np.array([row])),
                Cohorts(weights / weights.sum(), coverage[[row]]),
            )
        )
        lower, upper = estimate.lower_bound, estimate.upper_bound
        return Estimate(
            estimate.estimate, min(lower, bounds.lower_bound), max(upper, bounds.upper_bound)
        )

    sizes = np.count_nonzero(cohorts.shares, axis=1).tolist()
    for row, index in enumerate(study.trials.enqueued_index[trials]):
        score = estimate_value(row, means[row], noise_sds[row], (low, high))
        scores[index] = replace(scores[index], score=score, cohort_size=sizes[row])
    is_missing = (coverage <= MIN_MEASURED_WEIGHT).any(axis=0) & (population.weights > 0)
    names = [roster.sites[index].name for index in np.flatnonzero(is_missing)]
    if len(trials) < 2 or not np.array_equal(*cohorts.shares):
        return Comparison(scores, has_equal_cohorts=len(trials) < 2, missing_sites=names)
    release = means[0] - means[1], np.hypot(*noise_sds), (low - high, high - low)
    difference = estimate_value(int((coverage @ population.shares).argmin()), *release)
    measured = None
    if ((1 - coverage) @ population.shares).any():
        measured = _estimate_mean(population, Cohorts.create_complete(population, 1), *release)
    return Comparison(scores, difference, True, names, measured)


def _estimate_mean(
    population: Population,
    cohort: Cohorts,
    value: float,
    noise_sd: float,
    value_range: tuple[float, float],
) -> Estimate:
    rows = np.zeros(1, np.int64)
    releases = Releases(rows, np.array([value]), np.array([noise_sd]), cohort, rows < 0)
    return estimate_means(population, releases, value_range)[0]


def _describe_comparison(comparison: Comparison, view: api.Study) -> str:
    labels, difference = [item.label for item in comparison.scores], comparison.difference
    if missing := " and ".join(item.label for item in comparison.scores if item.score is None):
        return f"No score of {missing}{'' if view.state.is_terminal else ' yet'}."
    sentences = ["The intervals cover the privacy noise, and not the sampling of the records."]
    if comparison.missing_sites:
        names = join_names(comparison.missing_sites)
        sentences.append(f"They allow for any score at {names}, which had little or no weight.")
    elif comparison.measured_difference:
        sentences.append("They allow for any score in one of the groups that had a dropout.")
    if measured := comparison.measured_difference:
        sentences.append(
            f"At the other sites alone, the difference is {measured.estimate:.3g} "
            f"({measured.lower_bound:.3g} to {measured.upper_bound:.3g})."
        )
    if difference and difference.lower_bound <= 0 <= difference.upper_bound:
        sentences.insert(0, "Inconclusive: the interval of the difference includes 0.")
    elif difference:
        is_first_better = (difference.estimate > 0) == (view.spec.direction == "maximize")
        better, worse = labels if is_first_better else labels[::-1]
        sentences.insert(0, f"{better} scores better than {worse}.")
    if not comparison.has_equal_cohorts:
        sentences.insert(0, "Inconclusive: the two scores are of different sites or weights.")
    return " ".join(sentences)


def build_noise_forecast(state: CampaignState, study: Study) -> NoiseForecast:
    spec, dataset, roster = study.spec, study.dataset, state.roster
    is_serving, is_active = dataset.active_mask.copy(), dataset.active_mask
    is_serving[list(list_refusals(state, dataset, spec, study.terms.trainer_version))] = False
    if spec.name not in state.studies_by_name:  # Otherwise the balances reflect the study itself.
        is_serving[list(find_model_refusals(state, dataset, spec))] = False
    is_serving &= ~select_unaffordable_sites(state, study)
    cohorts = forecast_cohorts(
        dataset.group_indices[is_active],
        study.population.weights[is_active],
        is_serving[is_active],
        roster.minimum_cohort_size,
        roster.colluder_count,
    )
    low, high = spec.score_range
    total_noise = study.terms.total_noise[-1] * (high - low)
    noise = total_noise * cohorts.smallest.noise_ratio
    is_paying = is_serving & select_distrusting_sites(spec, dataset.name, state.profiles)
    tracked_noise, constraint_margins = forecast_tracked_metrics(
        spec, study.terms.tracked_noise, cohorts.largest.noise_ratio
    )
    reserved_fraction, free_fraction = 0.0, math.inf
    if spec.name not in state.studies_by_name:
        holdings = Holdings(state, dataset, study)
        reserved_fraction = float(holdings.held_fractions[study.index])
        free_fraction = reserved_fraction + holdings.compute_headroom(study)
    return NoiseForecast(
        name=spec.name,
        site_count=int(is_serving.sum()),
        lowest_mean_noise=total_noise * cohorts.largest.noise_ratio,
        mean_noise=noise,
        difference_margin=_INTERVAL_FACTOR * math.sqrt(2) * noise,
        tolerated_absence_count=cohorts.tolerated_absence_count,
        split_mean_noise=total_noise * cohorts.split.noise_ratio,
        paying_site_count=int(is_paying.sum()),
        exposure_charge=compute_exposure_charge(study) * bool(is_paying.any()),
        tracked_noise=tracked_noise,
        constraint_margins=constraint_margins,
        lowest_weight=compute_lowest_weight(study.population.weights),
        dataset=dataset.name,
        reserved_fraction=reserved_fraction,
        free_fraction=None if math.isinf(free_fraction) else float(free_fraction),
    )
