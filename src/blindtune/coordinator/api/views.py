"""Conversion of a study's state to the API's types.

The `build_` functions take about 1 ms per study, and run while the state is held. For larger
results, a `capture_` function copies what can change, and returns the rest of the work as a
function to run in a thread.
"""

import weakref
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.api.context import ReplicaInterface
from blindtune.coordinator.api.finish_time import estimate_end_time, estimate_progress
from blindtune.coordinator.api.model_views import add_model_fields
from blindtune.coordinator.api.notices import list_notices
from blindtune.coordinator.api.result_summary import describe_result
from blindtune.coordinator.api.results import capture_recommendations
from blindtune.coordinator.api.study_cache import (
    StudyCache,
    compute_estimate_version,
    compute_study_version,
)
from blindtune.coordinator.api.version_views import describe_other_versions
from blindtune.coordinator.api.waiting import Wait, find_wait
from blindtune.coordinator.state.archive import ArchivedStudy
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.shared_models import compute_download_seconds, find_result_rung
from blindtune.coordinator.state.study import Study
from blindtune.protocol.trial_table import get_rungs
from blindtune.schema import api
from blindtune.schema.arrays import AnyArray
from blindtune.schema.evaluations import EvaluationColumns
from blindtune.schema.study import Outcome, StudyState

MAX_ESTIMATE_AGE_SECONDS = 10.0
_COUNT_NAMES = {
    outcome.value: f"{outcome.name.lower()}_count"
    for outcome in Outcome
    if outcome != Outcome.NOT_STARTED
}


class _Estimates(NamedTuple):
    """The costly parts of a view, which a single release hardly changes."""

    recommendation: api.RecommendedTrial | None
    result_summary: str
    end_time: float | None


_estimates = StudyCache[_Estimates](capacity=1024)
_archived_views = weakref.WeakKeyDictionary[ArchivedStudy, api.Study]()
_views = StudyCache[api.Study](capacity=1024)


def build_study(replica: ReplicaInterface, state: CampaignState, study: Study) -> api.Study:
    view = _get_cached_view(replica, state, study)
    if view.model and view.model.digest in study.lost_digests:
        notice = "No reachable replica has the file of the recommended model."
        return replace(view, notice=" ".join(filter(None, [view.notice, notice])))
    return view


def _get_cached_view(replica: ReplicaInterface, state: CampaignState, study: Study) -> api.Study:
    """Return the study's view. An archived study's tables are read only the first time."""
    wait, now = find_wait(replica, state, study), replica.get_time()
    if not study.archived:
        is_running = study.progress.state == StudyState.RUNNING
        version = (
            compute_study_version(state, study),
            wait,
            study.jobs.list_pending_indices(),
            [*state.profiles],
            int(now) * is_running,
        )
        return _views.find_value(study, version) or _views.store_value(
            study, version, _compute_view(state, study, wait, now)
        )
    if study.archived not in _archived_views:
        _archived_views[study.archived] = _compute_view(state, study, wait, now)
    return replace(_archived_views[study.archived], revision=study.progress.revision)


def _get_estimates(state: CampaignState, study: Study, is_waiting: bool, now: float) -> _Estimates:
    """The recommendation is always the latest. The end time is up to 10 seconds old."""
    progress, best, end_time = study.progress, None, None
    # Each study has its own offset, so that one listing does not compute them all.
    period = (now + study.index) // MAX_ESTIMATE_AGE_SECONDS
    latest = progress.recommendations[-1:]
    rung = [find_result_rung(study, result) for _, result in latest if study.spec.shared_models]
    version = compute_estimate_version(state, study), latest, len(progress.reported), rung
    if estimates := _estimates.find_value(study, (version, is_waiting, period)):
        return estimates
    if latest:
        convert_time = state.wall_clock.convert_time
        failures = state.failures.get(study.index)
        (best,) = capture_recommendations(study, state.roster, latest, convert_time, failures)()
    if progress.state == StudyState.RUNNING and progress.release_count and not is_waiting:
        end_time = estimate_end_time(study, state.history, now)
    estimates = _Estimates(best, describe_result(study, best, state.roster), end_time)
    return _estimates.store_value(study, (version, is_waiting, period), estimates)


