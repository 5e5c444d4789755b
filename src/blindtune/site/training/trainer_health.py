"""Decides what one trainer still serves. See journal/trainer-failures.md.

The coordinator sees whether a training failed, without noise. A trainer whose failure depends on a
setting and a record therefore answers exact queries about that record, so a site blocks the
region of each failure, and a new trainer is probed for failures before it serves any query.
"""

import contextlib
import logging
import math
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
from msgspec.structs import replace

from blindtune.schema.files import write_file_atomically
from blindtune.site.policy import SitePolicy
from blindtune.site.training.checkpoints import compute_path_key
from blindtune.site.training.durations import estimate_training_seconds
from blindtune.site.training.failure_regions import Observation, Params, Region, locate_region
from blindtune.site.training.health_check import (
    check_new_trainer,
    list_probe_values,
    probe_bounds,
    probe_training,
    run_local_training,
)
from blindtune.site.training.trainer_process import TrainingError
from blindtune.site.training.training import TrainerId
from blindtune.site.training.training_slot import TrainingSlot

logger = logging.getLogger(__name__)

HEALTH_DIRECTORY_NAME = "trainer-health"
MAX_REGION_COUNT = 12
KEPT_SUCCESS_COUNT = 256
CHECK_INTERVAL_SECONDS = 24 * 3600.0
MIN_SUSPENSION_SECONDS = 5.0
MAX_SUSPENSION_SECONDS = 3600.0


class HealthRecord(msgspec.Struct):
    """What outlasts a restart.

    Attributes:
        reference: The training that passed the trainer's first check. Later checks repeat it.
        failures: Those that wait for a health check.
        initial_region_count: The regions from the first check. No limit applies to these.
    """

    reference: Observation | None = None
    successes: list[Observation] = []
    failures: list[Observation] = []
    regions: list[Region] = []
    initial_region_count: int = 0


