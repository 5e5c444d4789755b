"""Drives studies with shared models: a queued step opens only once the log has its job's result.

The queue is logged, so a new leader resumes it and no trained model is lost.
"""

import math

import numpy as np

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.model_retention import (
    find_surplus_keys,
    list_superseded_trials,
)
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.decisions import Pruner
from blindtune.coordinator.studies.enqueued import find_missing_indices, find_pending_indices
from blindtune.coordinator.studies.external_driver import ExternalDriver
from blindtune.coordinator.studies.requested import RequestTable
from blindtune.coordinator.studies.study_driver import StudyDriver
from blindtune.coordinator.studies.study_end import Ending, find_short_deadline
from blindtune.protocol import records
from blindtune.protocol.model_keys import decode_model_key, encode_model_key
from blindtune.protocol.rho_accounts import RELATIVE_TOLERANCE
from blindtune.schema.arrays import AnyArray, BoolArray, IntArray
from blindtune.schema.study import EndReason, Outcome, StudyState
from blindtune.search.advice import NEW_TRIAL, Steps
from blindtune.search.results import OUTAGE_NOISE_RATIO

# A replica that restarts, or an operator who copies files back, has this long.
LOST_FILE_SECONDS = 120.0
# A quarter of a replica's store. The running studies share it for files that no step awaits.
MAX_IDLE_BYTES = 2 * 2**30


