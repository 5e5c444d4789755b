"""All sites of a modelled campaign. They exchange the production messages."""

import itertools
import math
import random
from collections.abc import Callable, Mapping, Sequence

import numpy as np

from blindtune.crypto.hash_chain import GENESIS_HASH
from blindtune.crypto.keys import IdentityKey
from blindtune.protocol import messages
from blindtune.protocol.bitmaps import decode_bitmap, encode_bitmap, pack_rows
from blindtune.protocol.roster import Roster
from blindtune.protocol.sessions import SiteSession, compute_table_digest
from blindtune.protocol.trial_table import get_trial_ids, group_indices_by_value
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.simulation.campaign import SimulatedStudy, build_site_rules
from blindtune.simulation.conditions import compute_training_conditions
from blindtune.simulation.model.network import AddressedMessages, ModelNetwork
from blindtune.simulation.model.queues import TrainingQueues, Trainings
from blindtune.simulation.model.site_rounds import ModelSiteRounds
from blindtune.simulation.model.traces import ModelTraces, UnreleasedEvaluation
from blindtune.simulation.objectives import compute_site_costs
from blindtune.simulation.scenario import Scenario
from blindtune.simulation.sites.dropouts import hash_to_uniform
from blindtune.simulation.virtual_link import ROUNDING_SECONDS, TO_REPLICA
from blindtune.simulation.virtual_loop import VirtualLoop
from blindtune.site.runtime.result_batcher import compute_report_interval


def _group_by_site(trainings: Trainings) -> dict[int, IntArray]:
    """Return each site's distinct evaluation ids, in increasing order."""
    if not len(trainings.site_indices):
        return {}
    limit = trainings.evaluation_ids.max() + 1
    keys = np.sort(trainings.site_indices * limit + trainings.evaluation_ids)
    sites, ids = np.divmod(keys[np.r_[True, keys[1:] > keys[:-1]]], limit)
    bounds = sites.searchsorted(np.arange(sites[-1] + 2)).tolist()
    return {index: ids[start:end] for index, (start, end) in enumerate(itertools.pairwise(bounds))}


