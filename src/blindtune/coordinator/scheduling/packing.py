"""Rule 6: which evaluations share a round, and which share a cohort class in it."""

import numpy as np

from blindtune.coordinator.rounds.deadline_ranks import list_rank_starts
from blindtune.coordinator.scheduling.cohorts import DueCohorts
from blindtune.protocol.bitmaps import pack_rows
from blindtune.protocol.messages import (
    COHORT_CLASS_COUNT,
    DEADLINE_RANK_COUNT,
    MAX_PLAN_EVALUATIONS,
    NO_BYTES,
)
from blindtune.protocol.plan_builder import Cohorts
from blindtune.protocol.trial_table import group_indices_by_value
from blindtune.schema.arrays import BoolArray, IntArray, UInt8Array

# A round takes 0.2 s more per 1,000 evaluations, which the first deadlines of a backlog lack.
_LAST_ATTEMPT_ROUND_SIZE = 2048


def pack_rounds(due: DueCohorts, positions: IntArray) -> list[IntArray]:
    """Divide `positions` of `due` into rounds, in the order of their first deadlines.

    A round has one set of survivors. So cohorts that need any K of them share none with whole
    groups, and cohorts that await slow links share none with those that do not. Deadlines that
    exceed the ranks of one round get the next.
    """
    positions = positions[np.argsort(due.remaining_seconds[positions], kind="stable")]
    keys = 2 * due.splits_groups[positions] + due.has_slow_links[positions]
    if last_count := int(due.is_last_attempt[positions].sum()):
        ordinals = np.minimum(np.arange(len(keys)), last_count + _LAST_ATTEMPT_ROUND_SIZE - 1)
        keys += 4 * (ordinals // _LAST_ATTEMPT_ROUND_SIZE)
    rounds = []
    for _, indices in group_indices_by_value(keys):
        while len(indices):
            members = positions[indices[:MAX_PLAN_EVALUATIONS]]
            starts = [*list_rank_starts(due.remaining_seconds[members]), len(members)]
            count = starts[: DEADLINE_RANK_COUNT + 1][-1]
            rounds.append(members[:count])
            indices = indices[count:]
    rounds.sort(key=lambda members: due.remaining_seconds[members[0]])
    return list(map(np.sort, rounds))


def classify_cohorts(cohorts: Cohorts, margins: IntArray, is_safe: BoolArray) -> UInt8Array:
    """Return `Plan.cohort_classes`. A cohort below its floor withholds only its own class.

    Safe cohorts share a class. Each other cohort gets its own, or if those are too many, the class
    of its margin: negative, 0, 1, 2 to 3, or more.
    """
    if is_safe.all():
        return NO_BYTES
    keys, bitmaps = np.zeros(len(margins), np.int64), pack_rows(np.hstack(cohorts)[~is_safe])
    keys[~is_safe] = (
        1 + np.unique(bitmaps.view(f"V{bitmaps.shape[1]}").ravel(), return_inverse=True)[1]
    )
    if keys.max() - keys.min() >= COHORT_CLASS_COUNT:
        keys[~is_safe] = 1 + np.digitize(
            margins[~is_safe], 2 ** np.arange(COHORT_CLASS_COUNT - 2) // 2
        )
    classes = np.unique(keys, return_inverse=True)[1]
    return classes.astype(np.uint8) if classes.any() else NO_BYTES
