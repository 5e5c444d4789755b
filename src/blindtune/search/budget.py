"""Divides what is left of a study's epochs, precision and time among the rungs."""

import copy
import math

import numpy as np

from blindtune.privacy.planner import compute_evaluation_counts, count_confirmations
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.schema.study import EndReason, Outcome, StudySpec
from blindtune.search.advice import SearchLimits
from blindtune.search.results import StudyResults

# This many trials start before the first promotion, but at most half of all.
INITIAL_TRIAL_COUNT = 10
# The last trial starts when this fraction of the promotions' epochs is spent.
LAST_START_FRACTION = 0.8
# From each rung to the next, the planned count relative to successive halving falls by this factor.
RUNG_SHARE_DECAY = 0.45
# Confirmations start at this fraction of `max_seconds` at the latest.
LAST_STEP_TIME_FRACTION = 0.9
_EPSILON = 1e-9


def plan_confirmations(spec: StudySpec) -> int:
    """Return the number of confirmations, which get at most half of `max_epochs`."""
    limit = (spec.max_epochs or math.inf) / (2 * spec.rung_epochs[-1])
    return int(min(count_confirmations(spec), limit))


class Budget:
    """Accounts for the steps of one advice. It always keeps enough for `confirmation_count`.

    Attributes:
        counts: The evaluations so far at each rung, without confirmations.
    """

    def __init__(
        self, spec: StudySpec, results: StudyResults, limits: SearchLimits, confirmation_count: int
    ) -> None:
        epochs = np.diff(spec.rung_epochs, prepend=0)
        nominal_counts = np.array(compute_evaluation_counts(spec), dtype=np.float64)
        nominal_epochs = float(nominal_counts @ epochs)
        # Confirmations replace last-rung promotions of as many epochs.
        confirmation_epochs = plan_confirmations(spec) * spec.rung_epochs[-1]
        nominal_counts[-1] = max(nominal_counts[-1] - confirmation_epochs / epochs[-1], _EPSILON)
        queued_rungs = limits.queued.rungs[~limits.queued.is_confirmation]
        self.counts: IntArray = np.bincount(queued_rungs, minlength=len(epochs))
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

        scale = min((spec.max_epochs or math.inf) / nominal_epochs, 1.0)
        self._start_count = limits.trial_count - math.floor((1 - scale) * spec.trial_count)
        self._trial_count = limits.trial_count
        self._end_fractions = np.linspace(LAST_START_FRACTION, 1.0, len(epochs))
        self._is_late = limits.time_fraction >= LAST_STEP_TIME_FRACTION
        self._planned_counts = nominal_counts * RUNG_SHARE_DECAY ** np.arange(len(epochs))
        if len(epochs) > 1:
            spare = self._compute_spare(max(self._start_count, 0))
            totals = np.maximum(spare + self.counts[1:] @ self._costs[1:], _EPSILON)
            self._planned_counts *= (totals / (self._planned_counts[1:] @ self._costs[1:])).min()
        self._planned_counts[0] = max(self.counts[0] + self._start_count, 1)

    def count_starts(self, candidate_counts: IntArray, step_count: int) -> int:
        """Return the number of new trials that `charge_steps` would choose."""
        rungs, _ = copy.deepcopy(self).charge_steps(candidate_counts, step_count)
        return int(np.count_nonzero(rungs == 0))

    def charge_steps(
        self, candidate_counts: IntArray, step_count: int
    ) -> tuple[IntArray, IntArray]:
        """Return the rungs of up to `step_count` steps, and each step's ordinal at its rung."""
        count_limits = self.counts + candidate_counts
        rungs: list[int] = []
        ordinals = []
        while len(rungs) < step_count:
            rung = self._choose_rung(self.counts < count_limits)
            if rung is None:
                break
            rungs.append(rung)
            ordinals.append(self.counts[rung])
            self._charge_step(rung)
        return np.array(rungs, dtype=np.int64), np.array(ordinals, dtype=np.int64)

    def _choose_rung(self, has_candidate: BoolArray) -> int | None:
        """Return the affordable rung that is furthest behind its planned count, if any."""
        start_count = max(self._start_count, 0) * has_candidate[0]
        is_allowed = np.asarray((self._costs <= self._compute_spare(start_count)).all(axis=1))
        is_allowed[0] = start_count and (self._costs[0, :2] <= self._remaining[:2]).all()
        is_allowed &= has_candidate
        if self._is_late or not is_allowed.any():
            return None
        progress = (self.counts + 0.5) / self._planned_counts
        initial_count = min(INITIAL_TRIAL_COUNT, self._planned_counts[0] / 2)
        progress[0] = (self.counts[0] - initial_count) / (self._planned_counts[0] - initial_count)
        progress *= self._end_fractions
        return int(np.where(is_allowed, progress, np.inf).argmin())

    def _compute_spare(self, start_count: int) -> FloatArray:
        """Return what promotions can spend if `start_count` more trials start."""
        return np.asarray(self._remaining - self._retry_cost - start_count * self._costs[0])

    def _charge_step(self, rung: int) -> None:
        self.counts[rung] += 1
        self._remaining -= self._costs[rung]
        self._start_count -= rung == 0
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
