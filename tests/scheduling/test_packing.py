"""Which evaluations share a round, and which share a cohort class."""

import numpy as np
import pytest

from blindtune.coordinator.rounds.deadline_ranks import rank_deadlines
from blindtune.coordinator.scheduling.cohorts import DueCohorts
from blindtune.coordinator.scheduling.packing import classify_cohorts, pack_rounds
from blindtune.protocol.messages import DEADLINE_RANK_COUNT, MAX_PLAN_EVALUATIONS
from blindtune.protocol.plan_builder import Cohorts

FLAGS = (
    "is_first_attempt",
    "is_retry_free",
    "is_urgent",
    "is_last_attempt",
    "splits_groups",
    "has_slow_links",
)


def list_rounds(margins, **fields):
    """Pack evaluations. A margin of 4 is safe."""
    positions = np.arange(len(margins))
    values = dict.fromkeys(FLAGS, False) | {"remaining_seconds": 10 + positions} | fields
    due = DueCohorts(
        rows=positions,
        sites=np.eye(8, dtype=bool)[positions % 8],
        sizes=positions,
        margins=np.array(margins),
        is_safe=np.array(margins) >= 4,
        slack=8,
        **{name: np.broadcast_to(value, len(positions)) for name, value in values.items()},
    )
    return [members.tolist() for members in pack_rounds(due, positions)]


def list_classes(margins, cohort_labels):
    """A margin of 20 is safe. Only equal labels give equal cohorts."""
    groups, margins = np.eye(16, dtype=bool)[cohort_labels], np.array(margins)
    return classify_cohorts(Cohorts(groups, np.zeros_like(groups)), margins, margins >= 20).tolist()


def test_margins_and_deadlines_need_no_round_of_their_own():
    assert list_rounds([4, 0, 8, 2], remaining_seconds=[1.6, 2.5, 300, 3]) == [[0, 1, 2, 3]]


@pytest.mark.parametrize("flag", ["splits_groups", "has_slow_links"])
def test_an_evaluation_that_needs_other_survivors_gets_another_round(flag):
    assert list_rounds([4, 4, 4], **{flag: [False, True, False]}) == [[0, 2], [1]]


def test_the_first_deadline_gets_the_first_prepared_round():
    fields = {"splits_groups": [False, False, True], "remaining_seconds": [9, 8, 3]}
    assert list_rounds([4, 4, 0], **fields) == [[2], [0, 1]]


def test_a_backlog_of_last_attempts_leaves_in_small_rounds():
    rounds = list_rounds([4] * 8000, is_last_attempt=np.arange(8000) < 3000)
    assert [(members[0], len(members)) for members in rounds] == [
        (0, 2048),
        (2048, 2048),
        (4096, 3904),
    ]


def test_a_full_round_leaves_the_latest_deadlines_to_another():
    count = MAX_PLAN_EVALUATIONS + 1
    rounds = list_rounds([4] * count, remaining_seconds=2 * count - np.arange(count))
    assert rounds == [list(range(1, count)), [0]]


@pytest.mark.parametrize(("margins", "labels"), [([20, 30], [0, 1]), ([0, 0], [1, 1])])
def test_safe_or_identical_cohorts_need_no_classes(margins, labels):
    assert list_classes(margins, labels) == []


def test_few_risky_cohorts_share_a_class_only_if_identical():
    classes = list_classes([0, 0, 0, 20, 30], [0, 1, 0, 2, 3])
    assert classes[0] == classes[2] and classes[3] == classes[4] and len(set(classes)) == 3


def test_many_risky_cohorts_are_classified_by_margin():
    margins = [-3, -1, 0, 0, 1, 2, 3, 4, 19, 20]
    assert list_classes(margins, list(range(10))) == [1, 1, 2, 2, 3, 4, 4, 5, 5, 0]


def test_deadlines_beyond_the_ranks_of_a_round_get_another():
    rounds = list_rounds([4] * 10, remaining_seconds=3.0 ** np.arange(10))
    assert rounds == [list(range(8)), [8, 9]]


@pytest.mark.parametrize("seed", range(20))
def test_no_rank_spans_more_than_a_factor_of_two(seed):
    rng = np.random.default_rng(seed)
    seconds = np.exp(rng.uniform(0, rng.uniform(1, 14), rng.integers(9, 300)))
    rounds = list_rounds([4] * len(seconds), remaining_seconds=seconds)
    assert sorted(position for members in rounds for position in members) == [*range(len(seconds))]
    assert len(rounds) == 1 or seconds.max() > 256 * seconds.min()
    for values in (seconds[members] for members in rounds):
        ranks = np.resize(rank_deadlines(values), len(values))
        assert ranks.max() < DEADLINE_RANK_COUNT
        assert all(values[ranks == rank].max() <= 2 * values[ranks == rank].min() for rank in ranks)
