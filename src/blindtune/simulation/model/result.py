"""The outcome of a modelled campaign."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property

from blindtune.coordinator.api.views import capture_evaluations
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.schema.arrays import FloatArray
from blindtune.schema.evaluations import EvaluationColumns
from blindtune.schema.study import Outcome
from blindtune.simulation.campaign import SimulatedStudy
from blindtune.simulation.report.slot_time import compute_useful_slot_share
from blindtune.simulation.scenario import Scenario


@dataclass(frozen=True)
class ModelResult:
    """Times in `state` are virtual, and the scenario's times count from `start_time`.

    Attributes:
        payloads: The entries of the log, of which `state` is the fold.
        is_finished: Every study ended within the scenario's time limit.
        busy_seconds: Per site, the time that its slots trained.
        trained_times: Per release, when its cohort's last member finished training.
    """

    scenario: Scenario
    studies: Sequence[SimulatedStudy]
    state: CampaignState
    payloads: list[bytes]
    is_finished: bool
    start_time: float
    duration_seconds: float
    busy_seconds: FloatArray
    release_times: FloatArray
    trained_times: FloatArray
    leader_fault_times: list[float]

    @property
    def release_latencies(self) -> FloatArray:
        return self.release_times - self.trained_times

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
