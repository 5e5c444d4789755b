"""The leader's volatile knowledge of the sites: connections, handshakes and responsiveness."""

import math
from collections.abc import Iterable

import numpy as np

from blindtune.coordinator.rounds.barriers import QUEUE_SECONDS, Barriers
from blindtune.crypto.keys import has_low_order
from blindtune.protocol.bitmaps import count_bitmap_bytes, split_rows
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.deadlines import HEARTBEAT_SECONDS
from blindtune.protocol.messages import HeldRounds, Hello, Lead, Session
from blindtune.protocol.roster import Roster
from blindtune.protocol.sessions import verify_session
from blindtune.protocol.site_faults import EXCLUSION_REMEDY, SessionRejectedError, SiteFault
from blindtune.schema.arrays import BoolArray
from blindtune.schema.study import MAX_TOTAL_NOISE

# A site that is this many hard timeouts behind the others gets nothing more until it has caught up.
_MAX_BACKLOG_TIMEOUTS = 2
# Within this time, a leader with few spare sites hands over to a replica that reaches a silent one.
_CUT_SECONDS = 5.0
_RECONNECT_SECONDS = 2.0
_JOIN_SECONDS_PER_SITE = 0.002
# A site is awaited through this many successive sessions that are too short for a round.
_MAX_SHORT_SESSION_COUNT = 3