def _compute_view(state: CampaignState, study: Study, wait: Wait | None, now: float) -> api.Study:
    progress, spec, trials = study.progress, study.spec, study.trials
    rungs = [
        api.RungSummary(epochs=epochs, total_noise=float(noise), **_count_outcomes(outcomes))
        for epochs, noise, outcomes in zip(
            spec.rung_epochs, study.definition.total_noise, trials.outcomes.T, strict=True
        )
    ]
    best, result_summary, end_time = _get_estimates(state, study, wait is not None, now)
    convert_time = state.wall_clock.convert_time
    notices = [
        wait.notice if wait else "",
        describe_other_versions(state, study),
        *list_notices(study, state.failures.get(study.index)),
    ]
    stopped_time = progress.stopped_time
    times = np.array([progress.created_time, stopped_time or now])
    first_offset, last_offset = state.wall_clock.get_offsets(times)
    view = api.Study(
        name=spec.name,
        state=progress.state,
        phase=progress.phase,
        wait_reason=wait.reason if wait else None,
        spec=spec,
        owner=study.definition.owner,
        dataset=study.dataset.name,
        trainer_version=study.terms.trainer_version,
        created_time=convert_time(progress.created_time),
        ended_time=progress.ended_time and convert_time(progress.ended_time),
        stopped_time=stopped_time and convert_time(stopped_time),
        stopped_seconds=progress.stopped_seconds + float(last_offset - first_offset),
        expected_end_time=end_time and convert_time(max(end_time, now)),
        end_reason=progress.end_reason,
        open_trial_count=progress.open_count,
        waiting_trial_count=progress.waiting_count,
        finished_trial_count=progress.finished_count,
        progress=estimate_progress(study, now),
        rungs=rungs,
        recommendation=best,
        result_summary=result_summary,
        notice=" ".join(filter(None, notices)) or None,
        revision=progress.revision,
    )
    return add_model_fields(view, study, state.roster) if spec.shared_models else view


def _count_outcomes(outcomes: AnyArray) -> dict[str, int]:
    counts = np.bincount(outcomes, minlength=len(Outcome)).tolist()
    return {name: counts[value] for value, name in _COUNT_NAMES.items()}


def capture_evaluations(state: CampaignState, study: Study) -> Callable[[], EvaluationColumns]:
    """Return a function that joins the study's closed and open evaluations as they are now."""
    trials, archived, recent_history = study.trials, study.archived, state.history.get_columns()
    codes, is_confirmation = trials.codes, trials.is_confirmation
    public_numbers = study.get_public_numbers(np.arange(len(trials)))
    wall_clock = state.wall_clock.copy()
    outcomes = trials.outcomes.copy()
    means = trials.means.copy()
    noise_sds, tracked_means = trials.noise_sds.copy(), trials.tracked_means.copy()
    open_rows = np.flatnonzero(state.evaluations.study_indices == study.index)
    open_columns = {
        "evaluation_id": state.evaluations.evaluation_ids[open_rows],
        "trial_number": state.evaluations.trial_number[open_rows],
        "opened_time": state.evaluations.opened_time[open_rows],
        "deadline": state.evaluations.deadline_time[open_rows],
        "closed_time": np.full(len(open_rows), np.nan),
        "effective_size": np.full(len(open_rows), np.nan),
        "is_fallback": np.zeros(len(open_rows), np.bool_),
    }

    def join_evaluations() -> EvaluationColumns:
        history = state.read_history(archived).get_columns() if archived else recent_history
        open_columns["cohort"] = np.zeros((len(open_rows), history["cohort"].shape[1]), np.uint8)
        closed_rows = np.flatnonzero(history["study_index"] == study.index)
        columns: dict[str, AnyArray] = {
            name: np.concatenate([history[name][closed_rows], values])
            for name, values in open_columns.items()
        }
        order = np.lexsort((columns["evaluation_id"], columns["trial_number"]))
        evaluation_ids = columns["evaluation_id"][order]
        numbers = columns["trial_number"][order]
        rungs = get_rungs(evaluation_ids)
        opened_times, closed_times = columns["opened_time"][order], columns["closed_time"][order]
        deadline_times = columns["deadline"][order]
        seconds = study.compute_deadline_seconds(
            study.count_epochs(rungs, is_confirmation[numbers])
        )
        seconds += compute_download_seconds(study, numbers, rungs)
        return EvaluationColumns(
            codes=codes,
            trial_numbers=public_numbers,
            evaluation_ids=evaluation_ids,
            trials=numbers,
            rungs=rungs,
            outcomes=outcomes[numbers, rungs],
            means=means[numbers, rungs],
            noise_sds=noise_sds[numbers, rungs],
            tracked_means=tracked_means[numbers, rungs],
            cohorts=columns["cohort"][order],
            effective_cohort_sizes=columns["effective_size"][order],
            is_confirmation=is_confirmation[numbers],
            is_fallback=columns["is_fallback"][order],
            opened_times=opened_times + wall_clock.get_offsets(opened_times),
            deadline_times=deadline_times + wall_clock.get_offsets(deadline_times - seconds),
            closed_times=closed_times + wall_clock.get_offsets(closed_times),
        )

    return join_evaluations
