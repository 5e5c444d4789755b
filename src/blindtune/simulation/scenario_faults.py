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

    Attributes:
        at_seconds: When the fault starts.
        duration_seconds: The time until it is undone. Without it, a power loss, wipe, rollback or
            restart starts its processes again at once, and any other fault is permanent.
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

    Attributes:
        at_message: The fault starts within 0.1 s after any site first sends this message after
            `at_seconds`. Its end does not move.
    """

    at_message: RoundStep | None = None


class KillLeader(LeaderFault, frozen=True, kw_only=True, tag="kill_leader"):
    """SIGKILL of the leader, with its etcd member and workers."""


class PauseLeader(LeaderFault, frozen=True, kw_only=True, tag="pause_leader"):
    """SIGSTOP of the leader, with its etcd member and workers."""


class IsolateLeader(LeaderFault, frozen=True, kw_only=True, tag="isolate_leader"):
    """The leader and its etcd member silently lose all traffic with the other replicas only."""


class DisconnectLeader(LeaderFault, frozen=True, kw_only=True, tag="disconnect_leader"):
    """The leader silently loses all traffic with `sites`. All other links stay.

    Attributes:
        sites: A half-open range of site indices, by default of all sites.
    """

    sites: SiteRange | None = None


class KillReplicas(LeaderFault, frozen=True, kw_only=True, tag="kill_replicas"):
    """SIGKILL of the leader and of other replicas.

    Attributes:
        replica_count: The number of killed replicas, with the leader.
    """

    replica_count: Annotated[int, Meta(ge=1)]


class PowerLossReplicas(LeaderFault, frozen=True, kw_only=True, tag="power_loss_replicas"):
    """SIGKILL of all replicas, which then start as after a reboot. The page cache survives."""


class RestartReplica(Fault, frozen=True, kw_only=True):
    """A restart of one replica with a changed disk. The replica is a follower if there is one."""


class WipeReplica(RestartReplica, frozen=True, kw_only=True, tag="wipe_replica"):
    """A follower, or the only replica, restarts with an empty disk."""


class RollbackReplica(RestartReplica, frozen=True, kw_only=True, tag="rollback_replica"):
    """A follower, or the only replica, restarts with its disk as at half of `at_seconds`."""


class SiteFault(Fault, frozen=True, kw_only=True):
    """A fault of some sites.

    Attributes:
        sites: A half-open range of site indices, by default of all sites.
    """

    sites: SiteRange | None = None

    def includes_site(self, site_index: int) -> bool:
        return self.sites is None or self.sites[0] <= site_index < self.sites[1]


class RestartSites(SiteFault, frozen=True, kw_only=True, tag="restart_sites"):
    """SIGKILL of the sites, which restart on the same disks."""


class WipeSites(RestartSites, frozen=True, kw_only=True, tag="wipe_sites"):
    """SIGKILL of the sites, which restart with only their credentials."""


class RollbackSites(RestartSites, frozen=True, kw_only=True, tag="rollback_sites"):
    """SIGKILL of the sites, which restart with their disks as at half of `at_seconds`."""


class DisconnectSites(SiteFault, frozen=True, kw_only=True, tag="disconnect_sites"):
    """The links silently lose everything. Running trainings go on.

    The connections are reset when the links return.

    Attributes:
        at_message: The fault starts within 0.1 s after any site first sends this message after
            `at_seconds`. Its end does not move.
    """

    at_message: RoundStep | None = None


class DegradeLinks(SiteFault, frozen=True, kw_only=True, tag="degrade_links"):
    """Changes the sites' links.

    Attributes:
        megabits_per_second: The new bandwidth.
        round_trip_ms: The new round trip.
    """

    megabits_per_second: MegabitsPerSecond | None = None
    round_trip_ms: RoundTripMs | None = None


class SlowTraining(SiteFault, frozen=True, kw_only=True, tag="slow_training"):
    """Slows the trainings that start meanwhile.

    Attributes:
        cost_factor: Multiplies their time.
    """

    cost_factor: PositiveFloat


class SetDropoutProbability(SiteFault, frozen=True, kw_only=True, tag="set_dropout_probability"):
    """Applies to the evaluations that are reported and the rounds that are planned meanwhile.

    Attributes:
        dropout_probability: Replaces the value of [sites].
    """

    dropout_probability: Probability


class CancelStudy(Fault, frozen=True, kw_only=True, tag="cancel_study"):
    """Cancels a study.

    Attributes:
        study: Its name.
    """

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
