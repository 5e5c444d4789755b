"""The shape of the transition table, and the estimates that follow from transitions."""

import numpy as np
import pytest

from blindtune.coordinator.rounds.estimates import RoundEstimates
from blindtune.coordinator.rounds.link_timing import LinkTiming
from blindtune.coordinator.rounds.phases import COMMITTED_PHASES, TRANSITIONS, Phase, RoundEvent


def find_reachable_phases(first_phase, excluded_event=None, excluded_phase=None):
    phases, pending = set(), [first_phase]
    while pending:
        if (phase := pending.pop()) not in phases | {excluded_phase}:
            phases.add(phase)
            pending += [to for event, to in TRANSITIONS[phase].items() if event != excluded_event]
    return phases


def test_every_phase_is_reachable_and_none_repeats():
    assert find_reachable_phases(Phase.ESCROW) == set(Phase)
    for phase, transitions in TRANSITIONS.items():
        assert all(phase not in find_reachable_phases(to) for to in transitions.values())


def test_a_release_needs_a_commit_and_a_commit_keeps_its_open_evaluations():
    uncommitted = find_reachable_phases(Phase.ESCROW, excluded_phase=Phase.SEALED_SHARES)
    assert not uncommitted & {Phase.RELEASED, *COMMITTED_PHASES}
    committed = find_reachable_phases(Phase.SEALED_SHARES, RoundEvent.ALL_EVALUATIONS_CLOSED)
    assert committed == {Phase.RELEASED, *COMMITTED_PHASES}


@pytest.fixture
def timing():
    timing = LinkTiming(site_count=100, minimum_cohort_size=60)
    timing.round_trip = 0.6
    return timing


def test_durations_start_at_the_round_trips_and_learn_the_excess(timing):
    estimates = RoundEstimates(timing)
    assert estimates.get_durations().retry == pytest.approx(2.4)
    for _ in range(50):
        start_times = {Phase.SUBMISSION: 0.0, Phase.SEALED_SHARES: 1.0}
        estimates.record_transition(Phase.SEALED_SHARES, start_times)
    assert estimates.get_durations().release == pytest.approx(1.6, abs=0.01)


def test_one_outage_barely_raises_a_duration(timing):
    estimates = RoundEstimates(timing)
    estimates.record_transition(Phase.RELEASED, {Phase.SEALED_SHARES: 0.0, Phase.RELEASED: 600.0})
    assert estimates.get_durations().unmasking < 1.5


def test_a_late_submitter_is_no_dropout(timing):
    estimates, sites = RoundEstimates(timing), np.ones(100, np.bool_)
    for start_time in range(0, 1000, 2):
        timer = timing.start_timer(start_time, start_time, sites)
        estimates.record_submissions(timer, sites, start_time + 0.7)
        for site_index in range(95):
            timer.record_response(site_index, start_time + 0.9)
        estimates.count_dropouts(start_time + 1.5)
    assert estimates.dropout_probability == pytest.approx(0.05, abs=0.001)
