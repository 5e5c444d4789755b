"""The faults that scenario files lack, because only virtual processes and links can have them."""

from blindtune.simulation.scenario_faults import (
    DisconnectSites,
    Fault,
    PauseLeader,
    RestartSites,
    SiteFault,
)


class PowerOffSites(RestartSites, frozen=True, kw_only=True, tag="power_off_sites"):
    """The disks lose the writes that were not synced."""


class ResetConnections(DisconnectSites, frozen=True, kw_only=True, tag="reset_connections"):
    """A cut that both ends notice at once."""


class DelayMessages(SiteFault, frozen=True, kw_only=True, tag="delay_messages"):
    """Each message may wait until the end of the fault."""


class DuplicateMessages(SiteFault, frozen=True, kw_only=True, tag="duplicate_messages"):
    """Some messages arrive again, also after later ones."""


class StepClocks(Fault, frozen=True, kw_only=True, tag="step_clocks"):
    """The wall clocks of the first `replica_count` replicas are wrong by `seconds`."""

    seconds: float
    replica_count: int = 5


class SlewClocks(Fault, frozen=True, kw_only=True, tag="slew_clocks"):
    """The followers' wall clocks are wrong, and time daemons correct them by a change of rate.

    That also changes the `rate` of the monotonic clocks. A replica's slew ends when it leads.
    """

    rate: float


class SendCommand(Fault, frozen=True, kw_only=True, tag="send_command"):
    """One of `clients.COMMAND_NAMES`. With `awaits_end`, it follows the end of the study."""

    study: str
    command: str
    awaits_end: bool = False


class FreezeLeader(PauseLeader, frozen=True, kw_only=True, tag="freeze_leader"):
    """A hypervisor's pause, which also stops the monotonic clock."""


class PauseStudy(Fault, frozen=True, kw_only=True, tag="pause_study"):
    study: str = "study"


class ChangeRoster(Fault, frozen=True, kw_only=True, tag="change_roster"):
    """Adds a site, or revokes one. The sites restart within `duration_seconds`, and at most 2 s."""

    revoked_site: int | None = None