class TrainerHealth:
    """One trainer's checks, failures and blocked regions.

    Attributes:
        error: Why the last health check failed. The trainer serves nothing until one passes.
        warning: The last `Scores.problem`.
        next_check_time: On the monotonic clock. Infinite if none is scheduled.
    """

    def __init__(
        self,
        trainer_id: TrainerId,
        policy: SitePolicy,
        data_directory: Path,
        raise_alarm: Callable[[str], None],
    ) -> None:
        self.trainer_id = trainer_id
        counts = policy.get_datasets()[trainer_id.dataset].get_record_counts()
        key = compute_path_key(trainer_id, policy.get_trainer(*trainer_id), counts)
        self._path = data_directory / HEALTH_DIRECTORY_NAME / f"{key}.json"
        self._raise_alarm = raise_alarm
        self._record = _read_record(self._path)
        self._is_checking = False
        self._suspension_seconds = MIN_SUSPENSION_SECONDS
        self.error: str | None = None
        self.warning: str | None = None
        is_due = not self.is_offered or bool(self._record.failures)
        self.next_check_time = time.monotonic() + (0 if is_due else CHECK_INTERVAL_SECONDS)

    @property
    def is_offered(self) -> bool:
        return self._record.reference is not None

    @property
    def is_check_due(self) -> bool:
        return self.next_check_time <= time.monotonic()

    @property
    def is_check_pending(self) -> bool:
        return self.is_check_due or self._is_checking

    def list_blocked_regions(self) -> list[Region]:
        """Return what the trainer does not serve now."""
        if self.error:
            return [Region()]
        if self._record.regions and self._path.with_suffix(".cleared").exists():
            self._record.regions, self._record.initial_region_count = [], 0
            self.save_record()
        return self._record.regions

    def is_blocked(self, params: dict[str, Any], epochs: int) -> bool:
        return any(item.contains_training(params, epochs) for item in self.list_blocked_regions())

    def list_problems(self) -> list[str]:
        """Return what `site status` shows about the trainer."""
        if self.error:
            state = "suspended" if self.is_offered else "not offered until a restart"
            return [f"{state}, because its health check failed {self.error}"]
        if not self.is_offered:
            return ["not offered until its first health check has passed"]
        blocks = [f"not served with {region}" for region in self.list_blocked_regions()]
        return blocks + ([self.warning] if self.warning else [])

    def record_success(self, success: Observation) -> None:
        self._record.successes = [*self._record.successes, success][-KEPT_SUCCESS_COUNT:]

    def record_failure(self, failure: Observation) -> None:
        """Count a failure, and schedule a health check ahead of the trainer's next training."""
        self._record.failures.append(failure)
        self.save_record()
        if not self.is_check_pending:
            self.next_check_time = time.monotonic()

    def estimate_seconds(self, training: Observation) -> float:
        """Return a high estimate of how long `training` takes when it does not diverge."""
        return estimate_training_seconds(training, self._list_successes())

    async def run_check(self, slot: TrainingSlot) -> None:
        """Run the health check, and block the regions of failures that it does not explain."""
        record, self._is_checking, self.next_check_time = self._record, True, math.inf
        try:
            if record.reference is None:
                await self._check_new_trainer(slot)
            else:
                await run_local_training(slot, self.trainer_id, record.reference)
        except TrainingError as error:
            logger.error("trainer %s fails its health check %s", self.trainer_id, error)
            record.failures = []
            self.error, delay_seconds = str(error), self._suspension_seconds
            # The suspension never shrinks, in case a study's trainings make the check fail.
            self._suspension_seconds = min(2 * delay_seconds, MAX_SUSPENSION_SECONDS)
        else:
            self.error, delay_seconds = None, CHECK_INTERVAL_SECONDS
            while record.failures:
                region_count = len(self.list_blocked_regions()) - record.initial_region_count
                failure, successes = record.failures[0], self._list_successes()
                await self._block_failure(slot, failure, successes, region_count < MAX_REGION_COUNT)
                del record.failures[0]
        self._is_checking = False
        if self.is_offered:  # Otherwise the next check is at the agent's next start.
            self.save_record()
            self.next_check_time = time.monotonic() + delay_seconds

    def save_record(self) -> None:
        with contextlib.suppress(OSError):  # The ledger reports a full disk.
            self._path.parent.mkdir(mode=0o700, exist_ok=True)
            write_file_atomically(self._path, msgspec.json.encode(self._record))

    def _list_successes(self) -> list[Observation]:
        """Return the latest first."""
        reference = [self._record.reference] if self._record.reference else []
        return self._record.successes[::-1] + reference

    async def _check_new_trainer(self, slot: TrainingSlot) -> None:
        reference = await check_new_trainer(slot, self.trainer_id)
        successes, failures = await probe_bounds(slot, self.trainer_id, reference.params)
        for failure in failures:
            await self._block_failure(slot, failure, [reference, *successes], may_add_region=True)
        self._record.reference, self._record.successes = reference, successes
        self._record.initial_region_count = len(self._record.regions)

    async def _block_failure(
        self,
        slot: TrainingSlot,
        failure: Observation,
        successes: list[Observation],
        may_add_region: bool,
    ) -> None:
        """Block the region of a failure that the site can reproduce, or else the whole trainer."""

        async def reproduces_failure(training: Observation, params: Params) -> bool:
            return not await probe_training(slot, self.trainer_id, replace(training, params=params))

        is_new = not self.is_blocked(failure.params, failure.epochs)
        if not is_new or not await reproduces_failure(failure, failure.params):
            return
        region = Region()
        if may_add_region:
            # Few trainings are long, so the successes nearest to a long failure are far from it.
            shortest = Observation(failure.params, completed_epochs=0, epochs=1)
            if failure.epochs > 1 and await reproduces_failure(shortest, failure.params):
                failure = shortest
            values = list_probe_values(slot.policy.get_trainer(*self.trainer_id))
            region = await locate_region(
                failure, successes, values, partial(reproduces_failure, failure)
            )
        self._record.regions = [*self.list_blocked_regions(), region]
        self._path.with_suffix(".cleared").unlink(missing_ok=True)
        self._raise_alarm(
            f"trainer {self.trainer_id} passes its health check but fails repeatedly, so the site "
            f"no longer serves it with {region}"
        )


def clear_blocked_regions(data_directory: Path) -> None:
    """Make the agent, running or not, serve every region again."""
    for path in (data_directory / HEALTH_DIRECTORY_NAME).glob("*.json"):
        path.with_suffix(".cleared").touch()


def _read_record(path: Path) -> HealthRecord:
    try:
        return msgspec.json.decode(path.read_bytes(), type=HealthRecord)
    except (FileNotFoundError, msgspec.DecodeError):
        return HealthRecord()
