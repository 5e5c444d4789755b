"""Workers' leases and results. The log has a lease's length, and only the leader its holder."""

import hashlib
from collections.abc import Iterable
from dataclasses import dataclass

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.crypto.model_signatures import is_from_source
from blindtune.protocol import records
from blindtune.protocol.model_keys import decode_model_key
from blindtune.protocol.roster_datasets import Dataset
from blindtune.schema.api import StudyConflictError
from blindtune.schema.errors import InputError
from blindtune.schema.jobs import Job, JobLease, JobResult, LeaseRequest
from blindtune.schema.shared_models import ModelReference
from blindtune.schema.study import StudySpec, StudyState


@dataclass(frozen=True)
class FinishJob:
    """The first result of a job counts. A majority of the replicas must have its model."""

    name: str
    result: JobResult


def require_jobs(spec: StudySpec) -> None:
    if spec.shared_models is None or spec.compared_models:
        raise StudyConflictError(
            f"study {spec.name!r} has no jobs; only a study file with shared_models creates them"
        )


def require_source(spec: StudySpec, model: ModelReference) -> None:
    """Sites would decline any other model, since they trust or charge the study by its source."""
    source = spec.shared_models
    is_restricted = source and (source.suppliers or source.digests)
    if source and is_restricted and not is_from_source(model, spec.trainer, source):
        raise InputError(
            f"model {model.digest} is not in shared_models.digests, and has no valid signature for "
            f"trainer {spec.trainer!r} by one of shared_models.suppliers = {list(source.suppliers)}"
        )


def find_layout_refusals(
    state: CampaignState, dataset: Dataset, trainer: str, models: Iterable[ModelReference]
) -> dict[int, str]:
    """Return, by site index, the cause for each site whose templates one of `models` cannot fit."""
    layouts, refusals = {model.layout for model in models if model.layout}, {}
    for index, profile in enumerate(state.profiles):
        declared = profile and dataset.active_mask[index] and profile.datasets.get(dataset.name)
        templates = {
            limits.shared_models.layout
            for name, limits in (declared.trainer_limits.items() if declared else ())
            if limits.shared_models and trainer in (name, limits.previous_version_of)
        }
        if templates and None not in templates and layouts - templates:
            refusals[index] = (
                f"have a template of trainer {trainer!r} with other tensor names, shapes or types "
                "than the model"
            )
    return refusals


def finish_job(
    state: CampaignState, study: Study, result: JobResult
) -> records.ModelAttached | records.JobFailed | None:
    """Return the event to log, unless the study no longer waits for the job."""
    require_jobs(study.spec)
    if result.model:
        require_source(study.spec, result.model)
        refusals = find_layout_refusals(state, study.dataset, study.spec.trainer, [result.model])
        if (
            refusals
            and study.dataset.active_mask.sum() - len(refusals) < state.roster.minimum_cohort_size
        ):
            raise InputError(f"{len(refusals)} sites {min(refusals.values())}")
    if (index := result.job_index) not in study.jobs.list_pending_indices():
        return None
    if result.model:
        return records.ModelAttached(study.index, index, study.jobs.jobs[index].key, result.model)
    return records.JobFailed(study.index, index, result.failure)


def reserve_pending_jobs(studies: Iterable[Study], now: float) -> None:
    """A new leader gives the holders of leases the time to renew them."""
    for study in studies:
        if study.spec.shared_models:
            study.job_leases = {
                index: ("", now + study.jobs.jobs[index].lease_seconds)
                for index in study.jobs.list_pending_indices()
            }


def lease_job(study: Study, request: LeaseRequest, now: float) -> JobLease:
    """A repeated request returns the same job. `now` is a monotonic time.

    A paused study grants no lease. A renewal succeeds while the job is pending, even if another
    worker has it too: the earlier one may be hours ahead.
    """
    require_jobs(study.spec)
    study.worker_expiry_time = max(study.worker_expiry_time, now + request.lease_seconds)
    pending = study.jobs.list_pending_indices()
    leases = study.job_leases = {
        index: (worker_id, expiry_time)
        for index, (worker_id, expiry_time) in study.job_leases.items()
        if index in pending and expiry_time > now
    }
    indices = [index for index, lease in leases.items() if lease[0] == request.worker_id]
    if request.job_index is not None:
        indices = [index for index in pending if index == request.job_index]
    elif study.progress.state == StudyState.RUNNING:
        indices += [index for index in pending if index not in leases]
    job = None
    if indices:
        leases[indices[0]] = request.worker_id, now + request.lease_seconds
        job = _describe_job(study, indices[0])
    return JobLease(job, request.lease_seconds, study.progress.state.is_terminal)


def create_lease_event(study: Study, lease: JobLease) -> records.JobLeased | None:
    """Return what the log must have before the worker gets `lease`. A renewal needs nothing."""
    if lease.job and study.jobs.jobs[lease.job.index].lease_seconds != lease.lease_seconds:
        return records.JobLeased(study.index, lease.job.index, lease.lease_seconds)
    return None


def _describe_job(study: Study, index: int) -> Job:
    spec, job = study.spec, study.jobs.jobs[index]
    code, rung = decode_model_key(job.key)
    previous = None if job.previous_index is None else study.jobs.jobs[job.previous_index]
    digest = hashlib.sha256(spec.seed.to_bytes(8) + code.tobytes()).digest()
    return Job(
        index=index,
        trainer=spec.trainer,
        params=study.space.decode_params(code[None])[0],
        epochs=spec.rung_epochs[rung],
        seed=int.from_bytes(digest) % 2**31,
        previous_model=previous.model if previous else None,
        previous_epochs=spec.rung_epochs[previous.key[0]] if previous else 0,
    )
