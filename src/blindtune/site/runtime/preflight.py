"""Checks of everything that a site needs. They are safe beside a running agent."""

import asyncio
import math
import os
import shutil
import tempfile
import time
from collections.abc import AsyncIterator
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from pathlib import Path
from typing import Any, Literal, NamedTuple

import aiohttp

from blindtune.crypto.fixed_point import SCALE
from blindtune.deployment.certificates import load_certificate
from blindtune.deployment.kits import SiteKit
from blindtune.metrics.blocks import check_block_metric
from blindtune.metrics.catalog import count_effective_records
from blindtune.privacy.accounting import compute_evaluation_rho
from blindtune.protocol.roster_datasets import DEFAULT_DATASET
from blindtune.protocol.version import SUBPROTOCOL
from blindtune.schema.errors import BlindtuneError
from blindtune.schema.files import create_private_directory
from blindtune.site.ledger.file import LEDGER_FILE_NAME, LedgerFile
from blindtune.site.ledger.store import create_ledger_owner, restore_ledger_state
from blindtune.site.policy import SitePolicy
from blindtune.site.runtime.connection import ConnectionSettings, Endpoint, get_endpoints
from blindtune.site.runtime.network_errors import describe_network_error, format_address
from blindtune.site.shared_models.scorer import ModelScorer
from blindtune.site.training.checkpoints import CheckpointStore
from blindtune.site.training.code_snapshot import CodeSnapshot
from blindtune.site.training.failure_regions import Observation
from blindtune.site.training.health_check import (
    check_new_trainer,
    confirm_problem,
    list_corners,
    run_local_training,
)
from blindtune.site.training.trainer_code import TrainerCode
from blindtune.site.training.training import TrainerId
from blindtune.site.training.training_slot import TrainingSlot

EXPIRY_WARNING_DAYS = 30
CLOCK_WARNING_SECONDS = 300
FREE_SPACE_WARNING_BYTES = 2**30


class CheckResult(NamedTuple):
    level: Literal["ok", "warning", "failure"]
    subject: str
    detail: str


async def run_checks(
    kit: SiteKit, policy: SitePolicy, working_directory: Path, data_directory: Path
) -> AsyncIterator[CheckResult]:
    yield check_certificate(kit, datetime.now(UTC))
    yield check_roster(kit, policy)
    for dataset_name in policy.get_datasets():
        yield check_budget(kit, policy, dataset_name)
    yield (directory_result := check_data_directory(kit, data_directory))
    settings = ConnectionSettings(proxy_url=policy.proxy, handshake_timeout_seconds=10)
    checks = (check_replica(kit, endpoint, settings) for endpoint in get_endpoints(kit))
    for result in await asyncio.gather(*checks):
        yield result
    if directory_result.level != "failure":
        for trainer_id in map(TrainerId._make, policy.list_trainers()):
            check = check_scorer if policy.get_trainer(*trainer_id).shared_models else check_trainer
            async for result in check(policy, trainer_id, working_directory, data_directory):
                yield result


def check_certificate(kit: SiteKit, now: datetime) -> CheckResult:
    certificate = load_certificate(kit.certificate_path)
    start, end = certificate.not_valid_before_utc, certificate.not_valid_after_utc
    if now < start:
        detail = f"valid from {start:%F}, but this machine's clock says {now:%F}: set the clock"
        return CheckResult("failure", "certificate", detail)
    if now > end:
        detail = f"expired on {end:%F}, and this machine's clock says {now:%F}: ask for a renewal"
        return CheckResult("failure", "certificate", detail)
    if (end - now).days < EXPIRY_WARNING_DAYS:
        return CheckResult("warning", "certificate", f"expires on {end:%F}: ask for a renewal")
    return CheckResult("ok", "certificate", f"site {kit.name!r}, valid until {end:%F}")


def check_roster(kit: SiteKit, policy: SitePolicy) -> CheckResult:
    roster = kit.roster
    try:
        policy.check_roster(roster, kit.name)
    except BlindtuneError as error:
        return CheckResult("failure", "roster", str(error))
    detail = (
        f"version {roster.version} of {roster.consortium!r}, {roster.active_count} sites, "
        f"K = {roster.minimum_cohort_size}, c = {roster.colluder_count}"
    )
    return CheckResult("ok", "roster", detail)


