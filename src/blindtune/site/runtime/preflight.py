"""Checks of everything that a site needs. They are safe beside a running agent."""

import asyncio
import math
import shutil
import tempfile
import time
from collections.abc import AsyncIterator
from datetime import UTC, datetime
from email.utils import parsedate_to_datetime
from pathlib import Path
from typing import Literal, NamedTuple

import aiohttp
import numpy as np

from blindtune.crypto.fixed_point import SCALE
from blindtune.deployment.certificates import load_certificate
from blindtune.deployment.kits import SiteKit
from blindtune.privacy.accounting import compute_evaluation_rho
from blindtune.schema.errors import BlindtuneError
from blindtune.schema.space import SearchSpace
from blindtune.site.ledger.file import LEDGER_FILE_NAME, LedgerFile
from blindtune.site.ledger.store import create_ledger_owner, restore_ledger_state
from blindtune.site.policy import SitePolicy
from blindtune.site.runtime.connection import ConnectionSettings, Endpoint, get_endpoints
from blindtune.site.runtime.network_errors import describe_network_error
from blindtune.site.training.checkpoints import CheckpointStore
from blindtune.site.training.training_slot import Training, TrainingSlot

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
    yield check_budget(policy)
    yield (directory_result := check_data_directory(kit, data_directory))
    settings = ConnectionSettings(proxy_url=policy.proxy, handshake_timeout_seconds=10)
    checks = (check_replica(kit, endpoint, settings) for endpoint in get_endpoints(kit))
    for result in await asyncio.gather(*checks):
        yield result
    if directory_result.level != "failure":
        for name in policy.trainers:
            yield await check_trainer(policy, name, working_directory, data_directory)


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
        policy.check_roster(roster)
    except BlindtuneError as error:
        return CheckResult("failure", "roster", str(error))
    detail = (
        f"version {roster.version} of {roster.consortium!r}, {roster.active_count} sites, "
        f"K = {roster.minimum_cohort_size}, c = {roster.colluder_count}"
    )
    return CheckResult("ok", "roster", detail)


def check_budget(policy: SitePolicy) -> CheckResult:
    records, noise = policy.validation_records, policy.minimum_total_noise
    if policy.epsilon == 0:
        return CheckResult("warning", "budget", "epsilon = 0 declines every evaluation")
    if policy.delta * records >= 1:
        detail = f"delta = {policy.delta:g} should be far below 1 / {records} (validation_records)"
        return CheckResult("warning", "budget", detail)
    count = math.floor(policy.budget.rho_budget / compute_evaluation_rho(noise, records, 1, SCALE))
    detail = (
        f"epsilon = {policy.epsilon:g} pays for {count:,} evaluations at a total noise of "
        f"{noise:g}, and for 4 times as many at twice the noise"
    )
    return CheckResult("ok", "budget", detail)


def check_data_directory(kit: SiteKit, data_directory: Path) -> CheckResult:
    subject, ledger_path = "data directory", data_directory / LEDGER_FILE_NAME
    try:
        data_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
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
                endpoint.url, ssl=kit.create_ssl_context(), server_hostname=endpoint.server_name
            ) as response,
        ):
            # A replica that accepts the site rejects only the missing WebSocket upgrade.
            if response.status not in (400, 426):
                response.raise_for_status()
            replica_date = response.headers.get("Date")
    except (aiohttp.ClientError, OSError) as error:
        return CheckResult("failure", subject, describe_network_error(error))
    skew = time.time() - parsedate_to_datetime(replica_date).timestamp() if replica_date else 0
    if abs(skew) > CLOCK_WARNING_SECONDS:
        detail = f"reachable, but this machine's clock differs from its clock by {skew:+.0f} s"
        return CheckResult("warning", subject, detail)
    return CheckResult("ok", subject, f"{endpoint.host}:{endpoint.port} accepts this site")


async def check_trainer(
    policy: SitePolicy, name: str, working_directory: Path, data_directory: Path
) -> CheckResult:
    """Train a configuration within the policy's bounds for one epoch, then on to a second."""
    subject, trainer = f"trainer {name}", policy.trainers[name]
    space = SearchSpace(trainer.settings)
    params = space.decode_params(space.sample_codes(np.random.default_rng(0), 1))[0]
    evaluation_id = list(policy.trainers).index(name)  # Names the file of a failure's output.
    with tempfile.TemporaryDirectory(dir=data_directory, ignore_cleanup_errors=True) as directory:
        checkpoints = CheckpointStore(Path(directory))
        slot = TrainingSlot(0, policy.trainers, working_directory, checkpoints, data_directory)
        try:
            for epochs in range(1, min(2, trainer.max_epochs) + 1):
                start_time = time.monotonic()
                score = await slot.run_training(Training(evaluation_id, 0, name, params, epochs))
                epoch_seconds = time.monotonic() - start_time
        except BlindtuneError as error:
            return CheckResult("failure", subject, f"with {params}: {error}")
        finally:
            await slot.stop_processes()
    if score is None or not trainer.score_range[0] <= score <= trainer.score_range[1]:
        detail = f"with {params}, the score is not within score_range = {list(trainer.score_range)}"
        return CheckResult("warning", subject, detail)
    detail = f"trains and resumes from its checkpoint, {epoch_seconds:.2f} s for one epoch"
    return CheckResult("ok", subject, detail)
