"""The leader's volatile knowledge of the sites: connections, handshakes and link timing."""

import math

import numpy as np

from blindtune.coordinator.rounds.link_timing import LinkTiming, StepTimer
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.messages import Hello, Session
from blindtune.protocol.roster import Roster
from blindtune.protocol.sessions import verify_session
from blindtune.schema.arrays import BoolArray, FloatArray
from blindtune.schema.study import MAX_TOTAL_NOISE


class SiteDirectory:
    """Tracks which sites the leader can use.

    Attributes:
        is_synchronized: The site has been sent `Sync` on its current connection.
        is_suspected: The site missed a step of a round, and has sent nothing since.
        joined_times: When each site was last synchronized.
        is_inherited: The site was connected when the term began, and awaits `Sync`. It can help
            to prepare rounds, unless its `Hello` shows a new session.
        reachable_times: From when on each site's current session has received every `Open`.
        has_corrupt_seal: The site's sealed shares were probably why a round's did not decrypt.
        has_wrong_pads: The site's `Submit.pads` probably spoiled the shares of its self mask.
        rejected_macs: By receiver, the senders whose confirmations it could not verify.
        pending_hellos: The handshakes that the next step answers with `Sync`.
        defers_hellos: Handshakes wait for `release_hellos` before they become pending.
    """

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        site_count = roster.site_count
        self.timing = LinkTiming(site_count, roster.minimum_cohort_size)
        self.is_connected = np.zeros(site_count, np.bool_)
        self.is_synchronized = np.zeros(site_count, np.bool_)
        self.is_suspected = np.zeros(site_count, np.bool_)
        self.joined_times = np.full(site_count, -np.inf)
        self.is_inherited = np.zeros(site_count, np.bool_)
        self.reachable_times = np.full(site_count, -np.inf)
        self.has_corrupt_seal = np.zeros(site_count, np.bool_)
        self.has_wrong_pads = np.zeros(site_count, np.bool_)
        self.rejected_macs: dict[int, BoolArray] = {}
        self.needs_lead = np.zeros(site_count, np.bool_)
        self.pending_hellos: dict[int, Hello] = {}
        self._deferred_hellos: dict[int, Hello] = {}
        self.defers_hellos = False
        self.first_hello_time = math.inf
        self._rejected_sessions: dict[int, Session | None] = {}
        self._held_round_ids: dict[int, frozenset[int]] = {}
        self._lead_times: dict[int, float] = {}
        self._last_message_times = np.zeros(site_count)

    def select_responding(self) -> BoolArray:
        """Return the sites that are expected to answer a request."""
        return self.is_synchronized & ~self.is_suspected

    def select_reachable(self) -> BoolArray:
        """Return the sites that accept the requests of a preparation."""
        return self.is_synchronized | self.is_inherited

    def inherit_sites(self, has_session: BoolArray, now: float) -> None:
        """Trust the logged sessions of the connected sites, which saves a round trip."""
        self.is_inherited = self.is_connected & has_session
        self.reachable_times[self.is_inherited] = now

    def record_synchronized(self, sites: BoolArray, restarted: BoolArray) -> None:
        """End the inheritance of `sites`."""
        is_new = sites & (restarted | ~self.is_inherited)
        self.reachable_times[is_new] = self.joined_times[is_new]
        self.is_inherited &= ~sites

    def select_available(self, joined_before: FloatArray, active_after: FloatArray) -> BoolArray:
        """Return, per row of the two columns of times, which sites have stayed responsive."""
        is_available: BoolArray = self.joined_times <= joined_before
        is_available &= self._last_message_times >= active_after
        return is_available & self.select_responding()

    def set_connected(self, site_index: int, is_connected: bool) -> None:
        """Start or end a connection. A new one needs a new handshake."""
        self.is_connected[site_index] = self.needs_lead[site_index] = is_connected
        self.is_synchronized[site_index] = self.is_inherited[site_index] = False
        self.pending_hellos.pop(site_index, None)
        self._deferred_hellos.pop(site_index, None)
        self._lead_times.pop(site_index, None)
        self.has_corrupt_seal[site_index] = self.has_wrong_pads[site_index] = False
        self.rejected_macs.pop(site_index, None)
        for senders in self.rejected_macs.values():
            senders[site_index] = False

    def record_rejected_macs(self, receiver: int, senders: BoolArray) -> None:
        """Nobody can verify the report, so it affects only the requests to `receiver`."""
        self.rejected_macs[receiver] = self.rejected_macs.get(receiver, False) | senders

    def reject_session(self, site_index: int, session: Session | None) -> None:
        """Start a new handshake with the site, which fails as long as it presents `session`."""
        self._rejected_sessions[site_index] = session
        self.set_connected(site_index, bool(self.is_connected[site_index]))

    def start_handshakes(self, now: float) -> BoolArray:
        """Return the sites to which `Lead` must be sent."""
        sites, self.needs_lead = self.needs_lead, np.zeros_like(self.needs_lead)
        self._lead_times.update(dict.fromkeys(np.flatnonzero(sites).tolist(), now))
        return sites

    def accept_hello(self, site_index: int, hello: Hello, now: float) -> None:
        """Validate the one `Hello` that answers a `Lead`. Repetitions are ignored."""
        if site_index not in self._lead_times:
            return
        verify_session(self._roster, site_index, hello.session)
        if hello.session == self._rejected_sessions.get(site_index):
            raise RemoteProtocolError("its session sent an invalid escrow; restart the site agent")
        for budget in (dataset.budget for dataset in hello.profile.datasets.values()):
            if not (
                0 <= budget.rho_budget < math.inf
                and 1 <= budget.validation_records <= 10**12
                and 0 <= budget.minimum_total_noise <= MAX_TOTAL_NOISE
            ):
                raise RemoteProtocolError(f"the site declared an invalid budget: {budget}")
        self.timing.record_handshake(site_index, now - self._lead_times.pop(site_index))
        hellos = self._deferred_hellos if self.defers_hellos else self.pending_hellos
        hellos[site_index] = hello
        self.first_hello_time = min(self.first_hello_time, now)
        self._held_round_ids[site_index] = frozenset(hello.held_round_ids)

    def release_hellos(self) -> None:
        """End the deferral of handshakes."""
        self.pending_hellos |= self._deferred_hellos
        self._deferred_hellos, self.defers_hellos = {}, False

    def has_lost_shares(self, site_index: int, round_id: int) -> bool:
        """Return whether a site that restarted during a round has reported that it lacks it."""
        held_round_ids = self._held_round_ids.get(site_index)
        return held_round_ids is not None and round_id not in held_round_ids

    def record_message(self, site_index: int, now: float) -> None:
        """Any message shows that the site is alive."""
        self._last_message_times[site_index] = now
        self.is_suspected[site_index] = False

    def suspect_silent_sites(self, timer: StepTimer) -> None:
        """Suspect the sites that have sent nothing since a request could have reached them."""
        reached_time = timer.sent_time + self.timing.round_trip / 2
        self.is_suspected |= (
            timer.asked & ~timer.has_responded & (self._last_message_times < reached_time)
        )
