"""What the API needs from its replica."""

from collections.abc import Mapping, Sequence
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass
from typing import Protocol

from blindtune.coordinator.api.peers import PeerClient
from blindtune.coordinator.leader.command_order import AnyCommand
from blindtune.coordinator.leader.site_timing import SiteTiming
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.study import Study
from blindtune.deployment.kits import ReplicaKit
from blindtune.deployment.users import User
from blindtune.protocol.messages.tracebacks import Traceback
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.jobs import UploadProgress
from blindtune.store.interface import LogStore
from blindtune.store.model_directory import PartialFile


class ModelStoreInterface(Protocol):
    """The files of shared models. Each call answers within about a second."""

    async def receive_chunk(self, partial: PartialFile, offset: int, data: bytes) -> UploadProgress:
        """Append to an upload, and replicate it once it is complete."""

    async def replicate_files(self, files: Sequence[PartialFile]) -> bool:
        """Return True once a majority has verified each file, or False while that goes on."""

    async def read_range(self, digest: str, size: int, offset: int, length: int) -> bytes:
        """Return no bytes while this replica lacks the file."""


class ReplicaInterface(Protocol):
    """A replica. The API runs on its event loop, so no handler may block for long."""

    @property
    def name(self) -> str: ...

    @property
    def kit(self) -> ReplicaKit: ...

    @property
    def store(self) -> LogStore: ...

    @property
    def models(self) -> ModelStoreInterface: ...

    @property
    def shared_tracebacks(self) -> Mapping[int, list[Traceback]]:
        """By index in the kit's roster, what each connected site has approved."""

    @property
    def is_leader(self) -> bool:
        """Whether this replica leads, and has applied the entries of all earlier terms."""

    def get_leader_name(self) -> str | None: ...

    def get_time(self) -> float:
        """Return the current Unix time, for comparisons with the log's times."""

    def describe_problem(self) -> str | None:
        """Return why this replica does not count as healthy, if it does not."""

    def has_caught_up(self) -> bool:
        """Return whether the state has every entry that this replica has ever served."""

    async def confirm_leadership(self) -> None:
        """Raise `NotLeaderError` unless this replica still leads."""

    def get_connected_mask(self) -> BoolArray:
        """Return, by index in the kit's roster, whether each site is connected to this replica."""

    def get_slot_utilization(self) -> FloatArray:
        """Return each site's busy fraction of its slots, or NaN if it is unknown."""

    def get_site_timing(self) -> SiteTiming:
        """Raise `NotLeaderError` unless this replica leads."""

    def get_awaited_sites(self, study: Study) -> IntArray:
        """Return the absent sites without which the leader starts no trial on the dataset."""

    def read_state(self) -> AbstractAsyncContextManager[CampaignState]:
        """Hold the committed state, which does not change until the context exits."""

    async def execute_command(self, command: AnyCommand) -> None:
        """Return once the command is committed and applied."""


@dataclass(frozen=True)
class ApiContext:
    """The first argument of every handler. `token` is the calling user's."""

    replica: ReplicaInterface
    peers: PeerClient
    user: User
    token: str
