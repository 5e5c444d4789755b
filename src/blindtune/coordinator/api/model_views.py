"""The parts of a study's view that concern shared models."""

import math
from statistics import NormalDist

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.leader.model_plans import find_model_refusals
from blindtune.coordinator.leader.study_creation import list_refusals
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.exposure import select_distrusting_sites
from blindtune.coordinator.state.study import Study
from blindtune.privacy.cohort_forecast import forecast_cohorts
from blindtune.privacy.exposure import UNTRUSTED_MODEL_FACTOR
from blindtune.privacy.forecast import forecast_tracked_metrics
from blindtune.privacy.planner import count_planned_values
from blindtune.schema import api
from blindtune.schema.comparisons import Comparison, ModelScore, NoiseForecast
from blindtune.schema.study import Estimate

_INTERVAL_FACTOR = NormalDist().inv_cdf(0.95)


def add_model_fields(view: api.Study, study: Study) -> api.Study:
    if study.spec.compared_models:
        comparison = _build_comparison(study)
        summary = _describe_comparison(comparison, view)
        return replace(view, comparison=comparison, result_summary=summary)
    job = study.recommendation and study.jobs.find_last_job(study.recommendation.trial)
    view = replace(view, pending_job_count=len(study.jobs.list_pending_indices()))
    if not job:
        return view
    summary = f"{view.result_summary} The scores are of model files, which a retraining changes."
    return replace(view, model=job.model, result_summary=summary)


def _create_estimate(mean: float, noise_sd: float, low: float, high: float) -> Estimate:
    margin = _INTERVAL_FACTOR * noise_sd
    return Estimate(*np.clip([mean, mean - margin, mean + margin], low, high).tolist())


def _build_comparison(study: Study) -> Comparison:
    trials, scores, rows, (low, high) = study.trials, [], [], study.spec.score_range
    means, noise_sds, cohorts = trials.means[:, 0], trials.noise_sds[:, 0], trials.cohorts[:, 0]
    for index, (label, model) in enumerate(study.spec.compared_models.items()):
        scores.append(ModelScore(label, model.digest))
        for row in np.flatnonzero((trials.enqueued_index == index) & ~np.isnan(means)).tolist():
            estimate = _create_estimate(means[row], noise_sds[row], low, high)
            size = int(np.bitwise_count(cohorts[row]).sum())
            scores[-1] = ModelScore(label, model.digest, estimate, size)
            rows.append(row)
    if len(rows) < 2:
        return Comparison(scores)
    first, second = rows
    noise_sd = math.hypot(*noise_sds[rows])
    difference = _create_estimate(means[first] - means[second], noise_sd, low - high, high - low)
    is_equal = np.array_equal(cohorts[first], cohorts[second])
    is_equal &= bool(trials.split_weights[first, 0] == trials.split_weights[second, 0])
    return Comparison(scores, difference if is_equal else None, is_equal)


def _describe_comparison(comparison: Comparison, view: api.Study) -> str:
    labels, difference = [item.label for item in comparison.scores], comparison.difference
    if missing := " and ".join(item.label for item in comparison.scores if item.score is None):
        return f"No score of {missing}{'' if view.state.is_terminal else ' yet'}."
    sentences = ["The intervals cover the privacy noise, and not the sampling of the records."]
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
    precision = float(study.rung_precisions @ count_planned_values(spec))
    tracked_noise, constraint_margins = forecast_tracked_metrics(
        spec, study.terms.tracked_noise, cohorts.largest.noise_ratio
    )
    return NoiseForecast(
        name=spec.name,
        site_count=int(is_serving.sum()),
        lowest_mean_noise=total_noise * cohorts.largest.noise_ratio,
        mean_noise=noise,
        difference_margin=_INTERVAL_FACTOR * math.sqrt(2) * noise,
        tolerated_absence_count=cohorts.tolerated_absence_count,
        split_mean_noise=total_noise * cohorts.split.noise_ratio,
        paying_site_count=int(is_paying.sum()),
        exposure_charge=UNTRUSTED_MODEL_FACTOR * precision * bool(is_paying.any()),
        tracked_noise=tracked_noise,
        constraint_margins=constraint_margins,
    )
