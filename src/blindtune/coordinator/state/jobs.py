"""The jobs that train a study's shared models, and the steps that wait for them.

A step opens only once its job has a result, so the scheduler never meets an untrained model.
"""

from collections.abc import Container, Iterable

import msgspec

from blindtune.protocol.records import QueuedStep
from blindtune.schema.shared_models import ModelReference
from blindtune.schema.study import MAX_RUNG_COUNT

# An ended study keeps the files of its result and its other confirmations for this long.
RESULT_RETENTION_SECONDS = 30 * 24 * 3600.0


class StoredJob(msgspec.Struct):
    """`previous_index` is the job of the same configuration whose model it resumes from.

    `lease_seconds` is that of its latest lease, or 0 if no worker has had it.
    """

    key: bytes
    previous_index: int | None = None
    model: ModelReference | None = None
    failure: str | None = None
    lease_seconds: float = 0.0

    @property
    def has_result(self) -> bool:
        return self.model is not None or self.failure is not None


class JobTable(msgspec.Struct):
    """One study's jobs.

    Attributes:
        jobs: By index.
        steps: Those of the latest `StepsQueued` that have not opened.
        active_indices: By key, the job that a step uses. The files of the others may be deleted.
        opened_indices: By `trial number * MAX_RUNG_COUNT + rung`, the job of that evaluation.
        confirmed_keys: Those with a confirmation, whatever its outcome.
        index_offset: `CampaignState.number_offset`, so that no index recurs after a log restore.
    """

    jobs: dict[int, StoredJob] = {}
    steps: list[QueuedStep] = []
    active_indices: dict[bytes, int] = {}
    opened_indices: dict[int, int] = {}
    confirmed_keys: list[bytes] = []
    index_offset: int = 0

    def get_active_job(self, key: bytes) -> StoredJob | None:
        return self.jobs.get(self.active_indices.get(key, -1))

    def get_opened_job(self, trial_number: int, rung: int) -> StoredJob | None:
        return self.jobs.get(self.opened_indices.get(trial_number * MAX_RUNG_COUNT + rung, -1))

    def find_last_job(self, trial_number: int) -> StoredJob | None:
        """Return the job of the trial's highest rung that has a model."""
        jobs = (self.get_opened_job(trial_number, rung) for rung in range(MAX_RUNG_COUNT)[::-1])
        return next((job for job in jobs if job and job.model), None)

    def list_pending_indices(self) -> list[int]:
        """Return the jobs that steps wait for, oldest first."""
        indices = {self.active_indices[step.key] for step in self.steps}
        return sorted(index for index in indices if not self.jobs[index].has_result)

    def list_used_models(self) -> list[ModelReference]:
        indices = [self.jobs[index].previous_index for index in self.list_pending_indices()]
        jobs = (
            self.jobs[index]
            for index in (*indices, *self.active_indices.values())
            if index is not None
        )
        return [job.model for job in jobs if job.model]

    def map_lost_keys(self, lost_digests: Container[str]) -> dict[bytes, str]:
        """Return the digests of the active jobs' models that are among `lost_digests`, by key."""
        models = {key: self.jobs[index].model for key, index in self.active_indices.items()}
        return {
            key: item.digest for key, item in models.items() if item and item.digest in lost_digests
        }

    def add_job(self, key: bytes, model: ModelReference | None = None) -> None:
        lower_keys = (bytes([rung]) + key[1:] for rung in range(key[0])[::-1])
        trained = (item for item in lower_keys if (job := self.get_active_job(item)) and job.model)
        index = self.active_indices[key] = self.index_offset + len(self.jobs)
        self.jobs[index] = StoredJob(key, self.active_indices.get(next(trained, b"")), model)

    def retain_keys(self, keys: Iterable[bytes]) -> None:
        """Give up the files of all other keys. A later step of one of those gets a new job."""
        indices = self.active_indices
        self.active_indices = {key: indices[key] for key in keys if key in indices}

    def discard_keys(self, keys: Container[bytes]) -> None:
        """Give up these files. No job resumes from them, and their steps get new jobs."""
        for job in map(self.jobs.__getitem__, self.list_pending_indices()):
            if job.previous_index is not None and self.jobs[job.previous_index].key in keys:
                job.previous_index = None
        self.retain_keys([key for key in self.active_indices if key not in keys])
        self.queue_steps(self.steps)

    def queue_steps(self, steps: list[QueuedStep]) -> None:
        self.steps = steps
        for step in steps:
            if step.key not in self.active_indices:
                self.add_job(step.key)

    def open_step(
        self, key: bytes, is_confirmation: bool, trial_number: int
    ) -> ModelReference | None:
        """Return the evaluation's model. A failure fails only this step, so a retry trains."""
        for position, step in enumerate(self.steps):
            if (step.key, step.is_confirmation) == (key, is_confirmation):
                del self.steps[position]
                break
        if is_confirmation and key not in self.confirmed_keys:
            self.confirmed_keys.append(key)
        index = self.active_indices[key]
        self.opened_indices[trial_number * MAX_RUNG_COUNT + key[0]] = index
        if self.jobs[index].failure is not None:
            del self.active_indices[key]
            self.queue_steps(self.steps)
        return self.jobs[index].model
