"""The leader's state machine for one term. It does no I/O: see `LeaderEffects`."""

import os
from collections.abc import Callable

import numpy as np
from msgspec.structs import replace

from blindtune.coordinator.effects import LeaderEffects, Outbox, ProposalResult
from blindtune.coordinator.leader.announcements import ShareTable, SyncBuilder, build_update
from blindtune.coordinator.leader.charge_reports import ChargeReports
from blindtune.coordinator.leader.command_order import convert_to_events
from blindtune.coordinator.leader.commands import Command
from blindtune.coordinator.leader.free_budget import (
    create_reduction_events,
    create_reservation_events,
    create_share_events,
    list_freed_shares,
)
from blindtune.coordinator.leader.outages import list_outage_events
from blindtune.coordinator.leader.reservations import Reservations
from blindtune.coordinator.leader.restoration import (
    abandon_restored_evaluations,
    create_restore_record,
    prune_restored_trials,
    resume_lease_wait,
    shows_lost_entry,
    shows_unrecorded_restore,
)
from blindtune.coordinator.leader.rollback import RollbackDetector
from blindtune.coordinator.leader.roster_adoption import RosterAdoption, abandon_evaluations
from blindtune.coordinator.rounds.context import SECURE_COLLECTORS, RoundCollectors
from blindtune.coordinator.rounds.engine import RoundEngine
from blindtune.coordinator.rounds.site_directory import SiteDirectory
from blindtune.coordinator.scheduling.context import SchedulerContext
from blindtune.coordinator.scheduling.leases import Leases
from blindtune.coordinator.scheduling.scheduler import Scheduler
from blindtune.coordinator.scheduling.serving import Serving
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.coordinator.state.site_costs import has_other_costs
from blindtune.coordinator.state.study import Study
from blindtune.coordinator.studies.decisions import Pruner
from blindtune.coordinator.studies.drivers import StudyDrivers
from blindtune.coordinator.studies.holdings import Holdings, list_limited_indices
from blindtune.crypto.redaction import SALT_SIZE
from blindtune.protocol import messages, records
from blindtune.protocol.roster import Roster
from blindtune.protocol.roster_changes import validate_successor
from blindtune.schema.arrays import BoolArray, FloatArray, UInt64Array

ACTIVE_STEP_SECONDS = 0.05
_MIN_LOADED_EVALUATION_COUNT = 2000
_SHARE_EVENTS = (records.StudyExtended, records.ShareRaised)
# The commands that can leave a paused study's owner above the quota, or take its share.
_QUOTA_EVENTS = (
    records.QuotaSet,
    records.EqualQuotaSet,
    records.StudyStateChanged,
    records.StudyCreated,
    records.StudyExtended,
)
_URGENT_EVENTS = (records.EvaluationsAssigned, records.EvaluationsClosed, records.RoundsAborted)


