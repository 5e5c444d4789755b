"""Tells a researcher what a study was asked to do and has not done, and how to get it."""

from collections.abc import Iterator

import msgspec
import numpy as np

from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.enqueued import (
    find_missing_indices,
    find_pending_indices,
    select_proposed_codes,
)
from blindtune.schema.study import MAX_REPEAT_COUNT, MIN_REPEAT_COUNT, EndReason, StudyState
from blindtune.search.absent_sites import select_measured_sites
from blindtune.search.budget import needs_baseline_trial
from blindtune.search.confirmation import (
    encode_baseline,
    list_candidates,
    match_codes,
    select_pure_noise,
)
from blindtune.search.failed_sites import select_failed_sites
from blindtune.search.finalists import count_missing_repeats, find_current_confirmations
from blindtune.search.history import History

_MAX_LISTED_COUNT = 5
_LIMIT_REASONS = (
    EndReason.SITE_BUDGETS,
    EndReason.STUDY_BUDGET,
    EndReason.MAX_EPOCHS,
    EndReason.MAX_SECONDS,
)


def list_omissions(study: Study) -> list[str]:
    """Return the sentences that follow the study's notice."""
    sentences = list(_describe_enqueued(study))
    if study.progress.is_final:
        sentences += [*_describe_repeats(study), *_describe_confirmations(study)]
        sentences += [*_describe_baseline(study), *_describe_unrepeated_result(study)]
        sentences += [*_describe_failed_sites(study), *_describe_later_trials(study)]
        sentences += [*_describe_noisy_trials(study), *_describe_failure_streak(study)]
    return sentences


def _describe_noisy_trials(study: Study) -> Iterator[str]:
    history = History(study.spec, study.get_reported_results())
    is_noisy = history.is_pure_noise.any(axis=1) & np.isnan(history.informative_scores).all(axis=1)
    is_confirmation = history.results.is_confirmation
    for kind, is_counted in (("Trials", ~is_confirmation), ("Confirmations", is_confirmation)):
        if count := np.count_nonzero(is_noisy & is_counted):
            yield f"{kind} whose releases were too noisy to count: {count}."


def _describe_failure_streak(study: Study) -> Iterator[str]:
    if study.progress.end_reason in _LIMIT_REASONS and (count := study.progress.failure_streak):
        yield f"Evaluations at which the sites' trainers failed since the last release: {count}."


def _describe_enqueued(study: Study) -> Iterator[str]:
    state, indices = study.progress.state, find_missing_indices(study)
    if not state.is_terminal:
        indices = np.setdiff1d(indices, find_pending_indices(study))
    if len(indices):  # A proposal that was lost at a later rung has a release.
        indices = indices[~select_proposed_codes(study, study.enqueued_codes[indices], 1)]
    if not len(indices):
        return
    params = study.space.decode_params(study.enqueued_codes[indices[:_MAX_LISTED_COUNT]])
    listed = ", ".join(msgspec.json.encode(item).decode() for item in params)
    if len(indices) > len(params):
        listed += f" and {len(indices) - len(params)} more"
    yield f"Enqueued configurations without a release ({len(indices)}): {listed}."
    if not state.is_terminal:
        yield "Enqueue them again to run them."
    elif study.progress.end_reason in (EndReason.MAX_SECONDS, EndReason.MAX_EPOCHS):
        yield "An extension runs them first."
    elif state != StudyState.CANCELLED:
        count = max(study.progress.started_count + len(indices), study.spec.trial_count) + 1
        yield f"`blindtune study extend NAME --trial-count {count}` runs them."


def _describe_repeats(study: Study) -> Iterator[str]:
    for request in study.progress.repeat_requests:
        _, missing_counts = count_missing_repeats(study.spec, study.get_reported_results(), request)
        if not missing_counts.any():
            continue
        yield f"Confirmations missing from repeats = {request.count}: {missing_counts.sum()}."
        if study.progress.state != StudyState.CANCELLED:
            is_current = request == study.repeat_request
            effect = "runs them" if is_current else "runs them for the current result"
            yield f"`blindtune study confirm NAME --repeats {request.count}` {effect}."


