"""Chooses the rung of each step within what is left of a study's epochs, precision and time.

No rung has a quota. New trials keep pace with the promotions' spending, and each promotion goes to
the highest index: its gain, over its cost, over what its rung has cost so far. The last divisor
hedges the gains, which rest on few releases at the high rungs: a rung cannot be neglected for long.
A large study omits the first divisor, because its releases take more time than their epochs do.
"""

import math
from collections.abc import Mapping, Sequence
from operator import le, truediv

import numpy as np

from blindtune.privacy.planner import compute_evaluation_counts, count_confirmations
from blindtune.schema.arrays import FloatArray, IntArray
from blindtune.schema.study import EndReason, Outcome, StudySpec
from blindtune.search.advice import SearchLimits
from blindtune.search.results import StudyResults

# This many trials start before the first promotion, but at most half of all.
INITIAL_TRIAL_COUNT = 10
# The last trial starts when this fraction of the promotions' budget is spent.
LAST_START_FRACTION = 0.9
# A large study's new trials follow this power of the spent fraction. Otherwise its early promotions
# go to most of the initial design, while the model's proposals wait.
START_PACE_POWER = 0.85
# The search stops at this fraction of `max_seconds`, and confirmations start then at the latest.
LAST_STEP_TIME_FRACTION = 0.9
# They need a free slot, so from this fraction on they start once so few mean durations of an
# evaluation are left.
EARLIEST_TIME_FRACTION, MIN_DURATION_COUNT = 0.75, 1.5
# A duration counts as at least this, since an advice and an offer take time too.
MIN_DURATION_SECONDS = 2.0
# One training cannot show that its settings diverge sporadically, or that a rival is better.
# In a smaller study, a second one would cost as much as its search.
MIN_CANDIDATE_COUNT, MIN_TRIAL_COUNT = 2, 20
# Confirmations start while the unreleased steps have up to this share of the search's epochs,
# or before up to this share of a large study's trials.
OVERLAP_SHARE = 0.15
# If the planned confirmations disappoint, another candidate leads and needs one. The search leaves
# its epochs if they are at most this share of `max_epochs`.
MAX_RESERVE_SHARE = 0.05


def plan_confirmations(spec: StudySpec, earlier_count: int = 0, has_baseline: bool = False) -> int:
    """Return the confirmations that a study reserves, or an extension after `earlier_count`.

    A candidate gets one, and so does the baseline unless the study `has_baseline` confirmed.
    Further candidates get one while all confirmations have at most half of `max_epochs`.
    """
    baseline_count = int(spec.baseline is not None)
    min_count = MIN_CANDIDATE_COUNT if spec.trial_count >= MIN_TRIAL_COUNT else 1
    candidate_count = max(count_confirmations(spec) - baseline_count, min_count)
    baseline_count *= not has_baseline
    limit = (spec.max_epochs or math.inf) / (2 * spec.rung_epochs[-1]) - earlier_count
    return baseline_count + int(max(min(candidate_count, limit - baseline_count), 1))


def count_required_confirmations(spec: StudySpec, has_baseline: bool = False) -> int:
    """Return those of `plan_confirmations` for which any limit must have room."""
    return 1 + (spec.baseline is not None and not has_baseline)


def count_overlapping_trials(spec: StudySpec, is_extended: bool) -> int:
    """Return how many of a study's last trials may start after its confirmations.

    Such a trial needs a further confirmation, for which only a large study keeps the epochs.
    """
    if is_extended or plan_confirmations(spec) - (spec.baseline is not None) <= 2:
        return 0
    return min(spec.concurrent_trials, int(OVERLAP_SHARE * spec.trial_count))


def compute_nominal_epochs(spec: StudySpec) -> float:
    """Return the epochs of successive halving over `trial_count` trials."""
    return float(np.dot(compute_evaluation_counts(spec), np.diff(spec.rung_epochs, prepend=0)))


def compute_required_epochs(spec: StudySpec, started_count: int) -> int:
    """Return the least `max_epochs` for which `Budget` plans over `started_count` trials."""
    return math.floor(compute_nominal_epochs(spec) * started_count / spec.trial_count) + 1


