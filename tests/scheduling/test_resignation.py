"""Rule 1: how a replica ranks itself, and how long an outranked leader waits."""

from unittest.mock import Mock

import numpy as np
import pytest

from blindtune.coordinator.leader.resignation import ResignationPolicy
from blindtune.protocol import records
from tests.scheduling.support import build_campaign


def create_policy():
    """Return a replica of 6 sites in groups of 2, with K = 3 and a running study."""
    state = build_campaign([1] * 6, 3, 1).run_campaign().state
    return ResignationPolicy(state.roster), state


def select_sites(*indices):
    return np.isin(np.arange(6), indices)


def test_a_replica_with_whole_groups_outranks_one_with_k_sites_of_split_groups():
    policy, state = create_policy()
    too_few, split, whole, everyone = (
        policy.compute_priority(state, select_sites(*indices))
        for indices in ((0, 1), (0, 2, 4), range(4), range(6))
    )
    assert too_few < split < whole < everyone


def create_core(connected, needs_absent_sites=False, lacks_cohort_sites=False):
    scheduler = Mock(
        needs_absent_sites=lambda: needs_absent_sites, lacks_cohort_sites=lambda: lacks_cohort_sites
    )
    return Mock(scheduler=scheduler, sites=Mock(is_connected=connected))


@pytest.mark.parametrize(
    ("site_count", "needs_absent_sites", "is_outranked"),
    [(5, False, False), (5, True, True), (4, False, True)],
)
def test_more_sites_outrank_a_leader_only_if_it_needs_them_or_has_few_spare_sites(
    site_count, needs_absent_sites, is_outranked
):
    (policy, state), sites = create_policy(), select_sites(*range(site_count))
    leader = policy.compute_priority(state, sites, create_core(sites, needs_absent_sites))
    follower = policy.compute_priority(state, select_sites(*range(6)))
    assert (follower > leader) == is_outranked


def test_more_sites_outrank_a_leader_that_awaits_sites_for_its_check_of_the_log():
    (policy, state), sites = create_policy(), select_sites(*range(5))
    state.apply_payload(records.encode_record(state.time, records.RollbackSuspected()))
    leader = policy.compute_priority(state, sites, create_core(sites))
    assert policy.compute_priority(state, select_sites(*range(6))) > leader


@pytest.mark.parametrize(
    ("responsive_count", "connected_count", "expected_seconds"),
    [(4, 6, 0.5), (4, 4, 3.5), (5, 6, 3.5)],
)
def test_a_leader_with_few_spare_sites_waits_for_closed_connections_but_not_for_silent_ones(
    responsive_count, connected_count, expected_seconds
):
    (policy, state), sites = create_policy(), select_sites(*range(responsive_count))
    policy.compute_priority(state, sites, create_core(select_sites(*range(connected_count)), True))
    times = (now for now in np.arange(0, 9, 0.5) if policy.should_resign(True, sites, now))
    assert next(times) == expected_seconds


@pytest.mark.parametrize(
    ("connected_count", "outranked_time", "expected_time"), [(6, 0, 0), (0, 0, 0.5), (6, 4, 4.5)]
)
def test_a_leader_hands_over_at_once_only_when_all_its_sites_have_just_gone_silent(
    connected_count, outranked_time, expected_time
):
    (policy, state), sites = create_policy(), select_sites()
    policy.compute_priority(state, sites, create_core(select_sites(*range(connected_count))))
    times = np.arange(0, 9, 0.5)
    resignations = (now for now in times if policy.should_resign(now >= outranked_time, sites, now))
    assert next(resignations) == expected_time


@pytest.mark.parametrize(("connected_count", "expected_seconds"), [(6, 0.5), (5, 3.5)])
def test_a_leader_does_not_wait_for_a_silent_site_that_an_open_evaluation_needs(
    connected_count, expected_seconds
):
    (policy, state), sites = create_policy(), select_sites(*range(5))
    core = create_core(select_sites(*range(connected_count)), True, lacks_cohort_sites=True)
    policy.compute_priority(state, sites, core)
    times = (now for now in np.arange(0, 9, 0.5) if policy.should_resign(True, sites, now))
    assert next(times) == expected_seconds


def test_a_leader_whose_connected_sites_refuse_it_resigns_at_once():
    policy, state = create_policy()
    policy.compute_priority(state, select_sites(*range(6)))
    policy.start_term(0.0)
    assert [policy.should_resign(True, select_sites(), now) for now in (0, 0.5)] == [False, True]


def test_a_short_undisputed_term_does_not_reset_the_backoff():
    policy, _ = create_policy()
    term_seconds = []
    for _ in range(3):
        policy.start_term(0.0)
        times = np.arange(0, 60, 0.5)
        term_seconds.append(
            next(now for now in times if policy.should_resign(now >= 5, select_sites(), now))
        )
    assert term_seconds == [5.5, 6, 7]
