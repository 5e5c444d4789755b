"""A round engine without cryptography: it logs plain noised sums after two round trips."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass

import numpy as np

from blindtune.coordinator.effects import Outbox
from blindtune.coordinator.rounds.interface import FailedPlan, PreparedRound
from blindtune.coordinator.rounds.log_events import log_plan, log_release
from blindtune.coordinator.rounds.site_directory import SiteDirectory
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.crypto.fixed_point import encode_scores
from blindtune.protocol import messages, records
from blindtune.protocol.bitmaps import encode_bitmap
from blindtune.protocol.plan import PlanCohorts
from blindtune.protocol.plan_values import PlanValues
from blindtune.protocol.trial_table import get_rungs, group_indices_by_value
from blindtune.schema.arrays import BoolArray, FloatArray, UInt64Array
from blindtune.simulation.campaign import SimulatedStudy
from blindtune.simulation.model.sites import ModelSites
from blindtune.simulation.objectives import compute_site_scores
from blindtune.simulation.sites.dropouts import ROUND_STEP_COUNT


@dataclass(frozen=True)
class RoundEnvironment:
    """What an `IdealRoundEngine` has in place of messages.

    Attributes:
        request_step: Makes the leader run a step at the given time.
        release_latencies: Receives the latencies of each released round.
    """

    sites: ModelSites
    studies_by_name: Mapping[str, SimulatedStudy]
    round_trip: float
    rng: np.random.Generator
    request_step: Callable[[float], None]
    release_latencies: list[FloatArray]


@dataclass
class _IdealRound:
    plan: messages.Plan
    cohorts: PlanCohorts
    phase_end_time: float
    commit: tuple[BoolArray, UInt64Array] | None = None


class IdealRoundEngine:
    """Implements `RoundEngine` for a single term. A prepared round is always available."""

    is_active = False

    def __init__(
        self,
        environment: RoundEnvironment,
        state: CampaignState,
        sites: SiteDirectory,
        outbox: Outbox,
        now: float,
    ) -> None:
        self._environment = environment
        self._state = state
        self._sites = sites
        self._outbox = outbox
        self._rounds: dict[int, _IdealRound] = {}

    @property
    def dropout_probability(self) -> float:
        return float(self._environment.sites.round_dropout_probabilities.mean()) / ROUND_STEP_COUNT

    def _has_quorum(self) -> bool:
        return bool(self._sites.is_synchronized.sum() >= self._state.roster.minimum_cohort_size)

    def get_next_round(self) -> PreparedRound | None:
        if not self._has_quorum():
            return None
        return PreparedRound(self._state.highest_round_id + 1, self._sites.is_synchronized.copy())

    def start_round(self, plan: messages.Plan, max_lag: float, now: float) -> None:
        self._outbox.log_event(records.RoundOpened(plan.round_id), now)
        plan = log_plan(self._state, self._outbox, plan, b"", now)
        cohorts = PlanCohorts(plan, self._state.roster)
        self._rounds[plan.round_id] = _IdealRound(plan, cohorts, self._start_phase(now))

    def _start_phase(self, now: float) -> float:
        end_time = now + self._environment.round_trip
        self._environment.request_step(end_time)
        return end_time

    def advance_rounds(self, now: float) -> list[FailedPlan]:
        failed_plans = {}
        for round_id, each in list(self._rounds.items()):
            if now < each.phase_end_time or not self._has_quorum():
                continue
            if each.commit:
                self._release_round(each, *each.commit, now)
            elif failed := self._commit_round(each, now):
                failed_plans[round_id] = failed
        self._abort_rounds(list(failed_plans), now)
        return list(failed_plans.values())

    def _commit_round(self, each: _IdealRound, now: float) -> FailedPlan | None:
        probabilities = self._environment.sites.round_dropout_probabilities / ROUND_STEP_COUNT
        submitters = self._environment.rng.random(len(probabilities)) >= probabilities
        submitters &= each.cohorts.participants & self._sites.is_synchronized
        survivors = each.cohorts.select_survivors(submitters)
        if not each.cohorts.meets_floors(survivors):
            missing = each.cohorts.select_any_members() & ~submitters
            return FailedPlan(each.plan.evaluation_ids, missing)
        totals = self._compute_totals(each, survivors)
        bitmap = encode_bitmap(survivors)
        event = records.RoundCommitted(each.plan.round_id, bitmap, b"", totals, b"", [])
        self._outbox.log_event(event, now)
        each.commit, each.phase_end_time = (survivors, totals), self._start_phase(now)
        return None

    def _compute_totals(self, each: _IdealRound, survivors: BoolArray) -> UInt64Array:
        trials, catalog = self._state.trials, self._state.catalog
        rows = trials.find_rows(each.plan.evaluation_ids)
        study_indices = trials.study_indices[rows]
        epochs = catalog.rung_epochs[study_indices, get_rungs(each.plan.evaluation_ids)]
        encoded = np.zeros((len(rows), len(survivors)))
        for study_index, indices in group_indices_by_value(study_indices):
            terms = catalog.terms[study_index]
            study = self._environment.studies_by_name[terms.name]
            params = study.space.decode_columns(
                trials.codes[rows[indices], : len(study.space.names)]
            )
            scores = compute_site_scores(study.objective, len(survivors), params, epochs[indices])
            encoded[indices] = encode_scores(scores, *terms.score_range, terms.maximize)
        values = PlanValues(each.plan, each.cohorts, catalog, study_indices)
        sums = (values.compute_weights() * encoded[values.positions]) @ survivors
        noise_sds = values.sigmas * np.sqrt(each.cohorts.count_members(survivors))[values.positions]
        totals = np.rint(self._environment.rng.normal(sums, noise_sds))
        return np.asarray(totals, np.int64).view(np.uint64)

    def _release_round(
        self, each: _IdealRound, survivors: BoolArray, totals: UInt64Array, now: float
    ) -> None:
        is_open = self._state.trials.find_rows(each.plan.evaluation_ids) >= 0
        times = self._environment.sites.queues.get_finish_times(each.plan.evaluation_ids[is_open])
        members = each.cohorts.expand_to_sites()[is_open] & survivors
        self._environment.release_latencies.append(now - times.max(1, initial=0.0, where=members))
        log_release(self._state, self._outbox, each.plan, totals, now)
        del self._rounds[each.plan.round_id]

    def abort_closed_rounds(self, now: float) -> None:
        round_ids = []
        for round_id, each in self._rounds.items():
            is_closed = self._state.trials.find_rows(each.plan.evaluation_ids) < 0
            if is_closed.all() if each.commit else is_closed.any():
                round_ids.append(round_id)
        self._abort_rounds(round_ids, now)

    def _abort_rounds(self, round_ids: list[int], now: float) -> None:
        if round_ids:
            self._outbox.log_event(records.RoundsAborted(round_ids), now)
            for round_id in round_ids:
                del self._rounds[round_id]

    def find_unfinishable_round_ids(self) -> list[int]:
        return []

    def request_rounds(self, missing_count: int, now: float) -> None:
        """Rounds need no preparation."""

    def open_rounds(self, now: float) -> None:
        """Rounds need no preparation."""

    def handle_response(self, site_index: int, message: messages.RoundResponse) -> None:
        """Rounds send no messages."""

    def handle_totals(self, round_id: int, totals: UInt64Array) -> None:
        """Rounds have no masks to remove."""

    def handle_handshakes(self, sites: BoolArray) -> None:
        """Rounds have no requests to repeat."""

    def handle_synchronized(self, sites: BoolArray, restarted: BoolArray) -> None:
        """Rounds have no requests to repeat."""
