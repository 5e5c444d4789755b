"""The outcome of a modelled campaign."""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from blindtune.coordinator.api.views import capture_evaluations
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.schema.arrays import FloatArray
from blindtune.schema.evaluations import EvaluationColumns
from blindtune.schema.study import Outcome
from blindtune.simulation.campaign import SimulatedStudy, build_site_budgets
from blindtune.simulation.checker.intervals import Interval
from blindtune.simulation.model.traces import ModelTraces
from blindtune.simulation.model.training_log import TrainingLog
from blindtune.simulation.report.outages import list_site_outages
from blindtune.simulation.report.slot_time import compute_useful_slot_share
from blindtune.simulation.scenario import Scenario


@dataclass(frozen=True)
class ModelResult:
    """Times in `state` are virtual, and the scenario's times count from `start_time`.

    Attributes:
        payloads: The entries of the log, of which `state` is the fold.
        is_finished: Every study ended within the scenario's time limit.
        busy_seconds: Per site, the time that its slots trained.
        trained_times_by_id: When the last member of each committed cohort finished training.
        decided_times_by_id: When the first site received each evaluation's outcome.
        tick_seconds: The resolution of the sites' reports and of the leader's timers.
        term_times: When each leader's term started.
        byte_counts: Per site, the bytes that it received and sent.
    """

    scenario: Scenario
    studies: Sequence[SimulatedStudy]
    state: CampaignState
    payloads: list[bytes]
    is_finished: bool
    start_time: float
    duration_seconds: float
    busy_seconds: FloatArray
    trainings: TrainingLog
    trained_times_by_id: dict[int, float]
    decided_times_by_id: dict[int, float]
    traces: ModelTraces
    tick_seconds: float
    leader_fault_times: list[float]
    term_times: list[float]
    majority_outages: list[Interval]
    byte_counts: list[list[int]]
    stalls: list[str]

    @property
    def release_times(self) -> FloatArray:
        history = self.state.history
        return np.asarray(history.closed_time[history.cohort.any(axis=1)])

    @property
    def release_latencies(self) -> FloatArray:
        history = self.state.history
        ids = history.evaluation_id[history.cohort.any(axis=1)].tolist()
        return np.asarray(self.release_times - [self.trained_times_by_id[key] for key in ids])

    def find_term_time(self, time: float) -> float:
        """Return when the first term after `time` started, or infinity."""
        return min((start for start in self.term_times if start > time), default=math.inf)

    @cached_property
    def site_outages(self) -> dict[int, list[Interval]]:
        """By site index, when the scenario stopped the site or cut its link."""
        return list_site_outages(self.scenario, self.start_time)

    @property
    def budget_fractions(self) -> FloatArray:
        """Per site, the part of its rho budget that the log has charged."""
        budgets = np.array([budget.rho_budget for budget in build_site_budgets(self.scenario)])
        return np.asarray(sum(self.state.rho.spent.values()) / np.where(budgets > 0, budgets, 1))

    @property
    def exposure_fractions(self) -> FloatArray:
        budget = self.scenario.privacy.exposure_budget
        return np.asarray(sum(self.state.exposure.spent.values()) / (budget or 1))

    @cached_property
    def evaluations(self) -> dict[str, EvaluationColumns]:
        """By study name, as the API serves them."""
        state = self.state
        return {study.spec.name: capture_evaluations(state, study)() for study in state.studies}

    @cached_property
    def useful_slot_share(self) -> float | None:
        return compute_useful_slot_share(
            self.scenario, self.studies, self.evaluations, self.duration_seconds
        )

    @property
    def evaluations_per_hour(self) -> float:
        return 3600 * self.state.release_count / self.duration_seconds

    @property
    def abandoned_count(self) -> int:
        outcomes = (columns.outcomes for columns in self.evaluations.values())
        return sum(int((values == Outcome.ABANDONED.value).sum()) for values in outcomes)