class SiteDirectory:
    """Tracks which sites the leader can use.

    Attributes:
        is_synchronized: The site has been sent `Sync` on its current connection.
        is_expected: The site responds, or may be reconnecting.
        is_responding: It is synchronized, and has not been silent for longer than its link needs.
        may_be_cut: It has only just gone silent, and may still reach another replica.
        is_flapping: It keeps restarting, so no plan awaits a round that includes it.
        is_prompt: It responds, and at most `max_lag` later than the K-th site.
        is_needed: An evaluation in its closing window lacks K sites in a round without it.
        joined_times: When each site was last synchronized.
        available_times: The same, ignoring brief reconnections of an agent that kept running.
        is_inherited: The site has a new leader or connection, and awaits `Sync`. It can help to
            prepare rounds, unless its `Hello` shows a new session.
        reachable_times: From when on each site's current session has received every `Open`.
        silence_times: When each site was last synchronized but not responding.
        is_excluded: Its session is faulty, so it counts as absent even while it is connected.
        has_corrupt_seal: The site's sealed shares were probably why a round's did not decrypt.
        has_wrong_pads: The site's `Submit.pads` probably spoiled the shares of its self mask.
        rejected_macs: By receiver, the senders whose confirmations it could not verify.
        lease_requests: The barrier index of each request that awaits its grant, or 0.
        request_times: When each site's latest such request arrived. So for `hello_times`.
        lead_times: When the latest `Lead` that each site has answered was sent.
        plan_round_ids: Each site's latest `Hello.plan_round_id`.
        pending_hellos: The handshakes that the next step answers with `Sync`.
        leads: Each site's latest `Lead`, until its `Sync`.
        table_digests: Each site's latest `Hello.table_digest`.
    """

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        site_count = roster.site_count
        self.barriers = Barriers(site_count, roster.minimum_cohort_size)
        self.is_connected = np.zeros(site_count, np.bool_)
        self.is_synchronized = np.zeros(site_count, np.bool_)
        self.is_expected, self.is_responding, self.is_prompt = np.zeros((3, site_count), np.bool_)
        self.may_be_cut, self.is_needed, self.is_flapping = np.zeros((3, site_count), np.bool_)
        self._short_session_counts = np.zeros(site_count, np.int64)
        self.max_lag = QUEUE_SECONDS
        self.joined_times = np.full(site_count, -np.inf)
        self.available_times, self._responding_times = np.full((2, site_count), -np.inf)
        self.is_inherited, self._is_new_connection = np.zeros((2, site_count), np.bool_)
        self.reachable_times = np.full(site_count, -np.inf)
        self.silence_times, self._timeout_times = np.full((2, site_count), -np.inf)
        self.is_excluded = np.zeros(site_count, np.bool_)
        self.has_corrupt_seal = np.zeros(site_count, np.bool_)
        self.has_wrong_pads = np.zeros(site_count, np.bool_)
        self.rejected_macs: dict[int, BoolArray] = {}
        self.needs_lead = np.zeros(site_count, np.bool_)
        self.lease_requests = np.zeros(site_count, np.int64)
        self.request_times, self.hello_times = np.full((2, site_count), np.inf)
        self.lead_times = np.full(site_count, -np.inf)
        self.plan_round_ids = np.zeros(site_count, np.int64)
        self.pending_hellos: dict[int, Hello] = {}
        self.leads: dict[int, Lead] = {}
        self.table_digests: list[bytes | None] = [None] * site_count
        self._rejected_sessions: dict[int, tuple[Session | None, SiteFault]] = {}
        self._held_round_ids: dict[int, frozenset[int]] = {}
        self._unanswered_times: dict[int, float] = {}
        self.last_message_times = np.zeros(site_count)

    def classify_sites(self, now: float) -> None:
        """Decide, once per step, which sites are expected, responding and prompt."""
        barriers = self.barriers
        barriers.advance_quorum(self.joined_times, now)
        backlogs, timeout = now - barriers.overdue_times, barriers.hard_timeout
        is_behind = self.is_synchronized & (backlogs > _MAX_BACKLOG_TIMEOUTS * timeout)
        for site_index in np.flatnonzero(is_behind).tolist():
            self.restart_handshake(site_index)
        # No quorum shows who is late. After an outage, only disconnected sites are awaited anew.
        sent_times = barriers.find_unanswered_times(self.joined_times)
        sent_times[~self.is_synchronized] = barriers.unanswered_time
        lacks_quorum = now > sent_times + timeout
        due_times = np.where(lacks_quorum, self.last_message_times + HEARTBEAT_SECONDS, np.inf)
        due_times = np.minimum(due_times, barriers.overdue_times)
        silent_seconds = now - np.maximum(due_times, self.last_message_times)
        silent_seconds[self.is_excluded] = np.inf
        lags = np.sort(barriers.lags[self.is_responding])
        self.max_lag = QUEUE_SECONDS + barriers.queueing_delay
        self.max_lag += float(lags[len(lags) // 2]) if len(lags) else 0.0
        # A new connection has no queue, which `max_lag` includes.
        reconnect_seconds = _RECONNECT_SECONDS + barriers.base_round_trip - barriers.queueing_delay
        self.is_expected = (
            silent_seconds <= max(reconnect_seconds, 0) + self.max_lag + barriers.lags
        )
        self.is_responding = self.is_synchronized & (silent_seconds <= self.max_lag + barriers.lags)
        self.is_responding &= self.last_message_times >= self._timeout_times
        self.silence_times[self.is_synchronized & ~self.is_responding] = now
        self._responding_times[self.is_responding] = now
        self._short_session_counts *= self._select_recently_joined(now)
        self.is_flapping = self._short_session_counts > _MAX_SHORT_SESSION_COUNT
        # A cut connection closes after it has gone silent. A stopped agent's closes at once.
        is_candidate = (self.is_connected | self.may_be_cut) & ~self.is_flapping
        self.may_be_cut = is_candidate & ~self.is_responding & (silent_seconds < _CUT_SECONDS)
        self.is_prompt = self.is_responding & (np.maximum(backlogs, barriers.lags) <= self.max_lag)

    def record_timeouts(self, sites: BoolArray, quorum_time: float) -> None:
        """A round has failed without `sites`, so its retry must not rely on the silent ones.

        Those have sent nothing since `quorum_time`, and respond again with their next message.
        """
        is_silent = sites & (self.last_message_times < quorum_time)
        self._timeout_times[is_silent] = quorum_time
        self.is_responding, self.is_prompt = (
            self.is_responding > is_silent,
            self.is_prompt > is_silent,
        )

    def _select_recently_joined(self, now: float) -> BoolArray:
        return np.asarray(now < self.joined_times + max(_CUT_SECONDS, self.barriers.retry_seconds))

    def select_reachable(self) -> BoolArray:
        """Return the sites that accept the requests of a preparation."""
        return self.is_synchronized | self.is_inherited

    def inherit_sites(self, has_session: BoolArray, now: float) -> BoolArray:
        """Trust the logged sessions on new connections, which saves a round trip. Return those."""
        sites = self._is_new_connection & has_session & ~self.is_excluded
        self._is_new_connection[:], self.is_inherited[sites] = False, True
        self.reachable_times[sites] = now
        return sites

    def record_synchronized(self, sites: BoolArray, restarted: BoolArray, now: float) -> None:
        """Record that `sites` have been sent `Sync`, which ends their inheritance."""
        sites = sites & ~self.is_excluded
        self.is_expected, self.is_responding = self.is_expected | sites, self.is_responding | sites
        self.is_prompt |= sites & (self.barriers.lags <= self.max_lag)
        self.may_be_cut &= ~sites
        # A connection that is shorter than a reconnection may not even deliver an assignment.
        seconds = _RECONNECT_SECONDS + self.barriers.base_round_trip
        is_brief = self._responding_times >= np.maximum(now - seconds, self.joined_times + seconds)
        self.available_times[sites & (restarted | ~is_brief | np.isinf(self.joined_times))] = now
        self._short_session_counts += restarted & self._select_recently_joined(now)
        self.joined_times[sites], self.barriers.overdue_times[sites] = now, np.inf
        self.reachable_times[sites & (restarted | ~self.is_inherited)] = now
        self.is_inherited &= ~sites
        times, size = self.joined_times[self.is_synchronized], self._roster.minimum_cohort_size
        if len(times) >= size:
            self.barriers.quorum_joined_time = float(np.sort(times)[size - 1])

    def is_joining(self, now: float) -> bool:
        """Return whether the K-th site has just joined, and others are about to.

        A plan would have no margin yet, and use up a prepared round.
        """
        seconds = min(_JOIN_SECONDS_PER_SITE * self._roster.active_count, QUEUE_SECONDS)
        is_recent = now < self.barriers.quorum_joined_time + seconds
        return is_recent and bool(self._unanswered_times or self.pending_hellos)

    def set_connected(self, site_index: int, is_connected: bool) -> None:
        """Start or end a connection. A new one needs a new handshake."""
        self.is_connected[site_index] = self._is_new_connection[site_index] = is_connected
        self.restart_handshake(site_index)

    def restart_handshake(self, site_index: int) -> None:
        """Send the site no request of a preparation, and no update, until it answers `Lead`."""
        self.needs_lead[site_index] = self.is_connected[site_index]
        self.is_synchronized[site_index] = self.is_inherited[site_index] = False
        self.pending_hellos.pop(site_index, None)
        self.leads.pop(site_index, None)
        self._unanswered_times.pop(site_index, None)
        self.lease_requests[site_index] = 0
        self.has_corrupt_seal[site_index] = self.has_wrong_pads[site_index] = False
        self.rejected_macs.pop(site_index, None)
        for senders in self.rejected_macs.values():
            senders[site_index] = False

    def record_rejected_macs(self, receiver: int, senders: BoolArray) -> None:
        """Nobody can verify the report, so it affects only the requests to `receiver`."""
        self.rejected_macs[receiver] = self.rejected_macs.get(receiver, False) | senders

    def set_excluded(self, site_indices: Iterable[int]) -> None:
        """Replace the set of excluded sites."""
        self.is_excluded = np.isin(np.arange(len(self.is_excluded)), list(site_indices))
        for mask in (self.is_synchronized, self.is_inherited, self.is_responding, self.is_prompt):
            mask[self.is_excluded] = False

    def reject_session(self, site_index: int, session: Session | None, fault: SiteFault) -> None:
        """Start a new handshake with the site, which fails as long as it presents `session`."""
        if self._rejected_sessions.get(site_index) != (session, fault):
            self._rejected_sessions[site_index] = session, fault
            self.restart_handshake(site_index)

    def start_handshakes(self, lead: Lead, now: float) -> BoolArray:
        """Return the sites to which `lead` must be sent."""
        sites, self.needs_lead = self.needs_lead, np.zeros_like(self.needs_lead)
        self._unanswered_times.update(dict.fromkeys(np.flatnonzero(sites).tolist(), now))
        self.leads.update(dict.fromkeys(np.flatnonzero(sites).tolist(), lead))
        return sites

    def accept_hello(
        self, site_index: int, hello: Hello, logged_session: Session | None, now: float
    ) -> None:
        """Validate the one `Hello` that answers a `Lead`. Repetitions are ignored."""
        if site_index not in self._unanswered_times:
            return
        if hello.results:
            lead = self.leads[site_index]
            if hello.results.log_index != lead.log_index:
                return  # It answers an earlier `Lead`.
            split_rows(hello.results.ready, 1, count_bitmap_bytes(len(lead.evaluation_ids)))
        if hello.session != logged_session:
            verify_session(self._roster, site_index, hello.session)
            if has_low_order(hello.session.public_key):
                raise RemoteProtocolError("its session key is a point of low order")
        rejected = self._rejected_sessions.get(site_index)
        if rejected and hello.session == rejected[0]:
            raise SessionRejectedError(f"this site {rejected[1].reason}; {EXCLUSION_REMEDY}")
        for budget in (dataset.budget for dataset in hello.profile.datasets.values()):
            if not (
                0 <= budget.rho_budget < math.inf
                and 1 <= budget.validation_records <= 10**12
                and 0 <= budget.minimum_total_noise <= MAX_TOTAL_NOISE
            ):
                raise RemoteProtocolError(f"the site declared an invalid budget: {budget}")
        self.pending_hellos[site_index] = hello
        self.plan_round_ids[site_index] = hello.plan_round_id
        self.table_digests[site_index] = hello.table_digest
        self.end_handshake(site_index, hello, now)

    def end_handshake(self, site_index: int, answer: Hello | HeldRounds, now: float) -> bool:
        """Record an answer to `Lead`, and return whether it is the first one."""
        if site_index not in self._unanswered_times:
            return False
        self.lead_times[site_index] = lead_time = self._unanswered_times.pop(site_index)
        self.barriers.handshake_seconds[site_index] = now - lead_time
        self.hello_times[site_index] = now
        self._held_round_ids[site_index] = frozenset(answer.held_round_ids)
        return True

    def has_lost_shares(self, site_index: int, round_id: int) -> bool:
        """Return whether a site has reported, in its latest handshake, that it lacks the round."""
        held_round_ids = self._held_round_ids.get(site_index)
        return held_round_ids is not None and round_id not in held_round_ids
