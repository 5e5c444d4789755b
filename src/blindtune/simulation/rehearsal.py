"""Runs a real study and trainer in a temporary consortium on this machine.

One site trains, and the others repeat its scores, so each release is that site's own score.
"""

import asyncio
import contextlib
import tempfile
from collections.abc import AsyncIterator, Callable
from pathlib import Path

from msgspec.structs import replace

from blindtune.client import AsyncClient
from blindtune.concurrency import run_until_first_exit
from blindtune.deployment.kit_export import Consortium
from blindtune.deployment.kits import load_site_kit
from blindtune.deployment.provisioning import provision_consortium
from blindtune.privacy.accounting import MAX_EPSILON
from blindtune.privacy.exposure import MAX_EXPOSURE_BUDGET
from blindtune.schema.api import Study
from blindtune.schema.errors import InputError
from blindtune.schema.spelling import normalize_label
from blindtune.schema.study import StudySpec
from blindtune.simulation.cluster.replicas import reserve_addresses
from blindtune.simulation.local_consortium import (
    POLL_INTERVAL_SECONDS,
    LocalSite,
    create_client,
    start_replicas,
    wait_for_connections,
)
from blindtune.simulation.sites.mirror import MirroredBackend, ResultMirror
from blindtune.site.policy import SitePolicy
from blindtune.site.runtime.agent import SiteAgent
from blindtune.site.runtime.service import create_agent_with_backend

SITE_NAMES = ("trainer", "mirror-1", "mirror-2")
TOTAL_NOISE = 0.001


async def run_rehearsal(
    spec: StudySpec,
    policy: SitePolicy,
    working_directory: Path,
    data_directory: Path,
    on_progress: Callable[[Study], None],
) -> None:
    """Run the study to its end, or raise InputError if a site with `policy` would not serve it."""
    policy = _create_rehearsal_policy(policy, spec)
    if spec.sampler == "external":  # No client would send its requests.
        spec = replace(spec, sampler="random")
    spec = replace(spec, dataset=None, total_noise=TOTAL_NOISE, warm_start=None, record_cap=None)
    async with _start_consortium(data_directory / "coordinator.log") as (consortium, directory):
        first_kit, *other_kits = map(load_site_kit, consortium.site_kit_directories)
        agent, backend = create_agent_with_backend(
            first_kit, policy, working_directory, data_directory
        )
        mirror = ResultMirror()
        agent.backend = MirroredBackend(mirror, backend)
        agents = [agent] + [
            SiteAgent(kit, directory / kit.name, agent.rules, MirroredBackend(mirror))
            for kit in other_kits
        ]
        async with create_client(consortium) as client:
            await run_until_first_exit(
                _follow_study(client, spec, LocalSite(agent, backend), on_progress),
                *(agent.run() for agent in agents),
            )


async def _follow_study(
    client: AsyncClient, spec: StudySpec, site: LocalSite, on_progress: Callable[[Study], None]
) -> None:
    await site.wait_for_trainers()
    await wait_for_connections(client)
    on_progress(study := await client.create_study(spec))
    while not study.state.is_terminal:
        await asyncio.sleep(POLL_INTERVAL_SECONDS)
        on_progress(study := await client.get_study(spec.name))
        if site.agent.notices:
            raise InputError(f"the site {site.agent.notices[0]}")
    await site.wait_for_model(study)


def _create_rehearsal_policy(policy: SitePolicy, spec: StudySpec) -> SitePolicy:
    """Return a policy with only the study's trainer, and without limits on noise and budgets."""
    if spec.shared_models:
        raise InputError("a study with shared_models needs a worker; use `blindtune sandbox`")
    names = [
        dataset_name
        for dataset_name, trainer_name in policy.list_trainers()
        if trainer_name == spec.trainer
        and normalize_label(spec.dataset or "") in ("", dataset_name)
    ]
    if not names:
        dataset = f" of dataset {spec.dataset!r}" if spec.dataset else ""
        raise InputError(f"trainer {spec.trainer!r}{dataset} is not in the policy")
    if len(names) > 1:
        raise InputError(f"datasets {names} have trainer {spec.trainer!r}; set dataset to one")
    counts = policy.get_datasets()[names[0]].get_record_counts()
    return SitePolicy(
        epsilon=MAX_EPSILON,
        exposure_budget=MAX_EXPOSURE_BUDGET,
        minimum_total_noise=0,
        training_slots=policy.training_slots,
        allowed_studies=policy.allowed_studies,
        trainers={spec.trainer: policy.get_trainer(names[0], spec.trainer)},
        **counts._asdict(),
    )


@contextlib.asynccontextmanager
async def _start_consortium(log_path: Path) -> AsyncIterator[tuple[Consortium, Path]]:
    """Yield the kits and a temporary directory, while one replica runs on the loopback address."""
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        (address,) = stack.enter_context(reserve_addresses(1))
        consortium = provision_consortium(
            directory / "consortium", SITE_NAMES, [address], minimum_cohort_size=len(SITE_NAMES)
        )
        async with start_replicas(consortium, directory, log_path):
            yield consortium, directory
