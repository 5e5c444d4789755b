"""Calls a trainer on a shared model's weights."""

import asyncio
import itertools
import json
import logging
import math
import tempfile
import zipfile
from collections.abc import AsyncIterator, Callable, Iterator, Mapping
from contextlib import asynccontextmanager, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import NoReturn

import numpy as np
import safetensors.numpy
from msgspec.structs import replace

from blindtune.backoff import increase_delay
from blindtune.concurrency import run_thread_to_completion
from blindtune.metrics.blocks import BLOCK_METRIC_KINDS, average_blocks, split_records
from blindtune.metrics.catalog import parse_metric
from blindtune.protocol.trainer_limits import TrainerLimits
from blindtune.schema.arrays import AnyArray, IntArray
from blindtune.schema.errors import InputError
from blindtune.schema.files import create_private_directory
from blindtune.schema.model_files import (
    TensorLayout,
    check_model_layout,
    compute_layout_digest,
    read_model_layout,
)
from blindtune.schema.shared_models import ModelReference
from blindtune.site.policy import DeclaredCounts, SitePolicy
from blindtune.site.shared_models.cache import ModelCache
from blindtune.site.trainer_policy import TrainerPolicy
from blindtune.site.training.checkpoints import CheckpointStore
from blindtune.site.training.directories import delete_tree
from blindtune.site.training.failure_output import keep_output
from blindtune.site.training.score_file import read_scores
from blindtune.site.training.trainer_code import TrainerCode
from blindtune.site.training.trainer_process import (
    TrainingCancelledError,
    TrainingDeferredError,
    TrainingError,
)
from blindtune.site.training.training import Scores, TrainerId, Training

logger = logging.getLogger(__name__)

# A model's header can have other metadata and padding than the template's.
MAX_EXTRA_HEADER_BYTES = 2**20
# The rest of `block_seconds` is for ending the call's processes, and computing its metrics.
BLOCK_TIMEOUT_FRACTION = 0.75
MIN_CHECK_INTERVAL_SECONDS, MAX_CHECK_INTERVAL_SECONDS = 5.0, 3600.0


@dataclass(frozen=True)
class ScoringRequest:
    """`may_start` is asked before each call of the trainer (P3)."""

    training: Training
    tensors: Mapping[str, AnyArray]
    slot_index: int
    cancellation: asyncio.Event
    may_start: Callable[[], bool] = lambda: True