class ModelSites:
    """A site declines the studies that do not enroll it. It keeps no ledger, and so no budget.

    All sites share one copy of the trials, which the first message of a log position updates. A
    site starts an offer only when it has received that position itself.
    """

    def __init__(
        self,
        loop: VirtualLoop,
        network: ModelNetwork,
        report_interval: float,
        get_exact_time: Callable[[], float],
        scenario: Scenario,
        studies_by_name: Mapping[str, SimulatedStudy],
        roster: Roster,
        identity_keys: Sequence[IdentityKey],
        rng: np.random.Generator,
    ) -> None:
        """From `get_exact_time` on, sites report as soon as real ones would."""
        self._loop, self._network, self._report_interval = loop, network, report_interval
        self._get_exact_time = get_exact_time
        self._exact_interval = min(compute_report_interval(roster.site_count), report_interval)
        self._scenario, self._roster, self._identity_keys = scenario, roster, identity_keys
        self._studies_by_name = studies_by_name
        self._site_count = site_count = roster.site_count
        self._profiles = [
            build_site_rules(scenario, studies_by_name, index).profile
            for index in range(site_count)
        ]
        self._random_bytes = random.Random(scenario.seed).randbytes
        self._sessions = list(map(self._create_session, range(site_count)))
        slot_counts = np.array([profile.training_slots for profile in self._profiles])
        self.queues = TrainingQueues(slot_counts, scenario.sites.training_time_log_sigma, rng)
        self._rounds = ModelSiteRounds(roster, rng.spawn(1)[0])
        self._silence_probabilities: FloatArray = np.zeros(site_count)
        self._silence_key = rng.integers(2**64, dtype=np.uint64)
        self._studies: dict[int, SimulatedStudy] = {}
        self._declining_sites: dict[int, BoolArray] = {}
        self._log_index = self._trial_limit = 0
        # Per site, the position and the trial limit of its last update.
        self._ledgers = [(messages.LogPosition(0, GENESIS_HASH, roster.version), 0)] * site_count
        self._followers = [set[int]() for _ in range(scenario.replica_count)]
        self._terms = [0] * site_count
        self._finished: list[Trainings] = []
        # The sites that have had a `Sync` in their session, and what they reported with `Hello`.
        self._has_results = np.zeros(site_count, np.bool_)
        self._repeated_ids: dict[int, IntArray] = {}
        self._table_digests: dict[int, bytes] = {}
        self._declines: AddressedMessages = []
        self.decided_times_by_id: dict[int, float] = {}
        self.traces = ModelTraces(site_count, scenario.replica_count, self.queues.log)
        self.traces.record_start(loop.now, scenario.list_online_sites())
        self._last_report_time, self._next_report_time = -math.inf, math.inf
        self.update_conditions()

    def _create_session(self, site_index: int) -> messages.Session:
        key = self._identity_keys[site_index]
        return SiteSession(self._roster, site_index, key, self._random_bytes).session

    def update_conditions(self) -> None:
        """Use the training speeds and dropout probabilities of the active faults."""
        self._finish_trainings()
        elapsed_seconds = self._loop.get_elapsed_seconds() + ROUNDING_SECONDS
        for index in range(self._site_count):
            conditions = compute_training_conditions(self._scenario, index, elapsed_seconds)
            self.queues.cost_factors[index] = conditions.cost_factor
            self._silence_probabilities[index] = conditions.evaluation_dropout_probability
            self._rounds.dropout_probabilities[index] = conditions.round_dropout_probability

    def restart_sites(self, site_indices: range) -> None:
        """The sites lose their sessions and running trainings, and keep their scores and shares."""
        self._finish_trainings()
        self.queues.stop_sites(np.isin(np.arange(self._site_count), site_indices), self._loop.now)
        self._rounds.restart_sites(set(site_indices))
        self.traces.record_start(self._loop.now, site_indices)
        self._has_results[site_indices] = False
        for index in site_indices:
            self._sessions[index] = self._create_session(index)
            self._table_digests.pop(index, None)

    def handle_disconnect(self, replica_index: int, site_index: int) -> None:
        if site_index in self._followers[replica_index]:
            self._followers[replica_index].remove(site_index)
            self._terms[site_index], self.queues.has_leader[site_index] = 0, False

    def handle_messages(self, replica_index: int, received: AddressedMessages) -> None:
        """Answer the messages that arrive now. Reports precede the answers to barriers."""
        queues, now, followers = self.queues, self._loop.now, self._followers[replica_index]
        responses: AddressedMessages = []
        barriers, joined, has_update = [], np.zeros(self._site_count, np.bool_), False
        for receivers, message in received:
            is_lead = isinstance(message, messages.Lead)
            self.traces.record_received(
                now, receivers if is_lead else followers.intersection(receivers), message
            )
            if isinstance(message, messages.Lead):
                responses += self._follow_leader(replica_index, receivers, message)
            elif not (sites := followers.intersection(receivers)):
                continue
            elif isinstance(message, messages.Barrier):
                barriers.append((sorted(sites), message))
            elif isinstance(message, messages.Update | messages.Sync):
                self._receive_update(indices := list(sites), message)
                joined[indices] |= isinstance(message, messages.Sync)
                has_update = True
            elif not isinstance(message, messages.Lease | messages.StudyShares):
                responses += (answers := self._rounds.answer_request(sites, message))
                if isinstance(message, messages.Open) and message.sessions:
                    digest = compute_table_digest(self._roster, message.sessions)
                    self._table_digests |= dict.fromkeys(sites, digest)
                elif isinstance(message, messages.Plan | messages.Commit):
                    dropouts = sites & self._rounds.list_dropouts(message)
                    self.traces.record_submissions(now, dropouts, message.round_id, is_dropped=True)
                    for senders, _ in answers if isinstance(message, messages.Plan) else ():
                        self.traces.record_submissions(
                            now, senders, message.round_id, is_dropped=False
                        )
        for name in {type(response).__name__ for _, response in responses}:
            self._loop.record_message(name.removeprefix("Verified"))
        self._network.send_messages(TO_REPLICA, replica_index, responses)
        if joined.any():
            queues.has_changed |= joined
            self._has_results |= joined
            self._finished.append(queues.list_finished(joined))
        if has_update:
            queues.fill_slots(now)
            self._schedule_reports()
            if self._declines or (queues.has_changed & queues.has_leader).any():
                self._send_reports(self._next_report_time)
        for indices, barrier in barriers:
            answers = self._answer_barrier(indices, barrier)
            self._network.send_messages(TO_REPLICA, replica_index, answers)

    def trace_unreleased(self, evaluation_id: int) -> None:
        """Keep the trainings of an evaluation that the leader has just closed without a release."""
        self._finish_trainings()
        times, sites = self.queues.get_training_times(evaluation_id), np.arange(self._site_count)
        is_silent = self._select_silent(np.full(len(sites), evaluation_id), sites)
        self.traces.unreleased[evaluation_id] = UnreleasedEvaluation(times[0], times[1], is_silent)

    def _select_silent(self, evaluation_ids: IntArray, site_indices: IntArray) -> BoolArray:
        draws = hash_to_uniform(self._silence_key, evaluation_ids * self._site_count + site_indices)
        return np.asarray(draws < self._silence_probabilities[site_indices])

    def _answer_barrier(self, indices: list[int], barrier: messages.Barrier) -> AddressedMessages:
        is_pending = self.queues.select_pending(barrier.evaluation_ids, self._last_report_time)
        senders: dict[bytes, list[int]] = {}
        for index, bitmap in zip(indices, pack_rows(is_pending[indices]), strict=True):
            senders.setdefault(bitmap.tobytes(), []).append(index)
        return [
            (indices, messages.BarrierAnswer(barrier.barrier_index, bitmap))
            for bitmap, indices in senders.items()
        ]

    def _finish_trainings(self) -> None:
        if self.queues.get_next_finish_time() <= self._loop.now:
            self._finished.append(self.queues.finish_trainings(self._loop.now))

    def _add_studies(self, studies: list[messages.StudyTerms]) -> None:
        self._studies |= {terms.index: self._studies_by_name[terms.name] for terms in studies}

    def _follow_leader(
        self, replica_index: int, site_indices: list[int], lead: messages.Lead
    ) -> AddressedMessages:
        self._finish_trainings()
        self._add_studies(lead.studies)
        site_indices = [index for index in site_indices if lead.term >= self._terms[index]]
        for followers in self._followers:
            followers.difference_update(site_indices)
        self._followers[replica_index].update(site_indices)
        for index in site_indices:
            self._terms[index], self.queues.has_leader[index] = lead.term, False
        results = self._repeat_results(site_indices, lead)
        return [([index], self._create_hello(index, results.get(index))) for index in site_indices]

    def _repeat_results(
        self, site_indices: list[int], lead: messages.Lead
    ) -> dict[int, messages.RepeatedResults]:
        senders = np.isin(np.arange(self._site_count), site_indices) & self._has_results
        results = self._group_reported(*self.queues.list_finished(senders))
        self._repeated_ids |= dict.fromkeys(site_indices, messages.NO_IDS) | results
        return {
            index: messages.RepeatedResults(lead.log_index, encode_bitmap(is_ready))
            for index, ids in results.items()
            if (is_ready := np.isin(lead.evaluation_ids, ids)).any()
        }

    def _group_reported(self, ids: IntArray, sites: IntArray) -> dict[int, IntArray]:
        is_reported = ~self._select_silent(ids, sites)
        return _group_by_site(Trainings(ids[is_reported], sites[is_reported]))

    def _create_hello(
        self, site_index: int, results: messages.RepeatedResults | None
    ) -> messages.Hello:
        position, trial_limit = self._ledgers[site_index]
        return messages.Hello(
            term=self._terms[site_index],
            session=self._sessions[site_index],
            profile=self._profiles[site_index],
            log_index=position.index,
            ledger_roster_version=position.roster_version,
            trial_limit=trial_limit,
            study_count=len(self._studies),
            held_round_ids=self._rounds.list_held_round_ids(site_index),
            entry_hash=position.entry_hash,
            has_trial_numbers=True,
            plan_round_id=self._rounds.find_plan_round_id(site_index),
            results=results,
            table_digest=self._table_digests.get(site_index),
        )

    def _receive_update(self, indices: list[int], message: messages.Update | messages.Sync) -> None:
        self._finish_trainings()
        update = message.update if isinstance(message, messages.Sync) else message
        if update.position.index > self._log_index:
            closed_ids = get_trial_ids(update.closed_ids)
            self._apply_update(
                update, closed_ids if update is message else self.queues.list_trial_ids()
            )
        self.queues.log_indices[indices] = update.position.index
        self.queues.has_leader[indices] = True
        for index in indices:
            self._ledgers[index] = update.position, update.trial_limit
        for assignment in update.assignments if self._declining_sites else []:
            is_declined = self._select_declining(ids := assignment.evaluation_ids)
            is_declined &= decode_bitmap(assignment.sites, self._site_count)
            self._declines += [
                ([index], messages.Decline(declined_ids, messages.DeclineReason.POLICY))
                for index in indices
                if len(declined_ids := ids[is_declined[:, index]])
            ]

    def _apply_update(self, update: messages.Update, closed_trial_ids: IntArray) -> None:
        self._log_index, queues, now = update.position.index, self.queues, self._loop.now
        self._rounds.end_rounds(update.ended_round_ids)
        self.decided_times_by_id |= dict.fromkeys(update.closed_ids.tolist(), now)
        self._add_studies(update.studies)
        ended_ids = closed_trial_ids[closed_trial_ids < self._trial_limit]
        queues.end_trials(np.setdiff1d(ended_ids, get_trial_ids(update.opened_ids)), now)
        self._add_trials(update)
        queues.open_evaluations(update.opened_ids)
        queues.dequeue_evaluations(np.setdiff1d(update.waiting_ids, update.closed_ids))
        for assignment in update.assignments:
            ids = assignment.evaluation_ids
            sites = np.tile(decode_bitmap(assignment.sites, self._site_count), (len(ids), 1))
            if self._declining_sites:
                sites &= ~self._select_declining(ids)
            queues.assign_evaluations(
                ids, sites, update.position.index, now, assignment.deadline_time
            )
        queues.preempt_trainings(now)

    def _add_trials(self, update: messages.Update) -> None:
        ids = update.opened_ids[len(update.opened_ids) - len(update.study_indices) :]
        is_new, self._trial_limit = get_trial_ids(ids) >= self._trial_limit, update.trial_limit
        widths = [len(self._studies[index].space.names) for index in update.study_indices.tolist()]
        offsets = np.cumsum([0, *widths])
        for study_index, indices in group_indices_by_value(update.study_indices):
            if not len(indices := indices[is_new[indices]]):
                continue
            study = self._studies[study_index]
            codes = update.codes[offsets[indices, None] + np.arange(len(study.space.names))]
            params = study.space.decode_columns(codes)
            costs = compute_site_costs(study.objective, self._site_count, params)
            self.queues.add_trials(
                ids[indices], study.spec.rung_epochs, study.spec.seconds_per_epoch * costs
            )
            if len(study.enrolled_sites) < self._site_count:
                declining = ~np.isin(np.arange(self._site_count), study.enrolled_sites)
                trial_ids = get_trial_ids(ids[indices]).tolist()
                self._declining_sites |= dict.fromkeys(trial_ids, declining)

    def _select_declining(self, evaluation_ids: IntArray) -> BoolArray:
        """Return the sites that the studies do not enroll, in the shape (evaluations, sites)."""
        no_sites = np.zeros(self._site_count, np.bool_)
        trial_ids = get_trial_ids(evaluation_ids).tolist()
        return np.array([self._declining_sites.get(key, no_sites) for key in trial_ids])

    def _schedule_reports(self) -> None:
        time = self._loop.now if self._finished else self.queues.get_next_finish_time()
        due_time = min(self._last_report_time + self._report_interval, self._get_exact_time())
        time = max(time, due_time, self._last_report_time + self._exact_interval)
        if time < self._next_report_time:
            self._next_report_time = time
            self._loop.call_at(time, self._send_reports, time)

    def _send_reports(self, scheduled_time: float) -> None:
        if scheduled_time != self._next_report_time:
            return
        queues, now = self.queues, self._loop.now
        ids, sites = np.hstack([*self._finished, queues.finish_trainings(now)])
        queues.fill_slots(now)
        queues.has_changed[sites] = True
        senders = queues.has_changed & queues.has_leader
        queues.has_changed[:] = False
        sent, self._declines, self._finished = self._declines, [], []
        for (index,), decline in sent:
            if isinstance(decline, messages.Decline):
                self.traces.record_decline(now, index, decline)
        finished = self._group_reported(ids, sites)
        for index in [index for index in self._repeated_ids if senders[index]]:
            repeated_ids = self._repeated_ids.pop(index)
            finished[index] = np.setdiff1d(finished.get(index, messages.NO_IDS), repeated_ids)
        running, no_ids = _group_by_site(queues.list_running(senders)), messages.NO_IDS
        sent += [
            ([index], messages.Ready(finished.get(index, no_ids), running.get(index, no_ids)))
            for index in np.flatnonzero(senders).tolist()
        ]
        for replica_index, followers in enumerate(self._followers):
            reports = [pair for pair in sent if pair[0][0] in followers]
            self._network.send_messages(TO_REPLICA, replica_index, reports)
        self._last_report_time, self._next_report_time = now, math.inf
        self._schedule_reports()
