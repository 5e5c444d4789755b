"""The predicted waits, against an exact simulation of one site's slots."""

import heapq

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from blindtune.coordinator.scheduling.queues import SiteQueues

DURATIONS = st.lists(st.floats(1, 100), max_size=6)


def build_queues(slot_count, running, queued, deadline=1000.0):
    rows = np.array([(each, 0) for each in running] + [(0, each) for each in queued], float)
    rows = rows.reshape(-1, 2)
    deadlines = np.full(len(rows), deadline)
    return SiteQueues(np.array([float(slot_count)]), deadlines, rows[:, :1], rows[:, 1:], 0.5)


@settings(deadline=None)
@given(st.integers(1, 4), DURATIONS, DURATIONS)
def test_no_wait_is_underestimated_and_that_for_one_slot_is_exact(slot_count, running, queued):
    running = running[:slot_count]
    free_times = sorted(running + [0.0] * (slot_count - len(running)))
    for seconds in queued:
        heapq.heapreplace(free_times, free_times[0] + seconds)
    wait = build_queues(slot_count, running, queued).predict_waits(1000.0)[0]
    assert wait >= free_times[0] - 1e-9
    if slot_count == 1 or free_times[0] == 0:
        assert wait == pytest.approx(free_times[0])


def test_an_earlier_deadline_overtakes_only_trainings_that_have_not_started_on_its_arrival():
    assert build_queues(1, [5], [50]).predict_waits(20.0) == 5
    assert build_queues(1, [0.2], [50]).predict_waits(20.0) >= 50


@pytest.mark.parametrize(("seconds", "is_at_risk"), [(10.0, False), (30.0, True)])
def test_overtaking_risks_the_deadline_of_a_training_without_slack(seconds, is_at_risk):
    queues = build_queues(1, [5], [20], deadline=100.0)
    assert queues.select_at_deadline_risk(50.0, np.array([seconds]), 2.0) == is_at_risk
