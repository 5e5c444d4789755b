"""Chooses the confirmations that open next: those that a result needs, and the useful others."""

from typing import NamedTuple

import numpy as np

from blindtune.schema.arrays import BoolArray, FloatArray, IntArray
from blindtune.search.final_stage.table import CandidateTable

ATTEMPTS_PER_RELEASE = 3
RIVAL_BATCH_SIZE = 3
NEGLIGIBLE_GAIN = 1e-4
# A rival must lead by about this much to replace a winner that has a confirmation.
MIN_LEAD = 0.0075
# While other studies wait for slots, a planned rival must raise the expected maximum this much.
CONTENDED_GAIN = 0.01
# Spare slots train the winner until it has this many trainings. A collapse of 30% of the seeds then
# shows with a probability of 83%. See journal/decisions/final-stage-time.md.
MAX_SEED_COUNT = 5


class Request(NamedTuple):
    """What the study asks of its confirmations.

    Attributes:
        release_count: The confirmations that the result and the other side of its gain each need.
        planned_count: The further confirmations that start whether or not a reason needs them.
        has_searched: The search has no further step.
        absent_sites: Those that would not train one now.
        is_affordable: The study's epochs, time and budget allow another one.
        spare_count: The optional repeats that the slots and limits allow. It is negative if an
            optional confirmation would delay other studies, or the end of this one.
        idle_count: The rivals and optional repeats for which every site has an idle slot.
    """

    release_count: int = 1
    planned_count: int = 0
    has_searched: bool = True
    absent_sites: tuple[int, ...] = ()
    is_affordable: bool = True
    spare_count: int = 0
    idle_count: int = 0


class Doubts(NamedTuple):
    """What could remove the reasons why a result is provisional.

    Attributes:
        needs_sites: By element of the pair: another confirmation at every site.
        seed_count: Further trainings of the winner, at any K sites.
        min_gain: A rival that raises the expected maximum by this much.
        needs_winner: By rival: the winner's exact score would decide more than the rival's.
        needs_rare_groups: By rival: most of its expected gain rests on those groups' preference.
    """

    needs_sites: BoolArray
    seed_count: int
    min_gain: float
    needs_winner: BoolArray
    needs_rare_groups: BoolArray


def select_batch(
    table: CandidateTable, request: Request, utilities: FloatArray, pair: IntArray, doubts: Doubts
) -> tuple[IntArray, BoolArray]:
    """Return the candidates to train, best first, and which of those trainings need every site.

    `pair` has the winner and any other side of its gain.
    """
    trainings, winner = table.trainings, int(pair[0])
    columns = np.column_stack([trainings.is_counted, trainings.is_pending, trainings.is_attempt])
    release_counts, pending_counts, attempt_counts = table.sum_trainings(columns).T
    # A candidate without a release trains once before its repeats, since it may not stay the best.
    required_counts = np.where(release_counts, request.release_count, 1)
    remaining_counts = ATTEMPTS_PER_RELEASE * required_counts - attempt_counts
    # Each release is acted on at once, but the first winner's must show what is in doubt.
    has_release = (trainings.is_attempt & trainings.is_released).any()
    is_following = request.has_searched and (
        has_release or release_counts[winner] > 0 or not pending_counts[winner]
    )
    counts = np.maximum((required_counts - release_counts)[pair], doubts.needs_sites * is_following)
    counts = np.minimum(counts - pending_counts[pair], remaining_counts[pair])
    # The side with fewer releases goes first, so that an early end leaves equal counts.
    complete = pair[np.nonzero(np.arange(counts.max())[::-1, None] < counts)[1]]
    selected = [winner, *complete, *trainings.candidates[trainings.is_pending]]

    is_new = (remaining_counts > 0) & (release_counts + pending_counts == 0)
    min_gain = NEGLIGIBLE_GAIN if request.spare_count >= 0 else CONTENDED_GAIN
    # After the first batch, a further rival takes time, and needs a reason.
    planned_count = 0 if request.has_searched and has_release else request.planned_count
    rivals = _select_rivals(utilities, selected, is_new, planned_count - len(complete), min_gain)
    required = complete.tolist()
    if is_following and not (planned_count and required + rivals):
        required += [winner] * int(
            doubts.seed_count - pending_counts[winner] - required.count(winner)
        )
        is_eligible = (remaining_counts > 0) | (release_counts > 0)
        count = max(RIVAL_BATCH_SIZE - len(required), 1) - int(pending_counts.sum())
        rivals = _select_rivals(utilities, selected, is_eligible, count, doubts.min_gain)
        is_replaced = doubts.needs_winner & bool(release_counts[winner])
        rivals = [*dict.fromkeys(winner if is_replaced[rival] else rival for rival in rivals)]
        rivals = [rival for rival in rivals if not pending_counts[rival]]
    repeat_count = 0
    # Optional repeats run only beside a required confirmation, so they take no further time.
    if winner in required or pending_counts[winner]:
        seed_count = table.sum_trainings(trainings.is_released | trainings.is_pending)[winner]
        missing_count = MAX_SEED_COUNT - int(seed_count) - required.count(winner)
        repeat_count = min(missing_count, request.spare_count)
    # A rival that wins at K sites trains again at every site, so a likely one starts there.
    is_likely = (utilities[:, rivals] > utilities[:, [winner]] + MIN_LEAD).mean(axis=0) > 0.5
    # A second release at K sites would have the cohort error of the first.
    is_likely |= release_counts[rivals] > 0
    # A release at K sites would lack the rarely measured ones, whose preferences are in doubt.
    is_likely |= doubts.needs_rare_groups[rivals]
    # Beside a confirmation at every site, an idle slot there takes no further time.
    has_complete = len(complete) > 0 or bool((trainings.is_pending & ~trainings.is_partial).any())
    idle_count = request.idle_count - max(len(complete) - 1, 0)
    is_likely |= np.arange(len(rivals)) < has_complete * idle_count
    first_count = min(len(pair), len(required))
    batch = required[:first_count] + rivals + required[first_count:] + [winner] * repeat_count
    is_complete = np.arange(len(batch) - len(rivals)) < len(complete)
    is_complete[len(required) :][: has_complete * max(idle_count - len(rivals), 0)] = True
    return np.array(batch, np.int64), np.insert(is_complete, first_count, is_likely)


def _select_rivals(
    utilities: FloatArray, selected: list[int], is_eligible: BoolArray, count: int, min_gain: float
) -> list[int]:
    """Return up to `count` candidates that each raise the expected maximum by `min_gain`."""
    rivals: list[int] = []
    while len(rivals) < count:
        best_utilities = utilities[:, selected + rivals].max(axis=1, keepdims=True)
        gains = (utilities - best_utilities).clip(0).mean(axis=0) * is_eligible
        if gains.max() < min_gain:
            break
        rivals.append(int(gains.argmax()))
    return rivals