def check_budget(kit: SiteKit, policy: SitePolicy, dataset_name: str) -> CheckResult:
    subject = "budget" if dataset_name == DEFAULT_DATASET else f"budget of {dataset_name!r}"
    names = [dataset.name for dataset in kit.roster.datasets if dataset.active_mask[kit.site_index]]
    if dataset_name not in names:
        detail = f"unused, because the roster has this site only in the datasets {names}"
        return CheckResult("warning", subject, detail)
    dataset = policy.describe_datasets()[dataset_name]
    budget, owner = dataset.budget, policy.get_datasets()[dataset.budget_name]
    records, noise = budget.validation_records, budget.minimum_total_noise
    if owner.epsilon == 0:
        return CheckResult("warning", subject, "epsilon = 0 declines every evaluation")
    if owner.delta * records >= 1:
        detail = f"delta = {owner.delta:g} should be far below 1 / {records} (validation_records)"
        return CheckResult("warning", subject, detail)

    def count_evaluations(metric: str | None) -> int:
        cost = compute_evaluation_rho(noise, count_effective_records(metric, budget), 1, SCALE)
        return math.floor(budget.rho_budget / cost)

    has_class_counts = policy.get_datasets()[dataset_name].positive_records
    auc_detail = f" ({count_evaluations('auc'):,} of AUC)" if has_class_counts else ""
    detail = (
        f"epsilon = {owner.epsilon:g} pays for {count_evaluations(None):,} evaluations{auc_detail} "
        f"at a total noise of {noise:g}, and for 4 times as many at twice the noise"
    )
    return CheckResult("ok", subject, detail)


def check_data_directory(kit: SiteKit, data_directory: Path) -> CheckResult:
    subject, ledger_path = "data directory", data_directory / LEDGER_FILE_NAME
    try:
        create_private_directory(data_directory)
        tempfile.TemporaryFile(dir=data_directory).close()
        if ledger_path.exists():
            with LedgerFile(ledger_path) as file:
                file.check_owner(create_ledger_owner(kit.roster, kit.site_index))
                restore_ledger_state(file)
    except (OSError, BlindtuneError) as error:
        return CheckResult("failure", subject, str(error))
    free_bytes = shutil.disk_usage(data_directory).free
    detail = f"writable, {free_bytes / 2**30:.1f} GiB free"
    return CheckResult(
        "warning" if free_bytes < FREE_SPACE_WARNING_BYTES else "ok", subject, detail
    )


async def check_replica(
    kit: SiteKit, endpoint: Endpoint, settings: ConnectionSettings
) -> CheckResult:
    """Send a plain GET, because a WebSocket would replace the connection of a running agent."""
    subject = f"replica {endpoint.name}"
    try:
        async with (
            settings.create_session() as session,
            session.get(
                endpoint.url,
                ssl=kit.create_ssl_context(),
                server_hostname=endpoint.server_name,
                headers={aiohttp.hdrs.SEC_WEBSOCKET_PROTOCOL: SUBPROTOCOL},
                **settings.get_proxy_options(),
            ) as response,
        ):
            # A replica that accepts the site rejects only the missing WebSocket upgrade.
            if response.status != 400:
                response.raise_for_status()
            replica_date = response.headers.get("Date")
    except (aiohttp.ClientError, OSError) as error:
        return CheckResult("failure", subject, describe_network_error(error))
    skew = time.time() - parsedate_to_datetime(replica_date).timestamp() if replica_date else 0
    if abs(skew) > CLOCK_WARNING_SECONDS:
        detail = f"reachable, but this machine's clock differs from its clock by {skew:+.0f} s"
        return CheckResult("warning", subject, detail)
    address = format_address(endpoint.host, endpoint.port)
    return CheckResult("ok", subject, f"{address} accepts this site")


