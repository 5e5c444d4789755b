"""Folds the records of studies with shared models."""

import numpy as np

from blindtune.coordinator.state.jobs import RESULT_RETENTION_SECONDS, StoredJob
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.state.tables import EvaluationTable
from blindtune.protocol import records
from blindtune.protocol.model_keys import encode_model_key, list_model_keys
from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.life_cycle import Trigger
from blindtune.schema.study import Outcome, Recommendation

# Half of a slow site's link. A deadline has time for all of a study's open models at this rate.
_DOWNLOAD_BYTES_PER_SECOND = 125_000


def apply_job_event(
    study: Study,
    event: records.StepsQueued
    | records.JobLeased
    | records.ModelAttached
    | records.JobFailed
    | records.ModelsLost,
    number_offset: int,
) -> None:
    table = study.jobs
    if isinstance(event, records.ModelAttached):
        table.jobs[event.job_index].model = event.model
    elif isinstance(event, records.JobLeased):
        table.jobs[event.job_index].lease_seconds = event.lease_seconds
    elif isinstance(event, records.JobFailed):
        table.jobs[event.job_index].failure = event.message
    elif isinstance(event, records.ModelsLost):
        table.discard_keys(set(event.keys))
    else:
        table.index_offset = number_offset
        table.queue_steps(event.steps)
        is_live = np.isin(study.trials.outcomes, (Outcome.OPEN, Outcome.WAITING))
        keys = [
            encode_model_key(study.trials.codes[row], rung) for row, rung in np.argwhere(is_live)
        ]
        # The search may confirm any configuration of the last rung.
        keys += [key for key in table.active_indices if key[0] == len(study.spec.rung_epochs) - 1]
        table.retain_keys([*keys, *(step.key for step in event.steps)])


def bind_models(study: Study, evaluations: EvaluationTable, rows: IntArray) -> None:
    """Give the study's evaluations in `rows`, which have just opened, the models of their jobs."""
    keys = list_model_keys(evaluations, rows, len(study.space.names))
    for row, key in zip(rows.tolist(), keys, strict=True):
        number, is_confirmation = evaluations.trial_number[row], evaluations.is_confirmation[row]
        if model := study.jobs.open_step(key, bool(is_confirmation), int(number)):
            evaluations.models[int(evaluations.evaluation_ids[row])] = model


def compute_download_seconds(study: Study, numbers: IntArray, rungs: IntArray) -> FloatArray:
    """Return what the models add to the deadlines of these trials' rungs."""
    if not study.spec.shared_models:
        return np.zeros(len(numbers))
    jobs = map(study.jobs.get_opened_job, numbers.tolist(), rungs.tolist())
    sizes = np.array([job.model.size if job and job.model else 0 for job in jobs])
    return np.asarray(
        sizes * study.spec.concurrent_trials // _DOWNLOAD_BYTES_PER_SECOND, np.float64
    )


def prepare_trigger(study: Study, trigger: Trigger, time: float) -> None:
    """Like the driver's queue, the steps do not outlast a command that changes the limits."""
    if trigger in (Trigger.EXTEND, Trigger.ENQUEUE, Trigger.CONFIRM, Trigger.CANCEL, Trigger.END):
        study.jobs.steps = []
    if study.spec.shared_models and study.progress.is_final:
        study.jobs.retain_keys(list_result_keys(study, time))


def has_expired_files(study: Study, time: float) -> bool:
    ended_time = study.progress.ended_time or time
    return bool(study.spec.shared_models) and time > ended_time + RESULT_RETENTION_SECONDS


def find_result_rung(study: Study, result: Recommendation) -> int:
    """Return the rung of the recommended trial's last release."""
    if result.confirmation_count:  # An archived study then need not be read.
        return len(study.spec.rung_epochs) - 1
    return int(np.flatnonzero(~np.isnan(study.trials.means[result.trial])).max(initial=0))


def find_result_job(study: Study) -> StoredJob | None:
    """Return the job of that release, whose model the views name."""
    if (result := study.recommendation) is None or not study.spec.shared_models:
        return None
    return study.jobs.get_opened_job(result.trial, find_result_rung(study, result))


def list_result_keys(study: Study, time: float) -> list[bytes]:
    """The result rule pools a configuration's confirmations, so later ones need the same file.

    These keys decide which later steps get a new job, so every release must replay them alike.
    """
    if has_expired_files(study, time) or study.spec.compared_models:
        return []
    job = study.recommendation and study.jobs.find_last_job(study.recommendation.trial)
    return [*study.jobs.confirmed_keys, *([job.key] if job else [])]
