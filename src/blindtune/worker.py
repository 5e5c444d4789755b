"""Trains the joint models of a study with shared models, and signs them as their supplier."""

import asyncio
import json
import logging
import tempfile
import uuid
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
from msgspec import Meta
from safetensors import safe_open
from safetensors.numpy import load_file, save_file

from blindtune.client import AsyncClient
from blindtune.concurrency import run_until_first_exit
from blindtune.crypto.model_signatures import (
    get_supplier_key,
    is_from_source,
    load_signing_key,
    sign_model,
)
from blindtune.schema.api import NotFoundError, StudyConflictError, UnavailableError
from blindtune.schema.errors import BlindtuneError, InputError
from blindtune.schema.jobs import DEFAULT_LEASE_SECONDS, Job, JobLease
from blindtune.schema.model_files import TensorLayout, read_model_layout
from blindtune.schema.shared_models import ModelReference, ModelSource
from blindtune.site.trainer_policy import TrainerPolicy
from blindtune.site.training.score_file import has_nan_score
from blindtune.site.training.trainer_process import TrainerProcess, TrainingError

logger = logging.getLogger(__name__)

PREVIOUS_FILE_NAME, MODEL_FILE_NAME = "previous.safetensors", "model.safetensors"
_METADATA_KEY = "blindtune"
# Transformers assumes this for a file without metadata, and refuses any other without `format`.
_DEFAULT_METADATA = {"format": "pt"}
POLL_SECONDS = 0.5
UPLOAD_RETRY_SECONDS = 5.0
ATTEMPT_COUNT = 2
# Beyond this, the likely cause is the worker, which must not fail every trial of the study.
MAX_CONSECUTIVE_FAILURES = 3

T = TypeVar("T")


class _UnusableModelError(Exception):
    """The trainer works, but its settings give no model to score. Another attempt would not."""


