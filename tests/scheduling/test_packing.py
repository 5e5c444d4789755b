"""Which evaluations share a round."""

import numpy as np
import pytest

from blindtune.coordinator.scheduling.cohorts import DueCohorts
from blindtune.coordinator.scheduling.packing import pack_rounds
from blindtune.protocol.messages import MAX_PLAN_EVALUATIONS

FLAGS = (
    "needs_doubtful",
    "is_first_attempt",
    "is_retry_free",
    "is_urgent",
    "is_last_attempt",
    "splits_groups",
    "has_slow_links",
)


def list_rounds(margins, round_limit=9, cohort_labels=None, **fields):
    """Pack evaluations. A margin of 4 is safe. Only equal labels give equal cohorts."""
    positions = np.arange(len(margins))
    values = dict.fromkeys(FLAGS, False) | {"remaining_seconds": 10 + positions} | fields
    due = DueCohorts(
        rows=positions,
        sites=np.eye(8, dtype=bool)[cohort_labels or positions % 8],
        sizes=positions,
        margins=np.array(margins),
        is_safe=np.array(margins) >= 4,
        slack=8,
        mean_dropout_count=1.0,
        **{name: np.broadcast_to(value, len(positions)) for name, value in values.items()},
    )
    return [members.tolist() for members in pack_rounds(due, positions, round_limit, 2.0)]


def test_risky_cohorts_share_no_round_with_safer_ones():
    assert list_rounds([4, 0, 8, 2, 6, 3]) == [[0, 2, 4], [3, 5], [1]]


def test_a_minority_of_risky_first_attempts_gets_one_round():
    assert list_rounds([4, 0, 8, 2, 6], is_first_attempt=True) == [[0, 2, 4], [1, 3]]


@pytest.mark.parametrize("flag", ["splits_groups", "has_slow_links"])
def test_an_evaluation_that_can_abort_or_delay_a_round_gets_another(flag):
    assert list_rounds([4, 4, 4], **{flag: [False, True, False]}) == [[0, 2], [1]]


def test_urgent_risky_cohorts_share_a_round_only_if_identical():
    assert list_rounds([0, 0, 0], cohort_labels=[0, 1, 0], is_urgent=True) == [[0, 2], [1]]


def test_with_few_rounds_they_are_divided_by_margin():
    assert list_rounds([0, 1, 0, 1, 0], 2, is_urgent=True) == [[0, 2, 4], [1, 3]]


def test_last_attempts_get_the_first_prepared_rounds():
    assert list_rounds([4, 4, 0], is_last_attempt=[False, False, True]) == [[2], [0, 1]]


def test_the_first_round_of_last_attempts_has_the_most_expected_releases():
    flags = {"is_last_attempt": True, "splits_groups": True}
    assert list_rounds([0, 2, 3, 0, 3, 0, 0], 2, **flags) == [[1, 2, 4], [0, 3, 5, 6]]


def test_a_retry_that_needs_no_site_that_failed_it_gets_its_own_round():
    assert list_rounds([0, 0, 0], needs_doubtful=[True, True, False]) == [[0, 1], [2]]


def test_every_evaluation_gets_a_round_however_few_there_are():
    assert list_rounds([4, 4, 4, 0, 1], 2) == [[0, 1, 2], [3, 4]]


def test_an_evaluation_that_may_expire_before_the_commit_gets_another_round():
    assert list_rounds([4] * 3, remaining_seconds=[1.6, 2.5, 3.0]) == [[0], [1, 2]]


def test_a_full_round_leaves_the_latest_deadlines_to_another():
    count = MAX_PLAN_EVALUATIONS + 1
    rounds = list_rounds([4] * count, remaining_seconds=2 * count - np.arange(count))
    assert rounds == [list(range(1, count)), [0]]


@pytest.mark.parametrize(("retry_count", "expected_sizes"), [(1500, [1500, 6500]), (600, [8000])])
def test_only_many_retries_go_ahead_of_a_backlog(retry_count, expected_sizes):
    rounds = list_rounds([4] * 8000, is_first_attempt=np.arange(8000) < 8000 - retry_count)
    assert list(map(len, rounds)) == expected_sizes


def test_retries_share_a_round_of_the_usual_size():
    assert len(list_rounds([4] * 4, is_first_attempt=np.arange(4) < 2)) == 1
