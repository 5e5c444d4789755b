"""The leader's choice of a plan's deadline ranks, and the deadlines that follow from them."""

import numpy as np

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol.messages import DEADLINE_RANK_COUNT, NO_BYTES, Plan
from blindtune.schema.arrays import BoolArray, FloatArray, IntArray, UInt8Array

_BISECTION_COUNT = 15
# No evaluation expires with its rank before this fraction of its remaining time has passed.
_MIN_REMAINING_FRACTION = 0.5


def list_rank_starts(remaining_seconds: FloatArray, width: float = np.inf) -> list[int]:
    """Cut the sorted `remaining_seconds` into ranks, and return the first index of each.

    A rank spans at most `width` in 1 / seconds. Stop at the first rank that no round can have.
    """
    starts = [0]
    while len(starts) <= DEADLINE_RANK_COUNT:
        seconds = remaining_seconds[starts[-1]]
        max_seconds = seconds / max(1 - width * seconds, _MIN_REMAINING_FRACTION)
        if max_seconds >= remaining_seconds[-1]:
            break
        starts.append(int(remaining_seconds.searchsorted(max_seconds, side="right")))
    return starts


def rank_deadlines(remaining_seconds: FloatArray) -> UInt8Array:
    """Return `Plan.deadline_ranks`, for positive `remaining_seconds` that fit one round.

    A committed rank expires with its first deadline, so few distinct deadlines get a rank each.
    More get the least `width` that suffices, since a round rarely lasts long.
    """
    values, indices = np.unique(remaining_seconds, return_inverse=True)
    if len(values) > DEADLINE_RANK_COUNT:
        low, high = 0.0, float(1 / values[0])
        for _ in range(_BISECTION_COUNT):
            width = (low + high) / 2
            is_enough = len(list_rank_starts(values, width)) <= DEADLINE_RANK_COUNT
            low, high = (low, width) if is_enough else (width, high)
        indices = np.searchsorted(list_rank_starts(values, high), indices, side="right") - 1
    return indices.astype(np.uint8) if indices.any() else NO_BYTES


def find_round_rows(state: CampaignState, plan: Plan) -> tuple[IntArray, UInt8Array]:
    """Return the rows and the ranks of the open evaluations that are still in the plan's round."""
    rows = np.flatnonzero(state.evaluations.round_id == plan.round_id)
    positions = plan.evaluation_ids.searchsorted(state.evaluations.evaluation_ids[rows])
    return rows, plan.get_evaluation_ranks()[positions]


def compute_rank_deadlines(state: CampaignState, plan: Plan) -> FloatArray:
    """Return the time until which each rank of a committed round may be unmasked.

    The secret of a rank yields the later ranks too, so it has the first of all their deadlines.
    """
    rows, ranks = find_round_rows(state, plan)
    times = np.full(plan.rank_count, np.inf)
    np.minimum.at(times, ranks, state.evaluations.deadline_time[rows])
    times = np.minimum.accumulate(times[::-1])[::-1]
    times[: ranks.min(initial=plan.rank_count)] = 0
    return np.asarray(np.minimum(times, times[np.isfinite(times)].max(initial=0)))


def extend_expiry(state: CampaignState, plan: Plan, is_expiring: BoolArray) -> None:
    """Add the evaluations of a committed round whose masks would disclose an expiring total."""
    rows, ranks = find_round_rows(state, plan)
    if is_expiring[rows].any():
        is_expiring[rows[ranks <= ranks[is_expiring[rows]].max()]] = True
