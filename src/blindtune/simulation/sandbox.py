"""A whole consortium on this machine, in which each of the user's data directories is a site."""

import asyncio
import contextlib
import os
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, TypeVar

from msgspec.structs import replace

from blindtune.client import AsyncClient
from blindtune.concurrency import run_until_first_exit
from blindtune.deployment.authority import AUTHORITY_FILE, load_authority
from blindtune.deployment.kit_export import Consortium, locate_kits
from blindtune.deployment.kits import load_site_kit
from blindtune.deployment.names import join_names, normalize_name
from blindtune.deployment.provisioning import provision_consortium
from blindtune.protocol.roster_datasets import DEFAULT_DATASET
from blindtune.protocol.roster_groups import DEFAULT_GROUP_SIZE
from blindtune.schema.api import Study
from blindtune.schema.errors import InputError
from blindtune.schema.study import StudySpec
from blindtune.simulation.cluster.replicas import reserve_addresses
from blindtune.simulation.local_consortium import (
    POLL_INTERVAL_SECONDS,
    LocalSite,
    create_client,
    raise_on_exit,
    start_replicas,
    wait_for_connections,
)
from blindtune.site.policy import DatasetPolicy, SitePolicy, load_policy
from blindtune.site.process import run_agent
from blindtune.site.runtime.service import create_agent_with_backend
from blindtune.site.trainer_policy import TrainerPolicy

POLICY_FILE_NAME = "policy.toml"

_Policy = TypeVar("_Policy", bound=DatasetPolicy)


class SiteDirectory(NamedTuple):
    """`path` is the working directory of the site's trainers."""

    name: str
    path: Path
    policy: SitePolicy


@dataclass(frozen=True)
class Sandbox:
    """A running consortium, all of whose sites have connected."""

    consortium: Consortium
    client: AsyncClient
    sites: Sequence[LocalSite]

    async def run_study(self, spec: StudySpec, on_progress: Callable[[Study], None]) -> None:
        """Create the study or continue it. Return once the sites have its models."""
        on_progress(study := await self.client.create_study(spec))
        while not study.state.is_terminal:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            on_progress(study := await self.client.get_study(spec.name))
        for site in self.sites:
            await site.wait_for_model(study)


def load_site_directories(paths: Sequence[Path], policy_path: Path | None) -> list[SiteDirectory]:
    """Each site has the policy file in its directory, or else that of `policy_path`."""
    shared_policy, sites = None, []
    if policy_path is not None:
        sharing_paths = [path for path in paths if not (path / POLICY_FILE_NAME).exists()]
        shared_policy = _anchor_policy(
            load_policy(policy_path), policy_path.absolute().parent, sharing_paths
        )
    for path in paths:
        if not path.is_dir():
            raise InputError(f"{path} is not a directory; a pattern such as data/*/ omits files")
        has_own_policy = (path / POLICY_FILE_NAME).exists()
        if not (
            policy := load_policy(path / POLICY_FILE_NAME) if has_own_policy else shared_policy
        ):
            raise InputError(f"{path} has no {POLICY_FILE_NAME}; add one, or pass --policy")
        name = Path(os.path.abspath(path)).name  # noqa: PTH100  A link keeps its own name.
        sites.append(SiteDirectory(normalize_name(name, "site name"), path, policy))
    if len(sites) < DEFAULT_GROUP_SIZE:
        raise InputError(
            f"a consortium needs at least {DEFAULT_GROUP_SIZE} directories, not {len(sites)}; "
            "`blindtune rehearse` runs a study on one"
        )
    return sorted(sites, key=lambda site: site.name)


def _anchor_policy(policy: SitePolicy, directory: Path, site_paths: Sequence[Path]) -> SitePolicy:
    """Return `policy` with absolute paths of its code, which is in `directory`."""

    def anchor_trainers(dataset: _Policy) -> _Policy:
        trainers = dataset.trainers.items()
        return replace(
            dataset,
            trainers={key: _anchor_trainer(t, directory, site_paths) for key, t in trainers},
        )

    datasets = {name: anchor_trainers(dataset) for name, dataset in policy.datasets.items()}
    return replace(anchor_trainers(policy), datasets=datasets)