class ModelScorer:
    """One trainer with a `shared_models` table. Each call runs in a new interpreter.

    Attributes:
        warning: The last `Scores.problem`, which only the site's administrator may see.
    """

    def __init__(
        self,
        trainer_id: TrainerId,
        policy: SitePolicy,
        working_directory: Path,
        data_directory: Path,
        checkpoints: CheckpointStore,
        code: TrainerCode,
        raise_alarm: Callable[[str], None],
    ) -> None:
        self.warning: str | None = None
        self._returns_logits = False
        self._failure: str | None = None
        self._code_version: str | None = None
        self._checked_version: str | None = None
        self._has_new_code = asyncio.Event()
        self._trainer_id = trainer_id
        self._trainer = policy.get_trainer(*trainer_id)
        assert self._trainer.shared_models is not None
        self._table = self._trainer.shared_models
        self._counts = policy.get_datasets()[trainer_id.dataset].get_record_counts()
        self._working_directory = working_directory.absolute()
        self._data_directory = data_directory
        self._checkpoints = checkpoints
        self._code = code
        self._raise_alarm = raise_alarm
        self._template: dict[str, TensorLayout] = {}
        self._max_bytes = 0
        record_count = self._counts.validation_records
        self._blocks = split_records(record_count) if self._table.accept_untrusted else []
        self._is_suspended = asyncio.Event()
        self._stopping_blocks: set[asyncio.Task[tuple[float, ...] | None]] = set()

    @property
    def needs_code_check(self) -> bool:
        return self._checked_version is None or self._checked_version != self._code_version

    @property
    def has_refused_code(self) -> bool:
        return self.needs_code_check and self._failure is not None

    @property
    def error(self) -> str | None:
        """Why the trainer is suspended, until `check_template` has passed."""
        return self._failure or ("its check has not run yet" if self.needs_code_check else None)

    def set_code_version(self, version: str) -> None:
        if self._code_version not in (None, version):
            self._failure, self.warning, self._returns_logits = None, None, False
            self._is_suspended.set()
            self._has_new_code.set()
        self._code_version = version

    async def check_template(self) -> Scores:
        """Score the template as a trusted model and, if those are accepted, as an untrusted one.

        Raises TrainingError, and suspends the trainer.
        """
        version = (await self._code.refresh_snapshot(self._trainer_id)).version or ""
        self.set_code_version(version)
        scores = await self.score_template(0)
        # Small logits look like probabilities, and a refusal for padding would reveal a class size.
        if scores.problem_if_logits not in (None, scores.padding_problem):
            self._suspend_trainer(scores.problem_if_logits)
        if self._table.accept_untrusted:
            await self.score_template(0, is_block=True)
        self._failure, self._checked_version = None, version
        return scores

    async def score_template(self, slot_index: int, is_block: bool = False) -> Scores:
        """Raises TrainingError, and suspends the trainer. No supplier has chosen these weights."""
        path, metrics = self._working_directory / self._table.template, self._trainer.metrics
        if is_block:
            metrics = tuple(name for name in metrics if name in BLOCK_METRIC_KINDS)
        training = Training(trainer_id=self._trainer_id, params={}, epochs=0, metrics=metrics)
        try:
            self._template = _read_template_layout(path)
            self._max_bytes = path.stat().st_size + MAX_EXTRA_HEADER_BYTES
            tensors = await asyncio.to_thread(safetensors.numpy.load_file, path)
            request = ScoringRequest(training, tensors, slot_index, asyncio.Event())
            with self._open_directory() as directory:
                await run_thread_to_completion(self._write_weights, tensors, directory)
                block = self._blocks[0] if is_block else None
                return await self._call_trainer(request, directory, block)
        except (InputError, OSError, TrainingError) as error:
            self._suspend_trainer(error)

    def _suspend_trainer(self, cause: object) -> NoReturn:
        self._failure = f"cannot score the template {self._table.template}: {cause}"
        self._is_suspended.set()
        raise TrainingError(self._failure)

    async def end_suspensions(
        self, on_change: Callable[[], None], on_offer_change: Callable[[], None] = lambda: None
    ) -> NoReturn:
        """Repeat the check of a suspended trainer until it passes."""
        while True:
            await self._is_suspended.wait()
            seconds = 0.0
            while self.error:
                if self._failure:
                    if not seconds:
                        self._raise_alarm(f"trainer {self._trainer_id} is suspended: {self.error}")
                    seconds = increase_delay(
                        seconds, MIN_CHECK_INTERVAL_SECONDS, MAX_CHECK_INTERVAL_SECONDS
                    )
                    self._has_new_code.clear()
                    with suppress(TimeoutError):
                        async with asyncio.timeout(seconds):
                            await self._has_new_code.wait()
                was_refused = self.has_refused_code
                with suppress(TrainingError):
                    await self.check_template()
                if self.has_refused_code != was_refused:
                    on_offer_change()
            self._is_suspended.clear()
            on_change()

    def add_layout(self, limits: TrainerLimits) -> TrainerLimits:
        """Return the trainer's public `limits` with its template's layout."""
        layout = compute_layout_digest(self._template) if self._template else None
        return replace(limits, shared_models=replace(self._table.get_limits(), layout=layout))

    def is_suspended(self, cache: ModelCache) -> bool:
        """A refused model of another trainer does not count, if this one's are all smaller."""
        return self.error is not None or not cache.can_store_size(self._max_bytes)

    def check_model(self, model: ModelReference, cache: ModelCache) -> bool:
        """Return whether it can be scored now. Raises InputError unless it fits the template."""
        if self.error:
            return False
        if model.size > self._max_bytes:
            raise InputError(
                f"the model has {model.size} bytes, but the template allows {self._max_bytes}"
            )
        if layout := cache.find_layout(model):
            check_model_layout(layout, self._template)
        return layout is not None

    async def score_trusted(self, request: ScoringRequest) -> Scores:
        """Call the trainer once. Raises the errors of `TrainingSlot.run_training`."""
        snapshot = await self._code.require_version(request.training)
        try:
            with self._open_directory() as directory:
                await run_thread_to_completion(self._write_weights, request.tensors, directory)
                scores = await self._call_trainer(request, directory)
        except (TrainingError, OSError) as error:
            await self._code.require_version(request.training)  # Other code's crash is no failure.
            raise TrainingError(str(error)) from error
        await self._code.require_unchanged(request.training, snapshot)
        return scores

    async def score_untrusted(self, request: ScoringRequest) -> tuple[float, ...]:
        """Call the trainer once per block. Neither an error nor the duration depends on a record.

        Each block has `block_seconds`, whatever happens in it. So a block cannot delay another, and
        a cancellation or an expired lease takes effect at a time that no record has moved. A block
        that finds no lease gets the next period, so no record is scored twice.
        """
        snapshot = await self._code.require_version(request.training)
        rows: list[tuple[float, ...]] = []
        with self._open_directory() as directory:
            await run_thread_to_completion(self._write_weights, request.tensors, directory)
            while len(rows) < len(self._blocks):
                indices = self._blocks[len(rows)]
                block = asyncio.create_task(self._score_block(request, directory, indices))
                try:
                    await asyncio.sleep(self._table.block_seconds)
                finally:
                    if block.cancel():
                        self._stopping_blocks.add(block)
                        block.add_done_callback(self._stopping_blocks.discard)
                if request.cancellation.is_set():
                    raise TrainingCancelledError
                if not block.done():
                    self._report_block_failure(request, "it exceeded block_seconds")
                if (row := block.result() if block.done() else ()) is not None:
                    rows.append(row)
        await self._code.require_unchanged(request.training, snapshot)
        return tuple(
            average_blocks(parse_metric(name), [row[index] if row else math.nan for row in rows])
            for index, name in enumerate(request.training.metrics)
        )

    async def _score_block(
        self, request: ScoringRequest, weights_directory: Path, indices: IntArray
    ) -> tuple[float, ...] | None:
        """Return no values after a failure, and None if `may_start` has prevented the call."""
        if not request.may_start():
            return None
        try:
            return (await self._call_trainer(request, weights_directory, indices)).values
        except TrainingDeferredError:
            return None
        except (TrainingError, OSError) as error:
            self._report_block_failure(request, error)
        except TrainingCancelledError:
            pass
        return ()

    def _record_problem(self, scores: Scores) -> None:
        if scores.has_logits and not self._returns_logits:
            self._returns_logits, self.warning = True, None
        problem = scores.problem_if_logits if self._returns_logits else scores.problem
        if problem and problem != self.warning:
            logger.warning("trainer %s: %s", self._trainer_id, problem)
            self.warning = problem

    def report_failure(self, training: Training, cause: object) -> None:
        self._raise_alarm(
            f"trainer {self._trainer_id} failed twice on a model of study "
            f"{training.study_name!r}: {cause}"
        )

    def _report_block_failure(self, request: ScoringRequest, cause: object) -> None:
        self._raise_alarm(
            f"trainer {self._trainer_id} failed on an untrusted model of study "
            f"{request.training.study_name!r}, so a block has the worst score: {cause}. Do not "
            "tell the model's supplier, because the failure can identify a record"
        )

    @contextmanager
    def _open_directory(self) -> Iterator[Path]:
        with self._checkpoints.open_scratch_directory() as directory:
            create_private_directory(directory)
            yield directory

    async def _call_trainer(
        self, request: ScoringRequest, weights_directory: Path, block: IntArray | None = None
    ) -> Scores:
        if block is None:
            return await self._run_process(self._trainer, request, weights_directory, None)
        async with self._open_block_trainer() as trainer:
            return await self._run_process(trainer, request, weights_directory, block)

    @asynccontextmanager
    async def _open_block_trainer(self) -> AsyncIterator[TrainerPolicy]:
        """A block has its own `TMPDIR`: the files of a killed one could fail the later blocks."""
        environment = self._trainer.environment
        parent = self._working_directory / environment.get("TMPDIR", tempfile.gettempdir())
        directory = tempfile.mkdtemp(dir=parent)
        try:
            yield replace(
                self._trainer,
                timeout_seconds=BLOCK_TIMEOUT_FRACTION * self._table.block_seconds,
                stop_grace_seconds=0.0,
                environment={**environment, "TMPDIR": directory},
            )
        finally:
            await run_thread_to_completion(delete_tree, Path(directory))

    async def _run_process(
        self,
        trainer: TrainerPolicy,
        request: ScoringRequest,
        weights_directory: Path,
        block: IntArray | None,
    ) -> Scores:
        training, counts = request.training, self._counts
        if block is not None:
            # Its whole range is charged, so a block's classes need no padding.
            counts = DeclaredCounts(len(block), 1, 1)
            training = replace(training, study_name="")  # Its traceback can then not be shared.
        indices = range(counts.validation_records) if block is None else block.tolist()
        snapshot = await self._code.refresh_snapshot(self._trainer_id)
        process = self._code.create_process(
            trainer, snapshot, request.slot_index, self._checkpoints.directory_id
        )
        with self._checkpoints.open_scratch_directory() as directory:
            files = {
                "weights_file": weights_directory / "weights.npz",
                "indices_file": directory / "indices.json",
                "score_file": directory / "score",
                "output_file": directory / "output",
                "code_log_file": directory / "code-log",
                "lock_file": directory,
            }
            try:
                directory.mkdir(mode=0o700)
                files["indices_file"].write_text(json.dumps(list(indices)))
                await process.run_request(files, request.cancellation, request.may_start)
                await self._code.require_listed_code(training, files["code_log_file"])
                scores = await asyncio.to_thread(
                    read_scores, files["score_file"], training.metrics, counts, trainer.score_range
                )
                self._record_problem(scores)
                return scores
            except (TrainingCancelledError, TrainingDeferredError):
                raise
            except Exception as error:
                # The text of an unexpected error can quote the score file.
                is_expected = isinstance(error, TrainingError | OSError)
                cause = str(error) if is_expected else f"the agent raised {type(error).__name__}"
                path = keep_output(
                    self._data_directory, files["output_file"], training, cause, snapshot.digests
                )
                raise TrainingError(f"{cause}; its output is in {path}") from error
            finally:
                await process.stop_runner()

    def _write_weights(self, tensors: Mapping[str, AnyArray], directory: Path) -> None:
        """Write `tensors` in the template's order, whatever the order of their file or its parser.

        A valid model file can also be a pickle or an archive, so no trainer gets that file. Unlike
        `numpy.savez`, this allows the tensor name `file`.
        """
        indices = {name: index for index, name in enumerate(self._template)}
        with zipfile.ZipFile(directory / "weights.npz", "w") as archive:
            for name in sorted(tensors, key=lambda name: (indices.get(name, -1), name)):
                with archive.open(f"{name}.npy", "w") as file:
                    np.lib.format.write_array(file, tensors[name], allow_pickle=False)


def _read_template_layout(path: Path) -> dict[str, TensorLayout]:
    """Return the tensors in the order of their data. Raises InputError or OSError."""
    layout, names = read_model_layout(path), []
    for name in layout:
        if "\0" in name or f"{name}.npy" in layout:
            raise InputError(
                f"an .npz archive cannot identify tensor {name[:100]!r}: a name must not contain "
                "NUL, or equal another name without its suffix '.npy'"
            )
    # Adjacent empty tensors have one offset, and the parser orders them at random.
    for is_empty, group in itertools.groupby(layout, lambda name: 0 in layout[name].shape):
        names += (sorted if is_empty else list)(group)
    return {name: layout[name] for name in names}