async def check_trainer(
    policy: SitePolicy, trainer_id: TrainerId, working_directory: Path, data_directory: Path
) -> AsyncIterator[CheckResult]:
    """Run the agent's check of a new trainer, and train corners of the bounds for one epoch."""
    subject, code = f"trainer {trainer_id}", TrainerCode(policy, working_directory, data_directory)
    with tempfile.TemporaryDirectory(dir=data_directory, ignore_cleanup_errors=True) as directory:
        checkpoints = CheckpointStore(Path(directory))
        slot = TrainingSlot(0, policy, checkpoints, data_directory, code)
        try:
            seconds = (await check_new_trainer(slot, trainer_id)).seconds
            detail = f"trains and resumes from its checkpoint, {seconds:.2f} s for one epoch"
            yield CheckResult("ok", subject, detail)
            yield _check_version(
                subject, await code.refresh_snapshot(trainer_id), working_directory
            )
            corners = list_corners(policy.get_trainer(*trainer_id))
            problems = [await _probe_corner(slot, trainer_id, params) for params in corners]
            for problem in filter(None, problems):
                yield CheckResult("warning", subject, problem)
            if not any(problems):
                yield CheckResult(
                    "ok", subject, f"trains at {len(corners)} corners of its settings"
                )
        except BlindtuneError as error:
            yield CheckResult("failure", subject, str(error))
        finally:
            await slot.stop_processes()


async def check_scorer(
    policy: SitePolicy, trainer_id: TrainerId, working_directory: Path, data_directory: Path
) -> AsyncIterator[CheckResult]:
    """Run the agent's check of a trainer with a `shared_models` table."""
    subject, code = f"trainer {trainer_id}", TrainerCode(policy, working_directory, data_directory)
    with tempfile.TemporaryDirectory(dir=data_directory, ignore_cleanup_errors=True) as directory:
        checkpoints, start_time = CheckpointStore(Path(directory)), time.monotonic()
        arguments = working_directory, data_directory, checkpoints, code
        try:
            scores = await ModelScorer(trainer_id, policy, *arguments, print).check_template()
        except BlindtuneError as error:
            yield CheckResult("failure", subject, str(error))
            return
    yield CheckResult("ok", subject, f"scores its template, {time.monotonic() - start_time:.2f} s")
    if scores.problem:
        yield CheckResult("warning", subject, scores.problem)
    yield _check_version(subject, await code.refresh_snapshot(trainer_id), working_directory)
    dataset = policy.describe_datasets()[trainer_id.dataset]
    limits = dataset.trainer_limits[trainer_id.name]
    if limits.shared_models and limits.shared_models.accept_untrusted:
        detail = (
            f"scores each untrusted model in {limits.shared_models.untrusted_seconds:g} s; its "
            "supplier can estimate any one mean over the records, as far as exposure_budget allows"
        )
        yield CheckResult("warning", subject, detail)
        for name in limits.metrics:
            try:
                check_block_metric(name, dataset.budget)
            except BlindtuneError as error:
                yield CheckResult("warning", subject, str(error))


def _check_version(subject: str, snapshot: CodeSnapshot, working_directory: Path) -> CheckResult:
    """List each file's digest, so that two sites can find the file in which they differ."""
    if snapshot.version is None:
        return CheckResult("failure", subject, snapshot.describe_version())
    files = [
        f"{os.path.relpath(path, working_directory.resolve())} ({digest[:8]})"
        for path, digest in sorted(snapshot.digests.items())
    ]
    if not files:
        detail = f"version {snapshot.version} covers no file; list the code in code_files"
        return CheckResult("warning", subject, detail)
    return CheckResult("ok", subject, f"version {snapshot.version} of {', '.join(files)}")


async def _probe_corner(
    slot: TrainingSlot, trainer_id: TrainerId, params: dict[str, Any]
) -> str | None:
    try:
        _, scores = await run_local_training(slot, trainer_id, Observation(params, 0, 1))
    except BlindtuneError as error:
        return f"{error}; narrow the bounds, or return NaN there"
    problem = await confirm_problem(slot, trainer_id, scores)
    return problem and f"with {params}: {problem}"