class ModelDriver(StudyDriver):
    def __init__(self, state: CampaignState, study: Study, outbox: Outbox, pruner: Pruner) -> None:
        super().__init__(state, study, outbox, pruner)
        self._lost_time = math.inf
        self._retention_version: tuple[int, ...] = ()
        self._inherited_release_count = None  # Its queue is in the log, and workers train it.
        if steps := study.jobs.steps:
            codes, rungs = zip(*(decode_model_key(step.key) for step in steps), strict=True)
            self._queue = Steps(
                np.array([step.trial for step in steps]),
                np.array(rungs),
                np.array(codes),
                np.array([step.is_complete for step in steps]),
                np.array([step.is_confirmation for step in steps]),
            )
            self._enqueued_indices = np.array([step.enqueued_index for step in steps])
            is_waiting = self.get_waiting_rows(self._queue) >= 0
            self._keep_steps(is_waiting | (self._queue.trials == NEW_TRIAL))

    def _list_keys(self) -> list[bytes]:
        return list(map(encode_model_key, self._queue.codes, self._queue.rungs.tolist()))

    def _select_trained(self) -> BoolArray:
        """A step whose file no replica has waits for an upload, or for `_replace_lost_models`."""
        jobs, lost = map(self.study.jobs.get_active_job, self._list_keys()), self.study.lost_digests
        return np.array(
            [
                job and job.has_result and not (job.model and job.model.digest in lost)
                for job in jobs
            ],
            np.bool_,
        )

    def _select_ready(self) -> BoolArray:
        """A proposal starts after the enqueued configurations, even if its job finishes first."""
        is_trained, is_enqueued = self._select_trained(), self._enqueued_indices >= 0
        is_proposal = (
            (self._queue.trials == NEW_TRIAL) & ~self._queue.is_confirmation & ~is_enqueued
        )
        return np.asarray(is_trained & ~(is_proposal & (is_enqueued & ~is_trained).any()))

    def apply_result(self, now: float) -> None:
        """Also log the queue, if it has changed. Its new steps become jobs."""
        super().apply_result(now)
        if self.study.progress.state.is_terminal:
            return
        self._discard_outdated_steps()
        queue = self._queue
        columns = queue.trials, queue.is_complete, queue.is_confirmation, self._enqueued_indices
        steps = list(map(records.QueuedStep, self._list_keys(), *(c.tolist() for c in columns)))
        if sorted(steps) != sorted(self.study.jobs.steps):
            self._outbox.log_event(records.StepsQueued(self.study.index, steps), now)
        self._discard_surplus_models(now)

    def _discard_surplus_models(self, now: float) -> None:
        """A later step of such a configuration costs another training, and a full store all."""
        study, others = self.study, self._state.running_studies.values()
        progress, study_count = (
            study.progress,
            sum(bool(item.spec.shared_models) for item in others),
        )
        if (version := (progress.release_count, len(study.trials), study_count)) != (
            self._retention_version
        ):
            self._retention_version = version
            if keys := find_surplus_keys(study, MAX_IDLE_BYTES // max(study_count, 1)):
                self._outbox.log_event(records.ModelsLost(study.index, keys), now)

    def _copy_changed_rows(self) -> tuple[IntArray, dict[str, AnyArray]]:
        """The result is for one file, so the release of a replaced one counts as pure noise."""
        numbers, rows = super()._copy_changed_rows()
        if superseded := list_superseded_trials(self.study):
            numbers = np.union1d(numbers, superseded)
            rows = {
                name: column[numbers] for name, column in self.study.trials.get_columns().items()
            }
            low, high = self.study.spec.score_range
            positions = np.searchsorted(numbers, superseded)
            factor = 2 * max(
                OUTAGE_NOISE_RATIO, (high - low) / rows["noise_sds"][positions, -1].min()
            )
            for name in ("noise_sds", "tracked_noise_sds"):
                rows[name][positions, -1] *= factor
        return numbers, rows

    def count_demand(self, planned_count: int = 0) -> int:
        """A study that waits for its workers takes no share of the steps from the other studies."""
        return min(super().count_demand(planned_count), int(self._select_ready().sum()))

    def get_steps(self, now: float) -> Steps:
        order = np.argsort(~self._select_ready(), kind="stable")
        self._queue, self._enqueued_indices = self._queue[order], self._enqueued_indices[order]
        return super().get_steps(now)

    def advance_study(self, demand: int, site_shortage: Ending | None, now: float) -> None:
        """Workers train the jobs, so the sites' slots do not limit their number."""
        self._close_failed_evaluations(now)
        ending = self._replace_lost_models(now)
        super().advance_study(super().count_demand(), site_shortage or ending, now)

    def _find_lost_models(self) -> tuple[dict[bytes, str], list[bytes]]:
        """Return the digests of the lost models by key, and the keys that no job can replace."""
        jobs = self.study.jobs
        return jobs.map_lost_keys(self.study.lost_digests), jobs.confirmed_keys

    def _replace_lost_models(self, now: float) -> Ending | None:
        """Train them again. But the result rule would pool a confirmed one with its successor."""
        study, evaluations = self.study, self._state.evaluations
        lost, final_keys = self._find_lost_models() if study.lost_digests else ({}, [])
        self._lost_time = min(self._lost_time, now) if lost else math.inf
        if now < self._lost_time + LOST_FILE_SECONDS:
            return None
        own_ids = evaluations.evaluation_ids[evaluations.study_indices == study.index]
        models = evaluations.select_models(own_ids).items()
        if len(ids := np.array([key for key, item in models if item.digest in study.lost_digests])):
            if evaluations.round_id[evaluations.find_rows(ids)].any():
                return None  # The sites had the file, and are releasing its score.
            self._outbox.log_event(records.EvaluationsClosed(ids, Outcome.CANCELLED), now)
        if keys := [key for key in lost if key not in final_keys]:
            self._outbox.log_event(records.ModelsLost(study.index, keys), now)
        if digests := {lost[key] for key in final_keys if key in lost}:
            kind = "" if study.spec.compared_models else "confirmed "
            detail = f"no replica has its {kind}models {', '.join(sorted(digests))}"
            return Ending(EndReason.MODELS_LOST, detail)
        return None

    def _close_failed_evaluations(self, now: float) -> None:
        """A failed job's step opens without a model, which the sites are told first."""
        evaluations = self._state.evaluations
        is_due = (evaluations.study_indices == self.study.index) & (evaluations.opened_time < now)
        ids = np.setdiff1d(evaluations.evaluation_ids[is_due], list(evaluations.models))
        if len(ids):
            self._outbox.log_event(records.EvaluationsClosed(ids, Outcome.ABANDONED, True), now)


class ExternalModelDriver(ModelDriver, ExternalDriver):
    """An external sampler requests the steps, and workers train them."""

    def _queue_requests(self, table: RequestTable, now: float) -> None:
        """Only `concurrent_trials` are open or have a job, and no request displaces a job."""
        super()._queue_requests(table, now)
        study, keys = self.study, {step.key for step in self.study.jobs.steps}
        if not self._end_reason:
            order = np.argsort([key not in keys for key in self._list_keys()], kind="stable")
            count = max(study.spec.concurrent_trials - study.progress.open_count, 0)
            self._keep_steps(np.sort(order[:count]))


class ComparisonDriver(ModelDriver):
    """Releases each of `compared_models` once, as a confirmation, which awaits every site."""

    def apply_result(self, now: float) -> None:
        study = self.study
        remaining = self._compute_remaining_precision(now)
        remaining += RELATIVE_TOLERANCE * (remaining + study.spent_precision)
        indices = find_pending_indices(study)
        indices = indices[(1 + np.arange(len(indices))) * study.rung_precisions[0] <= remaining]
        ones = np.ones(len(indices), np.int64)
        codes, self._enqueued_indices = study.enqueued_codes[indices], indices
        self._queue = Steps(NEW_TRIAL * ones, 0 * ones, codes, ones > 0, ones > 0)
        super().apply_result(now)

    def _discard_surplus_models(self, now: float) -> None:
        """No job trains a compared model."""

    def _find_lost_models(self) -> tuple[dict[bytes, str], list[bytes]]:
        """No job trains a compared model, and a released one needs no file."""
        study, (lost, _) = self.study, super()._find_lost_models()
        is_released = ~np.isnan(study.trials.means[:, 0])
        released_keys = {encode_model_key(codes, 0) for codes in study.trials.codes[is_released]}
        lost = {key: digest for key, digest in lost.items() if key not in released_keys}
        return lost, list(lost)

    def advance_study(self, demand: int, site_shortage: Ending | None, now: float) -> None:
        study, progress = self.study, self.study.progress
        ending = self._replace_lost_models(now)
        self._blocking_ending = site_shortage or ending or find_short_deadline(study)
        if progress.open_count:
            return
        if progress.is_result_pending:
            self._outbox.log_event(records.ResultUpdated(study.index), now)
        elif progress.state == StudyState.RUNNING and (ending := self._find_ending(now)):
            reason, detail = ending
            event = records.StudyStateChanged(study.index, reason.state, detail, reason)
            self._outbox.log_event(event, now)

    def _find_ending(self, now: float) -> Ending | None:
        study = self.study
        if not len(find_missing_indices(study)):
            return Ending(EndReason.TRIAL_COUNT)
        if self._blocking_ending or len(self._queue):
            return self._blocking_ending
        if study.trials.has_failed.any():
            detail = "too many sites could not score a model; see `blindtune study failures`"
            return Ending(EndReason.TRAINER_FAILURES, detail)
        if len(find_pending_indices(study)):
            if study.spec.total_noise:
                return self._describe_spent_share()
            return Ending(EndReason.STUDY_BUDGET, "an abandoned round has used a model's budget")
        return Ending(
            EndReason.DEADLINE_TOO_SHORT, "a model has missed its deadline in each attempt"
        )


def choose_driver_type(study: Study) -> type[StudyDriver]:
    is_external = study.spec.sampler == "external"
    if study.spec.compared_models:
        return ComparisonDriver
    if study.spec.shared_models:
        return ExternalModelDriver if is_external else ModelDriver
    return ExternalDriver if is_external else StudyDriver
