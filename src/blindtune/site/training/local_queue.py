"""The queue of trainings that a site runs for itself, as far as possible in idle slots."""

import asyncio
from collections.abc import Callable, Container
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from blindtune.site.policy import SitePolicy
from blindtune.site.training.checkpoints import CheckpointStore
from blindtune.site.training.trainer_process import TrainingCancelledError, TrainingError
from blindtune.site.training.training import Scores, TrainerId, Training
from blindtune.site.training.training_slot import TrainingSlot


class _Request(NamedTuple):
    training: Training
    directory: Path
    result: asyncio.Future[Scores | TrainingError]


@dataclass
class LocalQueue:
    """A preempted training is queued again, so a sequence of trainings keeps its progress."""

    policy: SitePolicy
    checkpoints: CheckpointStore
    on_request: Callable[[], None]
    _requests: list[_Request] = field(default_factory=list)
    _cancellations: list[asyncio.Event] = field(default_factory=list)
    _has_reserved_slot: bool = False

    @property
    def is_running(self) -> bool:
        return bool(self._cancellations)

    async def run_training(self, training: Training, trial_directory: Path) -> Scores:
        """Return once a slot has run `training` to its end. Raises TrainingError."""
        request = _Request(training, trial_directory, asyncio.Future())
        self._requests.append(request)
        self.on_request()
        if isinstance(result := await asyncio.shield(request.result), TrainingError):
            raise result
        return result

    async def serve_request(self, slot: TrainingSlot, *, only_checks: bool) -> bool:
        """Run the next training in `slot`. Return whether there was one."""
        for request in self._requests:
            if not (only_checks and request.training.study_name):
                break
        else:
            return False
        await self._run_request(slot, request, len(self._cancellations))
        return True

    async def serve_awaited_check(
        self, slot: TrainingSlot, trainer_ids: Container[TrainerId]
    ) -> None:
        """Run one training of these trainers' checks. One slot at a time may delay evaluations."""
        for request in self._requests * (not self._has_reserved_slot):
            if not request.training.study_name and request.training.trainer_id in trainer_ids:
                self._has_reserved_slot = True
                try:
                    return await self._run_request(slot, request, 0)
                finally:
                    self._has_reserved_slot = False

    async def _run_request(self, slot: TrainingSlot, request: _Request, rank: int) -> None:
        self._requests.remove(request)
        self._cancellations.insert(rank, cancellation := asyncio.Event())
        try:
            scores = await slot.run_training(request.training, request.directory, cancellation)
            request.result.set_result(scores)
        except TrainingError as error:
            request.result.set_result(error)
        except TrainingCancelledError:
            self._requests.insert(0, request)
            self.on_request()
        except Exception as error:  # Otherwise the check would wait without end.
            request.result.set_result(TrainingError(f"the agent raised {type(error).__name__}"))
            raise
        finally:
            self._cancellations.remove(cancellation)

    def preempt_trainings(self, kept_count: int | None) -> None:
        """Keep the `kept_count` oldest trainings, and an awaited check. None stops them all."""
        count = 0 if kept_count is None else max(kept_count, self._has_reserved_slot)
        for cancellation in self._cancellations[count:]:
            cancellation.set()
