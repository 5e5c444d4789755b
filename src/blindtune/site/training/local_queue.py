"""The queue of trainings that a site runs for itself, and only in idle slots."""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from blindtune.site.policy import SitePolicy
from blindtune.site.training.checkpoints import CheckpointStore
from blindtune.site.training.trainer_process import TrainingCancelledError, TrainingError
from blindtune.site.training.training import Scores, Training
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
        self._requests.remove(request)
        self._cancellations.append(cancellation := asyncio.Event())
        try:
            scores = await slot.run_training(request.training, request.directory, cancellation)
            request.result.set_result(scores)
        except TrainingError as error:
            request.result.set_result(error)
        except TrainingCancelledError:
            self._requests.insert(0, request)
            self.on_request()
        finally:
            self._cancellations.remove(cancellation)
        return True

    def preempt_trainings(self, kept_count: int) -> None:
        """Stop all running trainings but the `kept_count` oldest."""
        for cancellation in self._cancellations[max(kept_count, 0) :]:
            cancellation.set()