class LeaderCore:
    """`execute_command`, `log_events` and `run_step` change `state` before the append.

    If the append fails, or if one of the latter two raises, the caller discards this core and
    rebuilds `state` from the log. The other methods log nothing, and may be called while an append
    is in flight. `now` is the log's time: it never decreases, and starts at `state.time` or later.
    """

    def __init__(
        self,
        state: CampaignState,
        roster: Roster,
        term: int,
        now: float,
        collectors: RoundCollectors = SECURE_COLLECTORS,
        random_bytes: Callable[[int], bytes] = os.urandom,
    ) -> None:
        validate_successor(state.adopted_roster or roster, roster)
        self.state = state
        self.term = term
        self._announced_index, self._next_update_time = state.log_index, now
        self._roster, self._collectors, self._random_bytes = roster, collectors, random_bytes
        self._is_first_step = True
        self._connected_indices: set[int] = set()
        self._charge_reports, self._unreported_count = ChargeReports(state), -1
        self._outbox = Outbox(state)
        abandon_restored_evaluations(state, self._outbox, now)
        self._adoption: RosterAdoption | None = None
        if state.adopted_roster is None or state.roster.digest != roster.digest:
            adoption = RosterAdoption(state, self._outbox, roster)
            self._adoption = None if adoption.try_adoption(now) else adoption
        self._start_roster(now)

    def _start_roster(self, now: float) -> None:
        """Create the volatile state for the logged roster."""
        state, outbox = self.state, self._outbox
        self._study_pages: dict[int, list[messages.StudyTerms]] = {}
        self.sites = sites = SiteDirectory(state.roster)
        for site_index in self._connected_indices:
            sites.set_connected(site_index, True)
        self._engine = RoundEngine(state, sites, outbox, now, self._collectors)
        self._leases = Leases(state, sites.barriers, now)
        resume_lease_wait(state, self._leases)
        self._pruner = Pruner(state, outbox, self._leases.select_prunable)
        self._rollback_detector = RollbackDetector(state, sites)
        self._reservations = Reservations(state)
        self._drivers = StudyDrivers(state, outbox, self._leases.select_prunable)
        self._context = context = SchedulerContext(
            state, sites, self._engine, outbox, Serving(state)
        )
        self.scheduler = Scheduler(context, self._drivers)
        self._engine.abort_closed_rounds(now)
        self.scheduler.cancel_evaluations(now)

    def get_step_interval(self) -> float:
        """Return the longest time until the next `run_step`, in seconds."""
        is_active = self._engine.is_active or self._outbox.unannounced_events
        return ACTIVE_STEP_SECONDS if is_active else self.scheduler.get_step_interval()

    def get_slot_utilization(self) -> FloatArray:
        """Return the fraction of each site's slots that is busy, or NaN if that is unknown."""
        slots = self.scheduler.slots
        is_known = self.sites.is_synchronized & np.isfinite(slots.counts)
        fractions = np.minimum(slots.count_running() / slots.counts, 1)
        padding = 0, self._roster.site_count - len(fractions)
        return np.pad(np.where(is_known, fractions, np.nan), padding, constant_values=np.nan)

    def get_synchronized_mask(self) -> BoolArray:
        """Return whether each site of the replica's roster has been sent `Sync`."""
        padding = 0, self._roster.site_count - self.state.roster.site_count
        return np.pad(self.sites.is_synchronized, padding)

    def handle_connect(self, site_index: int) -> None:
        """Start a connection with an authenticated site. It replaces any earlier one."""
        self._connected_indices.add(site_index)
        if site_index < self.state.roster.site_count:
            self.sites.set_connected(site_index, True)
        elif self._adoption:
            self._adoption.record_new_roster(site_index, [])

    def handle_disconnect(self, site_index: int) -> None:
        """End the site's connection."""
        self._connected_indices.discard(site_index)
        if site_index < self.state.roster.site_count:
            self.sites.set_connected(site_index, False)

    def handle_message(self, site_index: int, message: messages.SiteMessage, now: float) -> None:
        """Process a message. On `RemoteProtocolError` the caller closes that site's connection."""
        sites = self.sites
        if site_index >= self.state.roster.site_count:  # Only the pending roster has this site.
            return
        sites.last_message_times[site_index] = now
        if isinstance(message, messages.Hello):
            if message.term == self.term:
                sites.accept_hello(site_index, message, self.state.sessions[site_index], now)
        elif isinstance(message, messages.HeldRounds):
            if (
                self._adoption
                and message.term == self.term
                and sites.end_handshake(site_index, message, now)
            ):
                self._adoption.record_new_roster(site_index, message.held_round_ids)
        elif not isinstance(message, messages.SiteReport):
            self._engine.handle_response(site_index, message)
        if not sites.is_synchronized[site_index]:
            return
        self.scheduler.handle_message(site_index, message, now)
        if isinstance(message, messages.BarrierAnswer):
            sites.barriers.record_answer(site_index, message.barrier_index, now)
            self._charge_reports.record_answer(site_index)
            if message.requests_lease:
                sites.lease_requests[site_index] = message.barrier_index
                sites.request_times[site_index] = now
        elif isinstance(message, messages.SpendingReport):
            self._charge_reports.add_report(site_index, message)

    def handle_proposals(self, result: ProposalResult) -> None:
        """Take the result of a `ProposalRequest` of this term."""
        self._drivers.add_result(result)
        self.scheduler.record_change()

    def handle_totals(self, round_id: int, totals: UInt64Array) -> None:
        """Take the result of a `MaskRemoval` of this term."""
        self._engine.handle_totals(round_id, totals)

    def fail_study(self, study: Study, error: Exception) -> None:
        """End `study` in one of the next steps, because a task outside the core raised `error`."""
        self._drivers.failures.add_failure(study, error)

    def execute_command(self, command: Command, now: float) -> None:
        """Log a command, or raise its error. It is durable with the effects of the next step."""
        self.log_events(convert_to_events(self.state, command, now), now)

    def log_events(self, events: list[records.LogEvent], now: float) -> None:
        """Log the events of a command or of the clock."""
        limited_indices = list_limited_indices(self.state)
        for event in events:
            was_confirmed = self.state.is_time_confirmed
            self._outbox.log_event(event, now)
            if isinstance(event, records.ClockRead):
                if event.is_confirmed and (event.skipped_seconds or not was_confirmed):
                    # The next leader needs the sites' bounds, so they await no regular grant.
                    grant = messages.Lease(0, now, now)
                    self._outbox.broadcast_message(self.sites.is_synchronized, grant)
                self._leases.shift_times(event.skipped_seconds, now)
                self.sites.hello_times += event.skipped_seconds
                if self._adoption:
                    self._adoption.shift_times(event.skipped_seconds)
        if any(isinstance(event, _QUOTA_EVENTS) for event in events):
            for event in self._reservations.create_initial_events(limited_indices):
                self._outbox.log_event(event, now)
            for event in list_freed_shares(self.state):
                self._outbox.log_event(event, now)
        if events:
            self.scheduler.cancel_evaluations(now)

    def run_step(self, now: float) -> LeaderEffects:
        """Act on the events since the last step, and on the time."""
        self.sites.classify_sites(now)
        is_available = self.sites.is_synchronized & self.sites.is_expected
        serving, failures = self._context.serving, self._drivers.failures
        for outage in list_outage_events(
            self.state, serving, self.scheduler, failures, is_available, now
        ):
            self._outbox.log_event(outage, now)
        if self._adoption:
            self._finish_committed_rounds(self._adoption, now)
        if self._adoption:
            return self._outbox.collect_effects()
        self._start_handshakes(now)
        self._record_restores(now)
        if self.state.suspected_rosters and not self._try_excluding_rollback(now):
            return self._outbox.collect_effects()
        has_restored_trials = not prune_restored_trials(self._pruner, now)
        # Under the old roster, sites that have seen no lost entry would accept the log.
        if self.state.awaits_new_roster:
            self._announce_changes(now)
            return self._outbox.collect_effects()
        if has_restored_trials:
            self._collect_witness_charges(now)
        for site_index, hello in self.sites.pending_hellos.items():
            self._charge_reports.add_lost_studies(site_index, hello)
        self._log_charges(now)
        self.scheduler.close_evaluations(now)
        if self._has_failover_requests(now) or (
            not self._is_update_urgent() and self.scheduler.try_deferring_offers(now)
        ):
            self._outbox.effects.defers_offers = True
            return self._outbox.collect_effects()
        if not has_restored_trials:  # A study would promote them.
            self.scheduler.assign_evaluations(now)
        for share in self._reservations.create_raise_events():
            self._outbox.log_event(share, now)
        if self._is_update_due(now):
            self._announce_changes(now)
            self._synchronize_sites(now, defers_witnesses=has_restored_trials)
            self._grant_leases(now)
        # They follow the sites' profiles at once, so that no later command takes their budget.
        for reservation in create_reservation_events(self.state):
            self._outbox.log_event(reservation, now)
        # Plans follow the update, so that a site at an update's position has every earlier plan.
        self.scheduler.plan_rounds(now)
        return self._outbox.collect_effects()

    def _log_charges(self, now: float) -> None:
        """Log the sites' reports, and fit the studies' shares to them."""
        state, outbox = self.state, self._outbox
        datasets = state.roster.datasets if self._charge_reports.has_awaited_report() else ()
        previous_holdings = [Holdings(state, dataset) for dataset in datasets]
        for event in self._charge_reports.collect_events():
            outbox.log_event(replace(event, salts=[self._random_bytes(SALT_SIZE)]), now)
            self._reservations.record_reported_charges()
        for holdings in previous_holdings:
            for share in create_reduction_events(state, holdings):
                outbox.log_event(share, now)
        if self._unreported_count != (count := len(state.unreported_site_names)):
            self._unreported_count = count
            for share in create_share_events(state):
                outbox.log_event(share, now)

    def _has_failover_requests(self, now: float) -> bool:
        """Return whether the step has a term's first `Lead`, or a round's first reveal requests.

        Under load, offers and `Sync` would delay those by up to a second.
        """
        is_first_step, self._is_first_step = self._is_first_step, False
        is_loaded = len(self.state.evaluations) >= _MIN_LOADED_EVALUATION_COUNT
        return is_loaded and (is_first_step or self._engine.has_first_reveal_requests(now))

    def _record_restores(self, now: float) -> None:
        """Log each loss of entries that the pending handshakes show."""
        state = self.state
        if state.awaits_new_roster:
            return
        if self._rollback_detector.detect_rollback():
            self._log_restore(records.LogRestored(), now)
            return
        for hello in list(self.sites.pending_hellos.values()):
            if shows_unrecorded_restore(state, hello):
                self._log_restore(create_restore_record(state, hello), now)

    def _try_excluding_rollback(self, now: float) -> bool:
        """Until this succeeds, no site is synchronized, and nothing is released or decided."""
        state = self.state
        if self._rollback_detector.has_checked_enough():
            self._outbox.log_event(records.RollbackExcluded(), now)
            return True
        is_overdue = self._engine.extend_expiry(state.evaluations.deadline_time <= now)
        abandon_evaluations(state, self._outbox, is_overdue, now)
        self._engine.abort_closed_rounds(now)
        self._announce_changes(now)
        return False

    def _collect_witness_charges(self, now: float) -> None:
        """Their ledgers have the only copy of lost charges. A profile has the exposure charges."""
        state, profiles = self.state, {}
        for index, hello in self.sites.pending_hellos.items():
            if hello.ledger_roster_version < state.roster.version and shows_lost_entry(
                state, hello
            ):
                self._charge_reports.add_hello(index, hello)
                if hello.profile != state.profiles[index]:
                    profiles[index] = hello.profile
        self._log_profiles(profiles, [state.sessions[index] for index in profiles], now)

    def _log_profiles(
        self,
        profiles: dict[int, messages.SiteProfile],
        sessions: list[messages.Session | None],
        now: float,
    ) -> None:
        if profiles:
            salts = [self._random_bytes(SALT_SIZE) for _ in profiles]
            event = records.SitesJoined(list(profiles), sessions, list(profiles.values()), salts)
            self._outbox.log_event(event, now)

    def _log_restore(self, event: records.LogRestored, now: float) -> None:
        self._outbox.log_event(event, now)
        abandon_restored_evaluations(self.state, self._outbox, now)
        self._engine.abort_closed_rounds(now)

    def _finish_committed_rounds(self, adoption: RosterAdoption, now: float) -> None:
        self._start_handshakes(now)
        is_overdue = self._engine.extend_expiry(adoption.select_overdue(now))
        abandon_evaluations(self.state, self._outbox, is_overdue, now)
        self._engine.abort_closed_rounds(now)
        detector = self._rollback_detector
        # Lost entries may have abandoned these rounds (P4), or pruned the open trials (P3).
        is_log_checked = not self.state.suspected_rosters or (
            not detector.detect_rollback() and detector.has_checked_enough()
        )
        if is_log_checked:
            self._engine.send_committed_plans(adoption.collect_share_holders())
            self._engine.advance_rounds(now)
        self._announce_changes(now)
        if is_log_checked:  # `Sync` grants a lease.
            self._synchronize_sites(now, defers_witnesses=False)
        self.scheduler.send_barrier(now)
        if adoption.try_adoption(now):
            self._adoption = None
            self._start_roster(now)

    def _start_handshakes(self, now: float) -> None:
        if self.sites.needs_lead.any():
            roster, ids = self.state.roster, self.state.evaluations.evaluation_ids.copy()
            lead = messages.Lead(self.term, self.state.log_index, roster.version, roster.digest)
            lead = replace(
                lead, requests_locks=bool(self.state.suspected_rosters), evaluation_ids=ids
            )
            if self._adoption:
                lead = replace(lead, former_roster=self._adoption.former_roster)
            sites = self.sites.start_handshakes(lead, now)
            pages, self._study_pages = self._study_pages, {}
            has_page = np.isin(np.arange(len(sites)), list(pages))
            self._outbox.broadcast_message(sites & ~has_page, lead)
            self._outbox.send_messages(
                (index, replace(lead, studies=page))
                for index, page in pages.items()
                if sites[index]
            )
            self._engine.handle_handshakes(sites, now)

    def _grant_leases(self, now: float) -> None:
        """A grant follows every decision that preceded its request (P3)."""
        requests = self.sites.lease_requests
        for barrier_index in sorted(set(requests.tolist()) - {0}):
            sites = requests == barrier_index
            request_time = float(self.sites.request_times[sites].max())
            grant = messages.Lease(barrier_index, request_time, self._get_confirmed_time(now))
            self._outbox.broadcast_message(sites, grant)
        self._leases.record_grants(requests > 0, now)
        requests[:] = 0

    def _get_confirmed_time(self, now: float) -> float | None:
        return now if self.state.is_time_confirmed else None

    def _is_update_due(self, now: float) -> bool:
        """An update costs each site a ledger write, so decisions wait for the next offers."""
        return now >= self._next_update_time or self._is_update_urgent()

    def _is_update_urgent(self) -> bool:
        events = self._outbox.unannounced_events
        return bool(self.sites.pending_hellos) or any(
            isinstance(event, _URGENT_EVENTS) for event in events
        )

    def _announce_changes(self, now: float) -> None:
        events, self._outbox.unannounced_events = self._outbox.unannounced_events, []
        self._announce_shares(events)
        if events and (update := build_update(self.state, events, self._announced_index)):
            self._announced_index = update.position.index
            if update.ended_round_ids:
                self._next_update_time = now + min(1.2 * self._context.round_interval, 1.0)
            self._outbox.broadcast_message(self.sites.is_synchronized, update)
            self._leases.record_announcement(now)

    def _announce_shares(self, events: list[records.LogEvent]) -> None:
        state = self.state
        indices = {item.study_index for item in events if isinstance(item, _SHARE_EVENTS)}
        indices |= self._reservations.update_shares(events)
        for declines in map(self.scheduler.progress.get_study_declines, indices):
            declines[declines == messages.DeclineReason.BUDGET] = 0  # The share may have risen.
        created_count = sum(isinstance(event, records.StudyCreated) for event in events)
        indices.update(range(len(state.studies) - created_count, len(state.studies)))
        studies = [state.studies[index] for index in sorted(indices)]
        if studies and (table := ShareTable(state, studies, self._reservations.shares)).studies:
            for sites in table.group_sites(np.flatnonzero(self.sites.is_synchronized).tolist()):
                self._outbox.effects.messages.append((sites, table.build_shares(sites[0])))

    def _synchronize_sites(self, now: float, defers_witnesses: bool) -> None:
        """`Sync` erases a witness's evidence, and must have no trial that lost entries ended."""
        state, sites = self.state, self.sites
        if not sites.pending_hellos:
            return
        is_deferred = self._engine.select_deferred_syncs(now)
        hellos = {
            index: sites.pending_hellos.pop(index)
            for index, hello in list(sites.pending_hellos.items())
            if not (is_deferred[index] or shows_unrecorded_restore(state, hello))
            and not (defers_witnesses and shows_lost_entry(state, hello))
        }
        if not hellos:
            return
        builder = SyncBuilder(state, self._reservations.shares)
        for index in list(hellos):
            # Each page costs another handshake, so that the site's link sets the pace.
            if page := builder.find_study_page(hellos[index]):
                self._study_pages[index] = page
                sites.restart_handshake(index)
                del hellos[index]
        joined, restarted = np.zeros((2, len(sites.is_synchronized)), np.bool_)
        for index, hello in hellos.items():
            joined[index], restarted[index] = True, hello.session != state.sessions[index]
        changed = {
            index: hello.profile
            for index, hello in hellos.items()
            if restarted[index] or hello.profile != state.profiles[index]
        }
        has_new_costs = bool(self._reservations.shares) and any(
            has_other_costs(state.profiles[index], item) for index, item in changed.items()
        )
        self._log_profiles(changed, [hellos[index].session for index in changed], now)
        if has_new_costs:
            self._fit_shares_to_profiles(now)
            builder.shares = self._reservations.shares
        times, log_time = sites.hello_times.tolist(), self._get_confirmed_time(now)
        self._outbox.send_messages(
            (
                index,
                replace(
                    builder.build_sync(index, hello), hello_time=times[index], log_time=log_time
                ),
            )
            for index, hello in hellos.items()
        )
        self._leases.record_new_sessions(restarted)
        self._leases.record_grants(joined, now)
        self.scheduler.reset_sites(joined)
        sites.is_synchronized |= joined
        self._engine.handle_synchronized(joined, restarted)
        sites.record_synchronized(joined, restarted, now)
        self._restore_results(hellos)

    def _fit_shares_to_profiles(self, now: float) -> None:
        """A reservation is a fraction at one site, and a new profile can make that another site.

        A site judges the open evaluations by the shares in its `Sync`, so this precedes it.
        """
        self._reservations.record_reported_charges()
        for share in self._reservations.create_raise_events():
            self._outbox.log_event(share, now)
        self._announce_changes(now)

    def _restore_results(self, hellos: dict[int, messages.Hello]) -> None:
        """Apply the answers to each `Lead` together: one by one, 1,000 sites would take seconds."""
        bitmaps: dict[messages.Lead, dict[int, bytes]] = {}
        for index, hello in hellos.items():
            lead = self.sites.leads.pop(index)
            if hello.results:
                bitmaps.setdefault(lead, {})[index] = hello.results.ready
        for lead, by_site in bitmaps.items():
            self.scheduler.restore_results(lead.evaluation_ids, by_site)
