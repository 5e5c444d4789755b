"""Decides what one trainer still serves. See journal/decisions/trainer-failures.md.

The coordinator sees whether a training failed, without noise. A trainer whose failure depends on a
setting and a record therefore answers exact queries about that record, so a site blocks the
region of each failure, and a new trainer is probed for failures before it serves any query.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace

from blindtune.backoff import increase_delay
from blindtune.schema.files import create_private_directory, write_file_atomically
from blindtune.site.policy import SitePolicy
from blindtune.site.training.checksums import decode_intact_json, encode_with_checksum
from blindtune.site.training.directories import compute_path_key
from blindtune.site.training.durations import sample_delay_seconds
from blindtune.site.training.failure_regions import (
    Observation,
    Params,
    Region,
    find_grid_cell,
    locate_region,
    shares_probe_interval,
)
from blindtune.site.training.health_check import (
    check_new_trainer,
    drop_inactive_settings,
    find_working_epochs,
    list_probe_values,
    probe_bounds,
    probe_training,
    run_local_training,
)
from blindtune.site.training.local_queue import LocalQueue
from blindtune.site.training.save_markers import SaveMarkers
from blindtune.site.training.trainer_process import TrainingError
from blindtune.site.training.training import Scores, TrainerId, Training, find_policy_violation
from blindtune.site.training.training_slot import TrainingSlot

logger = logging.getLogger(__name__)

HEALTH_DIRECTORY_NAME = "trainer-health"
CHECK_VERSION = 3
MAX_REGION_COUNT = 12
KEPT_SUCCESS_COUNT = 256
CHECK_INTERVAL_SECONDS = 24 * 3600.0
MIN_SUSPENSION_SECONDS = 5.0
MAX_SUSPENSION_SECONDS = 3600.0
# One spurious failure must not suspend a trainer.
OUTAGE_ATTEMPT_COUNT = 2
# The `error` of a trainer whose `reference` has no `SaveMarkers`, as up to 0.3.0.
MISSING_MARKERS_ERROR = "suspended until a health check shows whether it saves checkpoints"
UNCHECKED_CODE_ERROR = "suspended until its code has passed a health check"
_REPEATED_FAILURE = "passes its health check but fails repeatedly"


class _DiagnosisInterruptedError(TrainingError):
    """Another slot has detected an outage, so the failures of the probes prove nothing."""


class HealthRecord(msgspec.Struct):
    """What outlasts a restart.

    Attributes:
        reference: The training that passed the trainer's first check. Later checks repeat it.
        failures: Those that wait for a health check.
        initial_region_count: The regions from the first check. No limit applies to these.
        check_version: The first check is repeated if it was that of an earlier release.
        policy_key: Covers the trainer's entry and the record counts. Another one repeats the first
            check, and keeps the regions.
        failure_count: The failed evaluations since the regions were last cleared. Those of one
            outage count as one.
        pending_failure_count: The failures that await `detect_outage` before they count.
        code_version: That which has passed the first check. None up to 0.5.0.
        probed_regions: Those of `regions` that the first check has found. The next replaces them.
        must_repeat_probes: The regions were cleared, and `probed_regions` stay until a new check.
        returns_logits: A training has shown that predictions within [0, 1] can be small logits.
    """

    reference: Observation | None = None
    successes: list[Observation] = []
    failures: list[Observation] = []
    regions: list[Region] = []
    initial_region_count: int = 0
    check_version: int = 2
    policy_key: str | None = None
    returns_logits: bool = False
    failure_count: int = 0
    pending_failure_count: int = 0
    code_version: str | None = None
    probed_regions: list[Region] = []
    must_repeat_probes: bool = False


class TrainerHealth:
    """One trainer's checks, failures and blocked regions.

    Attributes:
        warning: The last `Scores.problem`.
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
        fields = policy.get_trainer(*trainer_id).get_checked_fields()
        policy_key = compute_path_key(trainer_id, fields, counts)
        self._path = data_directory / HEALTH_DIRECTORY_NAME / f"{compute_path_key(trainer_id)}.json"
        # Up to 0.3.0, the file had the name of `policy_key`.
        self._format_3_path = self._path.with_stem(policy_key)
        self._raise_alarm = raise_alarm
        self._failure_limit = policy.max_failed_trainings
        path = self._path if self._path.exists() else self._format_3_path
        record = _read_record(path)
        self._record, self._damaged_path = record or HealthRecord(), None if record else path
        if not self._path.exists() and self._format_3_path.with_suffix(".cleared").exists():
            self._record.regions, self._record.initial_region_count = [], 0
        if self._record.policy_key not in (None, policy_key):
            self._record = _reset_checks(self._record, trainer_id, policy)
        self._record.policy_key = policy_key
        if self._record.check_version < CHECK_VERSION:
            self._record.reference, self._record.check_version = None, CHECK_VERSION
        self._probe_values = list_probe_values(policy.get_trainer(*trainer_id))
        self._has_new_failure = asyncio.Event()
        self.is_checking = False
        self._suspension_seconds = 0.0
        self._has_counted_outage = False
        self._outage: str | None = None
        self._code_error: str | None = None
        self._code_version = self._version_under_check = self._record.code_version
        reference, markers = self._record.reference, SaveMarkers(data_directory, trainer_id, policy)
        if reference and not markers.has_check(is_resumed=reference.completed_epochs > 0):
            self._outage = MISSING_MARKERS_ERROR
        self.warning: str | None = None

    @property
    def is_offered(self) -> bool:
        return self._record.reference is not None

    @property
    def error(self) -> str | None:
        """Why the trainer serves nothing until a health check passes."""
        if self.needs_code_check:
            return self._code_error or UNCHECKED_CODE_ERROR
        return self._outage

    @error.setter
    def error(self, cause: str | None) -> None:
        self._outage = cause

    @property
    def needs_code_check(self) -> bool:
        return self.is_offered and self._code_version != self._record.code_version

    @property
    def has_changed_code(self) -> bool:
        """Unlike `needs_code_check`, it is False for a record of 0.5.0 or earlier."""
        return self.needs_code_check and self._record.code_version is not None

    @property
    def has_refused_code(self) -> bool:
        return self.has_changed_code and self._code_error is not None

    def set_code_version(self, version: str) -> None:
        if version != self._code_version:
            self._code_version, self._code_error = version, None
            self._has_new_failure.set()

    @property
    def may_defer(self) -> bool:
        return bool(self._record.failures)

    def list_blocked_regions(self) -> list[Region]:
        """Return the stored regions. A suspension is not among them."""
        if self._record.regions:
            self._consume_cleared_marker()
        return self._record.regions

    def blocks_all_settings(self) -> bool:
        return Region() in self.list_blocked_regions()

    def _consume_cleared_marker(self) -> None:
        """Reset the regions and `failure_count`, once per call of `clear_blocked_regions`."""
        if (marker_path := self._path.with_suffix(".cleared")).exists():
            record = self._record
            # A study could otherwise locate a failure that the probes have blocked.
            record.regions = list(record.probed_regions)
            record.initial_region_count, record.failure_count = len(record.regions), 0
            if record.regions:
                record.must_repeat_probes = True
                self._has_new_failure.set()
            self.save_record()
            marker_path.unlink(missing_ok=True)

    def is_blocked(self, params: dict[str, Any], epochs: int, is_resumed: bool = False) -> bool:
        """Return whether the trainer does not serve a training now, as during a suspension."""
        return self.error is not None or self._is_in_region(params, epochs, is_resumed)

    def _is_in_region(self, params: Params, epochs: int, is_resumed: bool) -> bool:
        regions = self.list_blocked_regions()
        return any(item.contains_training(params, epochs, is_resumed) for item in regions)

    def _is_failure_blocked(self, failure: Observation) -> bool:
        return self._is_in_region(failure.params, failure.epochs, failure.completed_epochs > 0)

    def is_deferred(self, params: Params) -> bool:
        """Return whether `params` must wait until an idle slot has diagnosed some failures.

        Only trainings that could locate a failure more precisely than its region will are deferred,
        so a coordinator cannot bisect by keeping slots busy.
        """
        failures = self._record.failures
        return len(failures) > MAX_REGION_COUNT or any(
            shares_probe_interval(params, item.params, self._probe_values) for item in failures
        )

    def list_problems(self) -> list[str]:
        """Return what `site status` shows about the trainer."""
        if self.error in (MISSING_MARKERS_ERROR, UNCHECKED_CODE_ERROR):
            return [self.error]
        if self.has_refused_code:
            return [f"not offered, because its changed code failed its check {self.error}"]
        if self.error:
            state = "suspended" if self.is_offered else "not offered until a restart"
            return [f"{state}, because its health check failed {self.error}"]
        if not self.is_offered:
            return ["not offered until its first health check has passed"]
        blocks = [f"not served with {region}" for region in self.list_blocked_regions()]
        return blocks + ([self.warning] if self.warning else [])

    def record_scores(self, request: Observation, scores: Scores) -> None:
        """Record a training that gave scores, and withdraw the failure of its first attempt."""
        record = self._record
        record.failures = [failure for failure in record.failures if failure != request]
        if scores.has_logits and not record.returns_logits:
            record.returns_logits, self.warning = True, None
        problem = scores.problem_if_logits if record.returns_logits else scores.problem
        if not problem and 0 < scores.nan_fraction < 1:  # See `limit_recovery`.
            problem = (
                "some of a trial's predictions were NaN, so its later scores and measurements stay "
                "that fraction of their range away from the best value"
            )
        if problem and problem != self.warning:
            logger.warning("trainer %s: %s", self.trainer_id, problem)
            self.warning = problem
        if not scores.has_diverged:
            success = replace(request, seconds=scores.seconds)
            record.successes = [*record.successes, success][-KEPT_SUCCESS_COUNT:]

    def record_failure(self, failure: Observation) -> None:
        """Durably queue a failure for a health check."""
        if failure not in self._record.failures:
            self._record.failures.append(failure)
            self.save_record()
            self._has_new_failure.set()

    async def detect_outage(self, slot: TrainingSlot, cancellation: asyncio.Event) -> None:
        """Set `error` if the health check's first training fails. Raises TrainingCancelledError.

        It runs in the slot of a failed evaluation, whose retry cannot wait for an idle one.
        """
        if self.error or (reference := self._record.reference) is None:
            return
        training = Training(
            trainer_id=self.trainer_id,
            params=reference.params,
            epochs=reference.completed_epochs or reference.epochs,
            metrics=slot.policy.get_trainer(*self.trainer_id).list_metrics(),
        )
        for _ in range(OUTAGE_ATTEMPT_COUNT):
            try:
                with slot.checkpoints.open_scratch_directory() as directory:
                    await slot.run_training(training, directory, cancellation)
                return
            except TrainingError as error:
                cause = f"with {reference.params}: {error}"
        self._outage = cause
        self._has_new_failure.set()

    @contextlib.contextmanager
    def defer_failure_count(self) -> Iterator[None]:
        """Count a failure after the block, even if it is cancelled or the agent is killed."""
        self._record.pending_failure_count += 1
        self.save_record()
        try:
            yield
        finally:
            self._record.pending_failure_count -= 1
            self.count_failure_once_per_outage()
            self.save_record()

    def report_damaged_record(self) -> None:
        """Block a damaged record's trainer at the start, once the agent accepts alarms."""
        if path := self._damaged_path:
            self._path.with_suffix(".cleared").unlink(missing_ok=True)
            self._record.regions = [Region()]
            self.save_record()
            self._raise_alarm(
                f"{path} is damaged, so the failures and blocked regions of trainer "
                f"{self.trainer_id} are lost; the site does not serve it until `site clear-alarms`"
            )
        elif self.blocks_all_settings():  # A stop can have lost the first alarm.
            self._raise_alarm(
                f"all settings of trainer {self.trainer_id} are still blocked, after its failures "
                "or damage to its health record, until `site clear-alarms`"
            )

    def count_pending_failures(self) -> None:
        """Count what a killed agent has left in `defer_failure_count`. Call it at the start."""
        while self._record.pending_failure_count > 0:
            self._record.pending_failure_count -= 1
            self.count_failure()

    def count_failure_once_per_outage(self) -> None:
        """Call it after `detect_outage`. An outage fails every slot, but one crash can cause it."""
        if not self._has_counted_outage:
            self._has_counted_outage = self.error is not None
            self.count_failure()

    def count_failure(self) -> None:
        """Limit all failures that the coordinator can see, also those that no region explains."""
        self._consume_cleared_marker()
        regions, record, limit = self.list_blocked_regions(), self._record, self._failure_limit
        record.failure_count += 1
        summary = f"trainer {self.trainer_id} has failed in {record.failure_count} trainings"
        if record.failure_count >= limit and Region() not in regions:
            record.regions = [*regions, Region()]
            self._raise_alarm(f"{summary}, so the site no longer serves it")
        elif record.failure_count == limit // 10:
            self._raise_alarm(f"{summary}; the site blocks it at max_failed_trainings = {limit}")
        self.save_record()

    def sample_delay(self, diverged: Observation) -> float:
        """Return the seconds by which to delay the end of a diverged training."""
        if not (timed := [item for item in self._list_successes() if item.seconds]):
            return 0.0
        return sample_delay_seconds(diverged, timed, np.random.default_rng())

    async def wait_until_check_is_due(self) -> None:
        has_new_probes = self._record.must_repeat_probes and not self.error
        if not (self._record.failures or has_new_probes or self.error == UNCHECKED_CODE_ERROR):
            self._has_new_failure.clear()
            seconds = self._suspension_seconds if self.error else CHECK_INTERVAL_SECONDS
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(seconds):
                    await self._has_new_failure.wait()

    async def run_check(self, queue: LocalQueue) -> None:
        """Run the health check. If it passes, block the region of the oldest failure."""
        record, self.is_checking = self._record, True
        try:
            try:
                await self._check_and_diagnose(queue)
            except _DiagnosisInterruptedError:  # Only once: the probes can cause the outage.
                await self._check_and_diagnose(queue)
        except TrainingError as error:
            logger.error("trainer %s fails its health check %s", self.trainer_id, error)
            is_current = self._code_version == self._version_under_check
            if is_current and self.needs_code_check:
                record.failures, self._code_error = [], str(error)
            elif is_current or not self.is_offered:
                record.failures, self._outage = [], str(error)
            # The suspension never shrinks, in case a study's trainings make the check fail.
            self._suspension_seconds = increase_delay(
                self._suspension_seconds, MIN_SUSPENSION_SECONDS, MAX_SUSPENSION_SECONDS
            )
        finally:
            self.is_checking = False
        if self.is_offered:
            self.save_record()

    async def _check_and_diagnose(self, queue: LocalQueue) -> None:
        record, self._version_under_check = self._record, self._code_version
        if record.reference is None or self.needs_code_check or record.must_repeat_probes:
            await self._check_new_trainer(queue)
        else:
            await run_local_training(queue, self.trainer_id, record.reference)
        self._outage, self._has_counted_outage = None, False
        if record.failures and record.reference:
            failure, successes = record.failures[0], self._list_successes()
            if not self._is_failure_blocked(failure) and (
                region := await self._locate_failure(
                    queue,
                    failure,
                    record.reference,
                    successes,
                    self._require_no_outage,
                    self._may_add_region(),
                )
            ):
                self._add_region(region, _REPEATED_FAILURE)
            record.failures = [
                item
                for item in record.failures
                if item != failure and not self._is_failure_blocked(item)
            ]

    def _may_add_region(self) -> bool:
        region_count = len(self.list_blocked_regions()) - self._record.initial_region_count
        return region_count < MAX_REGION_COUNT

    def block_crash(self, crash: Observation) -> None:
        """Block the grid cell of a training that ran alone, and was followed by an outage again.

        Probes could narrow down its cause, but each failing one would cause another outage.
        """
        region = find_grid_cell(crash, self._probe_values) if self._may_add_region() else Region()
        self._add_region(region, f"fails its health check after each training of {crash.params}")
        self.save_record()

    def _add_region(self, region: Region, cause: str) -> None:
        self._consume_cleared_marker()
        self._record.regions = [*self.list_blocked_regions(), region]
        self._report_region(region, cause)

    def _report_region(self, region: Region, cause: str) -> None:
        self._raise_alarm(
            f"trainer {self.trainer_id} {cause}, so the site no longer serves it with {region}"
        )

    def _require_no_outage(self) -> None:
        if self.error:
            raise _DiagnosisInterruptedError(self.error)

    def _require_unchanged_code(self) -> None:
        if self._code_version != self._version_under_check:
            raise _DiagnosisInterruptedError("because its code changed during the check")

    def save_record(self) -> None:
        with contextlib.suppress(OSError):  # The ledger reports a full disk.
            create_private_directory(self._path.parent)
            encoded = encode_with_checksum(self._record, msgspec.json.encode)
            write_file_atomically(self._path, encoded)
            self._format_3_path.unlink(missing_ok=True)

    def _list_successes(self) -> list[Observation]:
        """Return the latest first."""
        reference = [self._record.reference] if self._record.reference else []
        return self._record.successes[::-1] + reference

    async def _check_new_trainer(self, queue: LocalQueue) -> None:
        """Change the record only if the check passes, so that it stays valid for restored code."""
        reference = await check_new_trainer(queue, self.trainer_id)
        successes, failures = await probe_bounds(queue, self.trainer_id, reference.params)
        regions: list[Region] = []
        for failure in failures:
            if not any(item.contains_training(failure.params, failure.epochs) for item in regions):
                region = await self._locate_failure(
                    queue, failure, reference, [reference, *successes], self._require_unchanged_code
                )
                regions += filter(None, [region])
        self._require_unchanged_code()
        earlier_regions, record = self.list_blocked_regions(), self._record
        if self.has_changed_code:
            record.successes, record.returns_logits, self.warning = [], False, None
        # The same code under another policy keeps its regions until `clear_blocked_regions`.
        is_replaced = self.has_changed_code or record.must_repeat_probes
        kept_regions = [
            item for item in earlier_regions if not (is_replaced and item in record.probed_regions)
        ]
        record.regions = kept_regions + [item for item in regions if item not in kept_regions]
        record.initial_region_count += len(record.regions) - len(earlier_regions)
        record.reference, record.successes = reference, record.successes + successes
        record.code_version, record.probed_regions = self._code_version, regions
        record.must_repeat_probes = False
        for region in regions:
            if region not in earlier_regions:
                self._report_region(region, _REPEATED_FAILURE)

    async def _locate_failure(
        self,
        queue: LocalQueue,
        failure: Observation,
        reference: Observation,
        successes: list[Observation],
        require_valid_probes: Callable[[], None],
        may_add_region: bool = True,
    ) -> Region | None:
        """Return the region of a failure that the site can reproduce, or else all settings."""

        async def reproduces_failure(training: Observation, params: Params) -> bool:
            params = drop_inactive_settings(queue.policy.get_trainer(*self.trainer_id), params)
            scores = await probe_training(queue, self.trainer_id, replace(training, params=params))
            require_valid_probes()
            return not scores

        if not await reproduces_failure(failure, failure.params):
            return None
        region, is_from_start = Region(), not failure.completed_epochs
        if may_add_region:
            # Few trainings are long, so the successes nearest to a long failure are far from it.
            shortest = Observation(failure.params, completed_epochs=0, epochs=1)
            if failure.epochs > 1 and await reproduces_failure(shortest, failure.params):
                failure = shortest
            region = await locate_region(
                failure, successes, self._probe_values, partial(reproduces_failure, failure)
            )
            if region == Region(region.min_epochs):  # No setting is a cause, as after a timeout.
                epochs = await find_working_epochs(
                    queue, self.trainer_id, failure, region.min_epochs - 1
                )
                region = Region(epochs + 1)
            if is_from_start and any(
                item.completed_epochs
                and item.epochs >= failure.epochs
                and region.contains_training(item.params, item.epochs)
                for item in successes
            ):
                region = replace(region, excludes_resumed=True)
        # During an outage, every probe fails.
        await run_local_training(queue, self.trainer_id, reference)
        require_valid_probes()
        return region


def clear_blocked_regions(data_directory: Path) -> None:
    """Make the agent, running or not, serve every region again, and reset its failure counts."""
    for path in (data_directory / HEALTH_DIRECTORY_NAME).glob("*.json"):
        path.with_suffix(".cleared").touch()


def _reset_checks(record: HealthRecord, trainer_id: TrainerId, policy: SitePolicy) -> HealthRecord:
    """Keep the blocked regions, and the failures that `policy` still allows a diagnosis of."""

    def is_allowed(failure: Observation) -> bool:
        training = Training(trainer_id=trainer_id, params=failure.params, epochs=failure.epochs)
        return not find_policy_violation(policy, training)

    return HealthRecord(
        failures=list(filter(is_allowed, record.failures)),
        regions=record.regions,
        initial_region_count=record.initial_region_count,
        failure_count=record.failure_count,
        pending_failure_count=record.pending_failure_count,
        probed_regions=record.probed_regions,
    )


def _read_record(path: Path) -> HealthRecord | None:
    """Return None if the file is damaged."""
    try:
        return decode_intact_json(path.read_bytes(), HealthRecord)
    except FileNotFoundError:
        return HealthRecord()
