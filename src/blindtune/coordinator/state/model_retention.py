"""Which model files a study needs, and which it can give up. See journal/decisions/model-space.md.

Replicas copy and keep the *referenced* files. They keep the *spare* ones while they have the space,
because the recommendation can move to any trial.
"""

import itertools
from collections.abc import Iterable

import numpy as np

from blindtune.coordinator.state.jobs import StoredJob
from blindtune.coordinator.state.shared_models import (
    find_result_job,
    has_expired_files,
    list_result_keys,
)
from blindtune.coordinator.state.study import Study
from blindtune.protocol.model_keys import encode_model_key
from blindtune.schema.shared_models import ModelReference
from blindtune.schema.study import Outcome, StudyState


def _list_needed_models(study: Study, time: float) -> list[ModelReference]:
    if study.progress.is_final and has_expired_files(study, time):
        return []
    jobs, models = [find_result_job(study)], []
    if study.progress.is_final:
        jobs += map(study.jobs.get_active_job, list_result_keys(study, time))
    else:
        models = study.jobs.list_used_models()
    return models + [job.model for job in jobs if job and job.model]


def list_referenced_files(studies: Iterable[Study], time: float) -> dict[str, int]:
    """Return, by digest, the sizes of the files that replicas must keep at the log time `time`."""
    shared = (study for study in studies if study.spec.shared_models)
    return {item.digest: item.size for study in shared for item in _list_needed_models(study, time)}


def _rank_released_jobs(study: Study) -> list[StoredJob]:
    """Return the job of each trial's last release: feasible ones first, by rung and by score."""
    spec, trials = study.spec, study.trials
    rows = np.flatnonzero((is_released := ~np.isnan(trials.means)).any(axis=1))
    rungs = is_released.shape[1] - 1 - is_released[rows, ::-1].argmax(axis=1)
    is_violated = np.zeros(len(rows), np.bool_)
    for index, metric in enumerate(spec.tracked_metrics):
        if metric.threshold is not None:
            is_higher = trials.tracked_means[rows, rungs, index] > metric.threshold
            is_violated |= is_higher != metric.maximize
    losses = trials.means[rows, rungs] * (-1 if spec.direction == "maximize" else 1)
    order = np.lexsort([losses, -rungs, is_violated])
    jobs = map(study.jobs.get_opened_job, rows[order].tolist(), rungs[order].tolist())
    return [job for job in jobs if job]


def _list_spare_digests(study: Study) -> list[str]:
    """An ended study's trials may be archived, so its files are ranked only by rung."""
    if study.progress.is_final:
        jobs = [study.jobs.jobs[index] for index in study.jobs.opened_indices.values()]
        jobs.sort(key=lambda job: -job.key[0])
    else:
        jobs = _rank_released_jobs(study)
    return [job.model.digest for job in jobs if job.model]


def list_spare_files(studies: Iterable[Study], time: float) -> list[str]:
    """Return the digests of the files that a study may yet recommend, the likeliest first."""
    running: list[list[str]] = []
    ended: list[list[str]] = []
    for study in studies:
        if study.spec.shared_models and not study.spec.compared_models:
            if not study.progress.is_final:
                running.append(_list_spare_digests(study))
            elif study.progress.state != StudyState.CANCELLED and not has_expired_files(
                study, time
            ):
                ended.insert(0, _list_spare_digests(study))
    return [
        digest for row in (*itertools.zip_longest(*running), *ended) for digest in row if digest
    ]


def find_surplus_keys(study: Study, max_bytes: int) -> list[bytes]:
    """Return the keys of the worst files beyond `max_bytes` that no evaluation or step awaits."""
    table, trials = study.jobs, study.trials
    if sum(model.size for model in table.list_used_models()) <= max_bytes:
        return []
    open_rows = np.argwhere(trials.outcomes == Outcome.OPEN).tolist()
    required_keys = {encode_model_key(trials.codes[row], rung) for row, rung in open_rows}
    required_keys |= {*table.confirmed_keys, *(step.key for step in table.steps)}
    if result_job := find_result_job(study):
        required_keys.add(result_job.key)
    ranked_keys = [job.key for job in _rank_released_jobs(study)]
    surplus_keys = []
    for key in dict.fromkeys([*ranked_keys, *table.active_indices]):
        if key not in required_keys and (job := table.get_active_job(key)) and job.model:
            max_bytes -= job.model.size
            surplus_keys += [key] * (max_bytes < 0)
    return surplus_keys


def list_superseded_trials(study: Study) -> list[int]:
    """Return those whose last rung scored another file than a later release of their settings."""
    rung, digests, superseded = len(study.spec.rung_epochs) - 1, dict[bytes, str](), []
    for row in np.flatnonzero(~np.isnan(study.trials.means[:, rung]))[::-1].tolist():
        if (job := study.jobs.get_opened_job(row, rung)) and job.model:
            superseded += [row] * (
                digests.setdefault(job.key, job.model.digest) != job.model.digest
            )
    return superseded