class WorkerConfig(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A worker's file. Relative paths start at its directory.

    Attributes:
        key: The file of the supplier's private key, from `blindtune model create-key`.
        trainers: By the name of the sites' trainer, what trains its models, and its bounds. The
            worker exits at a job beyond `settings` or `max_epochs`.
        lease_seconds: After a crash, another worker gets the job this much later.
    """

    key: str
    trainers: dict[str, TrainerPolicy]
    lease_seconds: Annotated[float, Meta(ge=1, le=3600)] = DEFAULT_LEASE_SECONDS

    def __post_init__(self) -> None:
        for name, trainer in self.trainers.items():
            if trainer.shared_models:
                raise InputError(f"trainer {name!r}: shared_models belongs in a site's policy")


class Worker:
    """Runs one job at a time. It trusts nothing that the coordinator sends, since it signs."""

    def __init__(
        self, client: AsyncClient, study_name: str, config: WorkerConfig, working_directory: Path
    ) -> None:
        self._client = client
        self._study_name = study_name
        self._config = config
        self._working_directory = working_directory.absolute()
        self._key = load_signing_key(working_directory / config.key)
        self._worker_id = uuid.uuid4().hex
        self._failed_settings: set[str] = set()  # Since the trainer last ran to its end.

    async def serve_jobs(self) -> None:
        """Return once the study has ended. Raises InputError for a job beyond the bounds."""
        await self._check_supplier()
        while not (lease := await self._lease_job(None)).is_study_ended:
            if job := lease.job:
                await run_until_first_exit(self._run_job(job), self._renew_lease(job))
            else:
                await asyncio.sleep(POLL_SECONDS)
        logger.info("study %r has ended", self._study_name)

    async def _check_supplier(self) -> None:
        source = (await _repeat_call(self._client.get_study, self._study_name)).spec.shared_models
        key = get_supplier_key(self._key)
        if source and (source.suppliers or source.digests) and key not in source.suppliers:
            raise InputError(
                f"the public key of {self._config.key} is {key}, which is not in "
                f"shared_models.suppliers of study {self._study_name!r}"
            )

    async def _lease_job(self, job_index: int | None) -> JobLease:
        arguments = self._study_name, self._worker_id, job_index
        return await _repeat_call(
            lambda: self._client.lease_job(*arguments, lease_seconds=self._config.lease_seconds)
        )

    async def _renew_lease(self, job: Job) -> None:
        """Return once the study no longer needs `job` from this worker."""
        while True:
            await asyncio.sleep(self._config.lease_seconds / 3)
            if (await self._lease_job(job.index)).job is None:
                logger.info("job %d is no longer needed", job.index)
                return

    def _get_trainer(self, job: Job) -> TrainerPolicy:
        if (trainer := self._config.trainers.get(job.trainer)) is None:
            raise InputError(f"the worker's file lacks the study's trainer {job.trainer!r}")
        if violation := trainer.find_violation(job.params, job.epochs):
            raise InputError(f"job {job.index} exceeds the worker's bounds: {violation}")
        if not 0 <= job.previous_epochs < job.epochs:
            raise InputError(f"job {job.index} has previous_epochs = {job.previous_epochs}")
        return trainer

    async def _run_job(self, job: Job) -> None:
        trainer = self._get_trainer(job)
        logger.info("job %d: training %s up to %d epochs", job.index, job.params, job.epochs)
        for _ in range(ATTEMPT_COUNT):
            try:
                await self._attempt_job(job, trainer)
            except TrainingError as error:
                logger.warning("job %d: %s", job.index, cause := str(error))
                continue
            except _UnusableModelError as error:
                logger.warning("job %d: %s", job.index, error)
                await _repeat_call(self._client.fail_job, self._study_name, job.index, str(error))
            self._failed_settings.clear()
            return
        # A study retries its baseline, whose failures are no further evidence against the worker.
        self._failed_settings.add(_describe_training(job, 0))
        if (count := len(self._failed_settings)) > MAX_CONSECUTIVE_FAILURES:
            raise BlindtuneError(f"{count} jobs in a row failed; the last: {cause}")
        await _repeat_call(self._client.fail_job, self._study_name, job.index, cause)

    async def _attempt_job(self, job: Job, trainer: TrainerPolicy) -> None:
        with tempfile.TemporaryDirectory(prefix="blindtune-job-") as directory:
            path, layout = await self._train_model(job, trainer, Path(directory))
            try:
                model, is_used = await self._submit_model(job, path)
            except InputError as error:
                # The coordinator knows only digests of layouts, so it cannot name a tensor.
                tensors = (f"{name}: {item}" for name, item in layout.items())
                logger.warning("job %d: the model's tensors are %s", job.index, ", ".join(tensors))
                raise _UnusableModelError(f"the model is refused: {error}") from error
        if is_used:
            logger.info("job %d: attached model %s", job.index, model.digest)
        else:
            logger.info("job %d is no longer needed", job.index)

    async def _submit_model(self, job: Job, path: Path) -> tuple[ModelReference, bool]:
        """Return the signed model, and whether it is used. It outlasts a full or a lost store."""
        while True:
            try:
                model = await _repeat_call(self._client.upload_model, path)
                model = sign_model(model, job.trainer, self._key)
                arguments = self._study_name, job.index, model
                return model, await _repeat_call(self._client.attach_model, *arguments)
            except (StudyConflictError, NotFoundError) as error:
                logger.warning("job %d: %s; retrying", job.index, error)
                await asyncio.sleep(UPLOAD_RETRY_SECONDS)

    async def _download_previous_model(self, job: Job, directory: Path) -> int:
        """Return its epochs. A signature of the result must not cover the coordinator's weights."""
        if (model := job.previous_model) is None:
            return 0
        path = directory / PREVIOUS_FILE_NAME
        try:
            if not is_from_source(model, job.trainer, ModelSource((get_supplier_key(self._key),))):
                raise InputError("it has no signature by this worker's key")
            await self._client.download_model(model, path)
            with safe_open(path, "numpy") as file:
                description = (file.metadata() or {}).get(_METADATA_KEY)
                if description != _describe_training(job, job.previous_epochs):
                    raise InputError("it has other settings, epochs or another seed")
        except BlindtuneError as error:
            path.unlink(missing_ok=True)
            logger.warning("job %d: training without model %s: %s", job.index, model.digest, error)
            return 0
        return job.previous_epochs

    async def _train_model(
        self, job: Job, trainer: TrainerPolicy, directory: Path
    ) -> tuple[Path, dict[str, TensorLayout]]:
        """Every site can read the text of its errors, so they quote no output."""
        signed_path = directory / MODEL_FILE_NAME
        (checkpoint_directory := directory / "checkpoint").mkdir()
        request = {
            "params": trainer.convert_params(job.params),
            "epochs": job.epochs,
            "completed_epochs": await self._download_previous_model(job, checkpoint_directory),
            "study_name": self._study_name,
            "seed": job.seed,
            "checkpoint_directory": checkpoint_directory,
            "lock_file": directory,
            "params_file": directory / "params.json",
            "output_file": (output_path := directory / "output"),
            "divergence_file": (divergence_path := directory / "diverged"),
            "module_list_file": directory / "modules",
        }
        score_path = directory / "score"
        if trainer.command:  # A function may return anything, which the runner could not write.
            request["score_file"] = score_path
        process = TrainerProcess(trainer, self._working_directory, 0, self._worker_id)
        try:
            await process.run_request(request, asyncio.Event(), lambda: True)
            # Any model file is then of an earlier epoch.
            if divergence_path.exists() or has_nan_score(score_path):
                raise _UnusableModelError("the training diverged")
            if not (path := checkpoint_directory / MODEL_FILE_NAME).is_file():
                raise TrainingError(f"the trainer wrote no {MODEL_FILE_NAME}")
            layout = read_model_layout(path)
        except InputError as error:
            raise _UnusableModelError(str(error)) from error
        except TrainingError:
            logger.warning("the trainer's output:\n%s", output_path.read_text(errors="replace"))
            raise
        finally:
            await process.stop_runner()
        await asyncio.to_thread(
            _label_model, path, signed_path, _describe_training(job, job.epochs)
        )
        return signed_path, layout


def _describe_training(job: Job, epochs: int) -> str:
    """Return a file's label. With it, jobs cannot chain trainings beyond the worker's bounds."""
    return json.dumps([job.params, job.seed, epochs], sort_keys=True)


def _label_model(source: Path, target: Path, description: str) -> None:
    with safe_open(source, "numpy") as file:
        metadata = file.metadata() or _DEFAULT_METADATA
    save_file(load_file(source), target, metadata | {_METADATA_KEY: description})


async def _repeat_call(function: Callable[..., Awaitable[T]], *arguments: object) -> T:
    """A trained model must outlast any outage of the coordinator."""
    while True:
        try:
            return await function(*arguments)
        except UnavailableError as error:
            logger.warning("%s; retrying", error)
            await asyncio.sleep(POLL_SECONDS)