class Budget:
    """Accounts for the steps of one advice. It always keeps enough for `confirmation_count`.

    Attributes:
        counts: The evaluations so far at each rung, without confirmations.
        search_epochs: The epochs that the whole study plans for them.
        is_time_short: `max_seconds` requires the confirmations to start now.
    """

    def __init__(
        self, spec: StudySpec, results: StudyResults, limits: SearchLimits, confirmation_count: int
    ) -> None:
        epochs = np.diff(spec.rung_epochs, prepend=0)
        nominal_counts = np.array(compute_evaluation_counts(spec), dtype=np.float64)
        nominal_epochs = compute_nominal_epochs(spec)
        # Confirmations replace last-rung promotions of as many epochs.
        confirmation_epochs = plan_confirmations(spec) * spec.rung_epochs[-1]
        nominal_counts[-1] = max(nominal_counts[-1] - confirmation_epochs / epochs[-1], 0.0)
        self.counts: IntArray = np.bincount(limits.queued.rungs, minlength=len(epochs))
        self.counts += np.count_nonzero(results.outcomes != Outcome.NOT_STARTED.value, axis=0)
        self.counts[-1] -= np.count_nonzero(results.is_confirmation)

        # The columns are `max_epochs`, the precision, and the nominal epochs of all promotions.
        self._costs = np.column_stack([epochs, limits.rung_precisions, np.r_[0, epochs[1:]]])
        self._remaining = np.array([limits.epochs, limits.precision, 0.0])
        self._remaining[2] = (nominal_counts - self.counts) @ self._costs[:, 2]
        confirmation_cost = np.array([spec.rung_epochs[-1], limits.confirmation_precision, 0])
        # A study that could afford only a confirmation would have nothing to confirm.
        spare = self._remaining - self._costs[0] * (self.counts[0] == 0)
        affordable_count = max((spare[:2] / confirmation_cost[:2]).min(), 0.0)
        self.confirmation_count = int(min(confirmation_count, affordable_count))
        self._remaining -= self.confirmation_count * confirmation_cost
        # Promotions leave the precision to repeat a confirmation and one outage's open trials.
        retry_count = min(spec.concurrent_trials, spec.trial_count)
        self._retry_cost = (confirmation_cost + retry_count * self._costs[0]) * [0, 1, 0]
        self._retry_cost[0] = confirmation_cost[0] * (
            confirmation_cost[0] <= MAX_RESERVE_SHARE * (spec.max_epochs or math.inf)
        )

        scale = min((spec.max_epochs or math.inf) / nominal_epochs, 1.0)
        self.search_epochs = scale * nominal_epochs - confirmation_epochs
        start_count = limits.trial_count - math.floor((1 - scale) * spec.trial_count)
        self._enqueued_count = min(limits.enqueued_count, limits.trial_count)
        self._start_count = max(start_count, self._enqueued_count)
        self._trial_count = limits.trial_count
        is_large = count_overlapping_trials(spec, is_extended=False) > 0
        self._cost_power, self._pace_power = (1, START_PACE_POWER) if is_large else (2, 1.0)
        # Promotions end earlier by the overlapping trials, and by as many that are then open.
        overlap_share = count_overlapping_trials(spec, limits.is_extended) / spec.trial_count
        self._last_start_fraction = LAST_START_FRACTION + 2 * overlap_share
        self._is_late = limits.time_fraction >= LAST_STEP_TIME_FRACTION
        # Little's law gives the duration.
        duration = limits.time_fraction * retry_count / max(self.counts.sum(), 1)
        duration = max(duration, MIN_DURATION_SECONDS / (spec.max_seconds or math.inf))
        due_fraction = max(1 - MIN_DURATION_COUNT * duration, EARLIEST_TIME_FRACTION)
        self.is_time_short = self._is_late or bool(limits.time_fraction >= due_fraction)

    def charge_steps(
        self, gains: Sequence[FloatArray], step_count: int, start_limit: int
    ) -> tuple[IntArray, IntArray]:
        """Return the rungs of up to `step_count` steps, and each step's ordinal at its rung.

        Args:
            gains: For each rung, those of the possible promotions to it, in descending order.
            start_limit: The most new trials.
        """
        queues = [[0.0] * start_limit, *(rung_gains[::-1].tolist() for rung_gains in gains[1:])]
        rungs: list[int] = []
        ordinals = []
        while len(rungs) < step_count and not self._is_late:
            next_gains = {rung: queue[-1] for rung, queue in enumerate(queues) if queue}
            if (rung := self._choose_rung(next_gains)) is None:
                break
            rungs.append(rung)
            ordinals.append(self.counts[rung])
            self._charge_step(rung)
            queues[rung].pop()
        return np.array(rungs, dtype=np.int64), np.array(ordinals, dtype=np.int64)

    def _choose_rung(self, gains: Mapping[int, float]) -> int | None:
        """Return the next step's rung, if any, given the gains of the rungs with a candidate.

        It runs once per step, and uses lists because NumPy's overhead would dominate.
        """
        costs, remaining = self._costs.tolist(), self._remaining.tolist()
        start_count = self._start_count if 0 in gains else 0
        can_start = start_count and all(map(le, costs[0][:2], remaining))
        resources = zip(remaining, self._retry_cost.tolist(), costs[0], strict=True)
        spare = [total - retry - start_count * cost for total, retry, cost in resources]
        rungs = [rung for rung in gains if rung and all(map(le, costs[rung], spare))]
        if can_start and (not rungs or self._enqueued_count > 0 or self._is_start_due(spare)):
            return 0

        def compute_index(rung: int) -> float:
            """A promotion costs its share of whichever resource is scarcest."""
            cost = max(map(truediv, costs[rung], spare))
            return float(gains[rung] / (cost**self._cost_power * (self.counts[rung] + 1)))

        return max(rungs, key=compute_index, default=None)

    def _is_start_due(self, spare: Sequence[float]) -> bool:
        resources = zip((self.counts[1:] @ self._costs[1:]).tolist(), spare, strict=True)
        progress = max(spent / (spent + left) for spent, left in resources)
        progress = progress**self._pace_power / self._last_start_fraction
        started_count = int(self.counts[0])
        total_count = started_count + self._start_count
        initial_count = min(INITIAL_TRIAL_COUNT, total_count / 2)
        return bool(started_count <= initial_count + progress * (total_count - initial_count))

    def _charge_step(self, rung: int) -> None:
        self.counts[rung] += 1
        self._remaining -= self._costs[rung]
        self._start_count -= rung == 0
        self._enqueued_count -= rung == 0
        self._trial_count -= rung == 0

    def find_end_reason(self) -> EndReason | None:
        """Return the limit that prevents one of `trial_count` trials from starting, if any."""
        if self._trial_count <= 0:
            return None
        if self._is_late:
            return EndReason.MAX_SECONDS
        if self._costs[0, 1] > self._remaining[1]:
            return EndReason.STUDY_BUDGET
        if self._costs[0, 0] > self._remaining[0] or self._start_count <= 0:
            return EndReason.MAX_EPOCHS
        return None