def _anchor_trainer(
    trainer: TrainerPolicy, directory: Path, site_paths: Sequence[Path]
) -> TrainerPolicy:
    """A file that a site has under the same name is that site's own, such as its records."""

    def is_site_file(name: str | Path) -> bool:
        # `os.path.isfile` accepts every string, also an overlong one.
        paths = (path / name for path in site_paths if path.resolve() != directory.resolve())
        return not Path(name).is_absolute() and any(map(os.path.isfile, paths))

    def anchor_file(word: str) -> str:
        is_shared = os.path.isfile(directory / word) and not is_site_file(word)  # noqa: PTH113
        return str(directory / word) if is_shared else word

    for pattern in (item for item in trainer.site_files if not Path(item).is_absolute()):
        for path in [*directory.glob(pattern), *directory.glob(f"{pattern}/**/*.py")]:
            if path.suffix == ".py" and is_site_file(name := path.relative_to(directory)):
                raise InputError(
                    f"site_files lists {name}, but every site would import {path} instead of its "
                    "own file; move that one out of the policy's directory"
                )

    table = trainer.shared_models
    return replace(
        trainer,
        shared_models=table and replace(table, template=str(directory / table.template)),
        command=tuple(map(anchor_file, trainer.command)),
        python=trainer.python and anchor_file(trainer.python),
        code_directory=str(directory / trainer.code_directory) if trainer.function else ".",
        code_files=tuple(str(directory / pattern) for pattern in trainer.code_files),
    )


async def run_sandbox(
    sites: Sequence[SiteDirectory],
    directory: Path,
    replica_count: int | None,
    use_sandbox: Callable[[Sandbox], Awaitable[None]],
) -> None:
    """Run until `use_sandbox` returns. `directory` keeps the kits, the studies and the budgets."""

    async def use_when_connected() -> None:
        for site in local_sites:
            try:
                await site.wait_for_trainers()
            except InputError as error:
                raise InputError(f"site {site.agent.kit.name!r}: {error}") from error
        async with create_client(consortium) as client:
            await wait_for_connections(client)
            await use_sandbox(Sandbox(consortium, client, local_sites))

    with contextlib.ExitStack() as reservations:
        consortium = _open_consortium(sites, directory / "consortium", replica_count, reservations)
        local_sites = [
            LocalSite(
                *create_agent_with_backend(
                    load_site_kit(kit), site.policy, site.path, directory / "sites" / kit.name
                )
            )
            for index, (site, kit) in enumerate(
                zip(sites, consortium.site_kit_directories, strict=True)
            )
            if consortium.roster.active_mask[index]
        ]
        log_path = directory / "replicas.log"
        async with start_replicas(consortium, directory, log_path) as replicas:
            await run_until_first_exit(
                use_when_connected(),
                raise_on_exit(replicas, log_path),
                *(run_agent(*site) for site in local_sites),
            )


def _open_consortium(
    sites: Sequence[SiteDirectory],
    directory: Path,
    replica_count: int | None,
    reservations: contextlib.ExitStack,
) -> Consortium:
    names = [site.name for site in sites]
    if not (directory / AUTHORITY_FILE).exists():
        members: dict[str, list[int]] = {}
        for index, site in enumerate(sites):
            for dataset_name in site.policy.get_datasets():
                members.setdefault(dataset_name, []).append(index)
        return provision_consortium(
            directory,
            names,
            reservations.enter_context(reserve_addresses(replica_count or 1)),
            consortium="sandbox",
            dataset_members={} if list(members) == [DEFAULT_DATASET] else members,
        )
    consortium = locate_kits(directory, load_authority(directory))
    known_names = [site.name for site in consortium.roster.sites]
    known_count = len(consortium.replica_kit_directories)
    if known_names != names or replica_count not in (None, known_count):
        raise InputError(
            f"{directory.parent} has a consortium with --replicas {known_count} and the sites "
            f"{join_names(known_names)}; delete it, or pass another --output-directory"
        )
    return consortium
