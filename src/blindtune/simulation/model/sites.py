"""All sites of a modelled campaign. They exchange the production messages outside rounds."""

import random
from collections.abc import Mapping, Sequence

import numpy as np

from blindtune.crypto.keys import IdentityKey
from blindtune.protocol import messages
from blindtune.protocol.bitmaps import decode_bitmap, pack_rows
from blindtune.protocol.roster import Roster
from blindtune.protocol.sessions import SiteSession
from blindtune.protocol.trial_table import get_trial_ids, group_indices_by_value
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.simulation.campaign import SimulatedStudy, build_site_rules
from blindtune.simulation.conditions import compute_training_conditions
from blindtune.simulation.model.queues import TrainingQueues, Trainings
from blindtune.simulation.objectives import compute_site_costs
from blindtune.simulation.scenario import Scenario
from blindtune.simulation.sites.dropouts import hash_to_uniform

SiteMessages = list[tuple[int, messages.SiteMessage]]


def _group_by_site(trainings: Trainings) -> dict[int, IntArray]:
    groups = group_indices_by_value(trainings.site_indices)
    return {site_index: trainings.evaluation_ids[indices] for site_index, indices in groups}


class ModelSites:
    """A site declines the studies that do not enroll it. It keeps no ledger, and so no budget.

    Attributes:
        round_dropout_probabilities: Per site, of going silent at one of a round's three steps.
    """

    def __init__(
        self,
        scenario: Scenario,
        studies_by_name: Mapping[str, SimulatedStudy],
        roster: Roster,
        identity_keys: Sequence[IdentityKey],
        rng: np.random.Generator,
    ) -> None:
        self._scenario = scenario
        self._studies_by_name = studies_by_name
        self._site_count = site_count = roster.site_count
        self._profiles = [
            build_site_rules(scenario, studies_by_name, index).profile
            for index in range(site_count)
        ]
        random_bytes = random.Random(scenario.seed).randbytes
        self._sessions = [
            SiteSession(roster, index, key, random_bytes).session
            for index, key in enumerate(identity_keys)
        ]
        slot_counts = np.array([profile.training_slots for profile in self._profiles])
        self.queues = TrainingQueues(slot_counts, scenario.sites.training_time_log_sigma, rng)
        self.round_dropout_probabilities: FloatArray = np.zeros(site_count)
        self._silence_probabilities: FloatArray = np.zeros(site_count)
        self._silence_key = rng.integers(2**64, dtype=np.uint64)
        self._studies: dict[int, SimulatedStudy] = {}
        self._declining_sites: dict[int, BoolArray] = {}
        self._position = messages.LogPosition(0, bytes(32), roster.version)
        self._trial_limit = 0
        self._finished: list[Trainings] = []
        self._messages: SiteMessages = []
        self._answers: SiteMessages = []

    def apply_conditions(self, elapsed_seconds: float, now: float) -> None:
        """Use the training speeds and dropout probabilities of the scenario's faults."""
        self._finished.append(self.queues.finish_trainings(now))
        for index in range(self._site_count):
            conditions = compute_training_conditions(self._scenario, index, elapsed_seconds)
            self.queues.cost_factors[index] = conditions.cost_factor
            self._silence_probabilities[index] = conditions.evaluation_dropout_probability
            self.round_dropout_probabilities[index] = conditions.round_dropout_probability

    def handle_message(
        self, sites: BoolArray, message: messages.CoordinatorMessage, now: float
    ) -> None:
        """Deliver one message to each of `sites`."""
        self._finished.append(self.queues.finish_trainings(now))
        if isinstance(message, messages.Lead):
            self._add_studies(message.studies)
            indices = np.flatnonzero(sites).tolist()
            self._messages += [(index, self._create_hello(index, message)) for index in indices]
        elif isinstance(message, messages.Update):
            self._apply_update(message, get_trial_ids(message.closed_ids), now)
        elif isinstance(message, messages.Barrier) and sites.any():
            bitmaps = pack_rows(self.queues.select_pending(message.evaluation_ids))
            self._answers += [
                (index, messages.BarrierAnswer(message.barrier_index, bitmaps[index].tobytes()))
                for index in np.flatnonzero(sites).tolist()
            ]
        elif isinstance(message, messages.Sync):
            self._apply_update(message.update, self.queues.list_trial_ids(), now)
            self.queues.has_leader |= sites
            self.queues.has_changed |= sites
            self._finished.append(self.queues.list_finished(sites))

    def _add_studies(self, studies: list[messages.StudyTerms]) -> None:
        self._studies |= {terms.index: self._studies_by_name[terms.name] for terms in studies}

    def _create_hello(self, site_index: int, lead: messages.Lead) -> messages.Hello:
        return messages.Hello(
            term=lead.term,
            session=self._sessions[site_index],
            profile=self._profiles[site_index],
            log_index=self._position.index,
            ledger_roster_version=self._position.roster_version,
            trial_limit=self._trial_limit,
            study_count=len(self._studies),
        )

    def _apply_update(
        self, update: messages.Update, closed_trial_ids: IntArray, now: float
    ) -> None:
        """All sites share one copy of the trials, which the first message of a position updates."""
        if update.position.index <= self._position.index:
            return
        self._position, queues = update.position, self.queues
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
                self._decline_evaluations(ids, sites)
            queues.assign_evaluations(ids, sites, now)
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

    def _decline_evaluations(self, evaluation_ids: IntArray, sites: BoolArray) -> None:
        """Remove the sites that decline from `sites`, which has shape (evaluations, sites)."""
        is_declined = np.zeros_like(sites)
        for row, trial_id in enumerate(get_trial_ids(evaluation_ids).tolist()):
            is_declined[row] = sites[row] & self._declining_sites.get(trial_id, False)
        sites &= ~is_declined
        for index in np.flatnonzero(is_declined.any(axis=0)).tolist():
            ids = evaluation_ids[is_declined[:, index]]
            self._messages.append((index, messages.Decline(ids, messages.DeclineReason.POLICY)))

    def collect_messages(self, now: float) -> SiteMessages:
        """Finish and start trainings, and return the messages that the sites send now."""
        queues = self.queues
        ids, sites = np.hstack([*self._finished, queues.finish_trainings(now)])
        queues.fill_slots(now)
        draws = hash_to_uniform(self._silence_key, ids * self._site_count + sites)
        is_reported = draws >= self._silence_probabilities[sites]
        queues.has_changed[sites] = True
        senders = queues.has_changed & queues.has_leader
        queues.has_changed[:] = False
        sent, self._messages, self._finished = self._messages, [], []
        if senders.any():
            finished = _group_by_site(Trainings(ids[is_reported], sites[is_reported]))
            running, no_ids = _group_by_site(queues.list_running(senders)), messages.NO_IDS
            sent += [
                (index, messages.Ready(finished.get(index, no_ids), running.get(index, no_ids)))
                for index in np.flatnonzero(senders).tolist()
            ]
        answers, self._answers = self._answers, []
        return sent + answers
