"""The `[[faults]]` tables of a scenario file."""

import math
from typing import Annotated, Literal, TypeAlias

import msgspec
from msgspec import Meta

from blindtune.schema.study import NonNegativeFloat, PositiveFloat

SiteRange: TypeAlias = tuple[int, int]
Probability = Annotated[float, Meta(ge=0, le=1)]
MegabitsPerSecond = Annotated[float, Meta(ge=0.001, le=1e6)]
RoundTripMs = Annotated[float, Meta(ge=0, le=600_000)]
RoundStep = Literal["Escrow", "Acknowledge", "Submit", "SealedShares", "Confirm", "Reveal"]


class Fault(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, tag_field="kind"
):
    """A fault that starts at `at_seconds` and is undone `duration_seconds` later.

    Without a duration, a fault that is defined as a restart restarts its processes at once, and
    any other fault is permanent.
    """

    at_seconds: NonNegativeFloat
    duration_seconds: NonNegativeFloat | None = None

    @property
    def kind(self) -> str:
        return str(self.__struct_config__.tag)

    @property
    def end_seconds(self) -> float:
        if self.duration_seconds is not None:
            return self.at_seconds + self.duration_seconds
        is_restart = isinstance(self, RestartReplica | PowerLossReplicas | RestartSites)
        return self.at_seconds if is_restart else math.inf

    def is_active(self, elapsed_seconds: float) -> bool:
        return self.at_seconds <= elapsed_seconds < self.end_seconds


class LeaderFault(Fault, frozen=True, kw_only=True):
    """A fault that removes the leader. The report has one `failover_seconds` value for each.

    With `at_message`, it starts when any site first sends that after `at_seconds`.
    """

    at_message: RoundStep | None = None


class KillLeader(LeaderFault, frozen=True, kw_only=True, tag="kill_leader"):
    pass


class PauseLeader(LeaderFault, frozen=True, kw_only=True, tag="pause_leader"):
    pass


class IsolateLeader(LeaderFault, frozen=True, kw_only=True, tag="isolate_leader"):
    pass


class DisconnectLeader(LeaderFault, frozen=True, kw_only=True, tag="disconnect_leader"):
    """The leader loses its links to `sites`, by default all. All other links stay."""

    sites: SiteRange | None = None


class KillReplicas(LeaderFault, frozen=True, kw_only=True, tag="kill_replicas"):
    replica_count: Annotated[int, Meta(ge=1)]


class PowerLossReplicas(LeaderFault, frozen=True, kw_only=True, tag="power_loss_replicas"):
    pass


class RestartReplica(Fault, frozen=True, kw_only=True):
    """A restart of one replica with a changed disk. The replica is a follower if there is one."""


class WipeReplica(RestartReplica, frozen=True, kw_only=True, tag="wipe_replica"):
    pass


class RollbackReplica(RestartReplica, frozen=True, kw_only=True, tag="rollback_replica"):
    """The copy of the disk is taken at half of `at_seconds`."""


class SiteFault(Fault, frozen=True, kw_only=True):
    """A fault of the sites in the half-open range `sites`; by default, of all sites."""

    sites: SiteRange | None = None

    def includes_site(self, site_index: int) -> bool:
        return self.sites is None or self.sites[0] <= site_index < self.sites[1]


class RestartSites(SiteFault, frozen=True, kw_only=True, tag="restart_sites"):
    pass


class WipeSites(RestartSites, frozen=True, kw_only=True, tag="wipe_sites"):
    pass


class RollbackSites(RestartSites, frozen=True, kw_only=True, tag="rollback_sites"):
    """The copies of the disks are taken at half of `at_seconds`."""


class DisconnectSites(SiteFault, frozen=True, kw_only=True, tag="disconnect_sites"):
    """With `at_message`, the cut starts when any site first sends that after `at_seconds`."""

    at_message: RoundStep | None = None


class DegradeLinks(SiteFault, frozen=True, kw_only=True, tag="degrade_links"):
    megabits_per_second: MegabitsPerSecond | None = None
    round_trip_ms: RoundTripMs | None = None


class SlowTraining(SiteFault, frozen=True, kw_only=True, tag="slow_training"):
    cost_factor: PositiveFloat


class SetDropoutProbability(SiteFault, frozen=True, kw_only=True, tag="set_dropout_probability"):
    dropout_probability: Probability


class CancelStudy(Fault, frozen=True, kw_only=True, tag="cancel_study"):
    study: str


AnyFault: TypeAlias = (
    KillLeader
    | PauseLeader
    | IsolateLeader
    | DisconnectLeader
    | KillReplicas
    | PowerLossReplicas
    | WipeReplica
    | RollbackReplica
    | RestartSites
    | WipeSites
    | RollbackSites
    | DisconnectSites
    | DegradeLinks
    | SlowTraining
    | SetDropoutProbability
    | CancelStudy
)
