"""What the leader asks of the search, and what the search answers."""

from dataclasses import dataclass

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.study import EndReason, Recommendation

NEW_TRIAL = -1


@dataclass(frozen=True)
class Steps:
    """Evaluations to open, in this order.

    Attributes:
        trials: The number of a waiting trial to promote, or `NEW_TRIAL`.
        rungs: The rung that opens. A new trial opens the first, and a confirmation the last.
        codes: Shape (steps, settings): the configurations, those of promoted trials too.
        is_complete: The evaluation waits for every group that can meet its deadline. A confirmation
            without it is a rival's, for which K sites suffice where slots are scarce.
        is_confirmation: A new trial that does not count against `trial_count`.
    """

    trials: IntArray
    rungs: IntArray
    codes: FloatArray
    is_complete: BoolArray
    is_confirmation: BoolArray

    @classmethod
    def create_empty(cls, setting_count: int) -> "Steps":
        """Return no steps."""
        indices, flags = np.zeros(0, np.int64), np.zeros(0, np.bool_)
        return cls(indices, indices, np.zeros((0, setting_count)), flags, flags)

    def __len__(self) -> int:
        return len(self.trials)

    def __getitem__(self, rows: slice | BoolArray | IntArray) -> "Steps":
        return Steps(*(column[rows] for column in vars(self).values()))

    def __add__(self, other: "Steps") -> "Steps":
        columns = zip(vars(self).values(), vars(other).values(), strict=True)
        return Steps(*map(np.concatenate, columns))


@dataclass(frozen=True)
class SearchLimits:
    """What the search may still spend. Open evaluations and `queued` are already subtracted.

    Attributes:
        step_count: The most steps to return. With 0, the search only prunes and recommends.
        queued: Earlier steps that have not opened yet. They open first, so their trials must
            be neither promoted again nor pruned. None is a confirmation: an advice replaces those.
        enqueued: The user's configurations that have neither started nor been queued. The next
            new trials other than confirmations must be these, in this order.
        omitted_count: Further ones follow `enqueued`, which then has more than `step_count`.
        trial_count: The new trials left, confirmations aside.
        precision: The privacy budget left. An evaluation costs `rung_precisions[rung]`, and a
            confirmation `confirmation_precision`. It is infinite if the planner was bypassed.
        epochs: What is left of `spec.max_epochs`, confirmations included, or infinity.
        time_fraction: The part of `spec.max_seconds` that has passed, or 0. From 1 on, the leader
            opens nothing.
        repeat_count: The highest that `study confirm` has requested.
        is_repeating: That was the latest request, so the search has ended.
        absent_sites: Those that would not train a confirmation now.
        spare_count: The optional confirmations for which K sites have idle slots. It is negative
            if one would delay other studies, or outlast the open confirmations.
        idle_count: The further evaluations for which every site has an idle slot, not only K.
        is_extended: The user has raised the study's limits.
        first_attempt_trial: Earlier trials preceded the latest extension or repeat request, and
            do not count as its attempts.
        needs_result: The study is paused or ending, so the advice must have its recommendation.
    """

    step_count: int
    queued: Steps
    enqueued: FloatArray
    trial_count: int
    precision: float
    rung_precisions: FloatArray
    confirmation_precision: float
    epochs: float = np.inf
    time_fraction: float = 0.0
    repeat_count: int = 0
    is_repeating: bool = False
    absent_sites: tuple[int, ...] = ()
    is_extended: bool = False
    first_attempt_trial: int = 0
    needs_result: bool = False
    spare_count: int = 0
    idle_count: int = 0
    omitted_count: int = 0

    @property
    def enqueued_count(self) -> int:
        return len(self.enqueued) + self.omitted_count


@dataclass(frozen=True)
class Advice:
    """The search's answer.

    The study ends, and its waiting trials are pruned, when nothing is open or queued and the
    search returns no step although `step_count` is positive.

    Attributes:
        pruned_trials: The numbers of waiting trials to prune.
        recommendation: The study's result if it ended now.
        end_reason: Set if the search stops before `trial_count`: `PLATEAU`, `SPACE_EXHAUSTED`,
            `MAX_EPOCHS`, `MAX_SECONDS` or `STUDY_BUDGET`.
        has_result: False if the search has omitted `recommendation` to answer sooner.
    """

    steps: Steps
    pruned_trials: IntArray
    recommendation: Recommendation | None
    end_reason: EndReason | None = None
    has_result: bool = True
