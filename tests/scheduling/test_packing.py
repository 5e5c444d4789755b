"""Which evaluations share a round."""

import numpy as np
import pytest

from blindtune.coordinator.rounds.interface import RoundDurations
from blindtune.coordinator.scheduling.packing import DueEvaluations, pack_rounds
from blindtune.protocol.messages import MAX_PLAN_EVALUATIONS
from blindtune.simulation.model.rounds import IdealRoundEngine
from tests.scheduling.support import list_plan_times, run_campaign

FLAGS = ("is_urgent", "is_last_attempt", "is_expiring", "has_slow_links")


def list_rounds(margins, extra_round_count=8, cohort_labels=None, **fields):
    """Pack evaluations with a safe margin of 4. Only equal labels give equal cohorts."""
    count = len(margins)
    values = dict.fromkeys(FLAGS, False) | {"deadlines": 10 + np.arange(count)} | fields
    values["deadlines"] = np.array(values["deadlines"], float)
    due = DueEvaluations(
        rows=np.arange(count),
        ready=np.eye(8, dtype=bool)[cohort_labels or np.arange(count) % 8],
        margins=np.array(margins),
        slack=8,
        is_tight=np.zeros(count, bool),
        safe_margin=4,
        **{name: np.broadcast_to(value, count) for name, value in values.items()},
    )
    return [each.tolist() for each in pack_rounds(due, extra_round_count)]


def test_risky_cohorts_share_no_round_with_safer_ones():
    assert list_rounds([4, 0, 8, 2, 6, 3]) == [[0, 2, 4], [1], [3, 5]]


@pytest.mark.parametrize("flag", FLAGS[1:])
def test_an_evaluation_that_can_abort_or_delay_a_round_gets_another(flag):
    assert list_rounds([4, 4, 4], **{flag: [False, True, False]}) == [[0, 2], [1]]


def test_urgent_risky_cohorts_share_a_round_only_if_identical():
    assert list_rounds([0, 0, 0], cohort_labels=[0, 1, 0], is_urgent=True) == [[0, 2], [1]]


def test_with_few_rounds_they_are_divided_by_size():
    assert list_rounds([0, 1, 0, 1, 0], 2, is_urgent=True) == [[0, 2, 4], [1, 3]]


def test_the_earliest_deadline_gets_the_extra_round():
    fields = {"has_slow_links": [False, False, False, True], "deadlines": [5, 5, 2, 1]}
    assert list_rounds([4, 4, 0, 4], 1, **fields) == [[0, 1], [3]]


def test_urgent_evaluations_get_the_first_round():
    assert list_rounds([4, 4, 0], is_urgent=[False, False, True]) == [[2], [0, 1]]


def test_expiring_evaluations_share_no_round_with_those_that_may_expire_before_its_commit():
    fields = {"is_expiring": True, "deadlines": [1.6, 2.5, 3.0]}
    assert list_rounds([4] * 3, **fields) == [[1, 2], [0]]


def test_expiring_evaluations_precede_later_deadlines_unless_they_may_miss_the_commit():
    fields = {"is_urgent": True, "is_expiring": [True, True, False], "deadlines": [1.6, 3.4, 6.0]}
    assert list_rounds([4] * 3, **fields) == [[1], [2], [0]]


def test_a_full_round_leaves_out_the_latest_deadlines():
    count = MAX_PLAN_EVALUATIONS + 1
    assert list_rounds([4] * count, deadlines=-np.arange(count)) == [list(range(1, count))]


@pytest.mark.parametrize(("delay", "round_count", "seconds"), [(0.0, 3, 0.1), (2.0, 2, 2.0)])
def test_congestion_makes_rounds_fewer(monkeypatch, delay, round_count, seconds):
    durations = RoundDurations(0.2, 0.1, 0.1, queueing_delay=delay)
    monkeypatch.setattr(IdealRoundEngine, "get_durations", lambda engine: durations)
    studies = [{"concurrent_trials": 300}]
    result = run_campaign([1] * 30, 20, 25, studies=studies, dropout_probability=0.15)
    plan_times = list_plan_times(result)
    times, counts = np.unique(plan_times, return_counts=True)
    assert counts.max() == round_count
    assert np.diff(times).min() == pytest.approx(seconds, abs=0.5)