def _describe_baseline(study: Study) -> Iterator[str]:
    spec, progress, results = study.spec, study.progress, study.get_reported_results()
    if spec.baseline is None or study.recommendation is None or study.recommendation.is_baseline:
        return
    is_released = results.is_confirmation & ~np.isnan(results.means[:, -1])
    is_pure_noise = select_pure_noise(results, np.ptp(spec.score_range))[:, -1]
    trials = np.flatnonzero(is_released & ~is_pure_noise)
    if len(trials := trials[match_codes(results.codes[trials], encode_baseline(spec))]):
        is_missing = ~select_measured_sites(results, trials, -1).any(axis=0)
        if not study.recommendation.confirmation_count and is_missing @ results.population.weights:
            yield "The baseline's confirmation lacks sites, and it may be better than the result."
        return
    is_noisy = match_codes(results.codes[is_released], encode_baseline(spec)).any()
    adjective = "usable" if is_noisy else "released"
    yield f"The baseline has no {adjective} confirmation, and may be better than the result."
    if spec.max_epochs and needs_baseline_trial(spec) and progress.state != StudyState.CANCELLED:
        # The extension has two confirmations, which get at most half of `max_epochs`.
        max_epochs = spec.max_epochs + 4 * spec.rung_epochs[-1]
        trial_count = max(progress.started_count, spec.trial_count) + 1
        yield (
            f"max_epochs = {spec.max_epochs} is too low for it. `blindtune study extend NAME "
            f"--trial-count {trial_count} --max-epochs {max_epochs}` trains it."
        )


def _describe_unrepeated_result(study: Study) -> Iterator[str]:
    """An extension replaces the repeat request, so its result can lack the repeats."""
    if study.repeat_request or not study.progress.extension or not (result := study.recommendation):
        return
    count = max(map(len, list_candidates(study.spec, study.get_reported_results())), default=0)
    if result.confirmation_count <= MIN_REPEAT_COUNT < count:
        yield (
            f"Other settings have {count} confirmations and the result has "
            f"{result.confirmation_count}, so its lead can come from its training seed."
        )
        if study.progress.state != StudyState.CANCELLED:
            repeat_count = min(count - 1, MAX_REPEAT_COUNT)
            yield f"`blindtune study confirm NAME --repeats {repeat_count}` repeats the result."


def _describe_later_trials(study: Study) -> Iterator[str]:
    trials, result = study.trials, study.recommendation
    if not study.progress.extension or not result or not result.confirmation_count:
        return
    is_candidate = ~match_codes(trials.codes, encode_baseline(study.spec))
    is_confirmation = trials.is_confirmation[is_candidate & ~np.isnan(trials.means).all(axis=1)]
    if is_confirmation.all():
        return
    if not len(find_current_confirmations(study.spec, is_confirmation, not study.repeat_request)):
        yield "The latest trials have no confirmation, and may be better than the result."


def _describe_failed_sites(study: Study) -> Iterator[str]:
    if not study.progress.failed_sites or not (result := study.recommendation):
        return
    results, other_trials = study.get_reported_results(), []
    for trials in list_candidates(study.spec, results):
        site_count = select_failed_sites(results, trials).sum()
        if site_count and result.trial in trials:
            yield f"Sites whose trainer failed at the recommended settings: {site_count}."
        elif site_count:
            other_trials.append(trials[0])
    if other_trials:
        numbers = ", ".join(map(str, study.get_public_numbers(np.array(other_trials))))
        yield f"Some sites' trainers failed at other confirmed settings (trial {numbers})."


def _describe_confirmations(study: Study) -> Iterator[str]:
    results, result = study.get_reported_results(), study.recommendation
    has_collapsed = History(study.spec, results).has_collapsed
    problem = None
    if result is None and study.progress.release_count:
        problem = "No released trial can be recommended."
    elif result is not None and has_collapsed[result.trial]:
        problem = "The result lost much of its score at the last rung, and may be at chance level."
    if problem:
        yield problem
        if study.progress.state != StudyState.CANCELLED:
            count = study.spec.trial_count + 1
            yield f"`blindtune study extend NAME --trial-count {count}` tries other settings."
    has_diverged = has_collapsed[results.is_confirmation]
    if count := has_diverged.sum():
        yield f"Confirmations that diverged or lost much of their score: {count}."
    lacks_gain = study.spec.baseline is not None and not (result and result.gain)
    is_confirmed = result is not None and result.confirmation_count and not lacks_gain
    if count := results.has_failed[results.is_confirmation, -1].sum():
        yield f"Confirmations at which the sites' trainers failed: {count}."
    elif not is_confirmed and study.progress.state != StudyState.CANCELLED:
        count = np.isnan(results.means[results.is_confirmation, -1]).sum()
        yield f"Confirmations that were abandoned: {count}." if count else ""
