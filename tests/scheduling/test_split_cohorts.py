"""A slow group trains as many evaluations as it can, and split members fill the other cohorts."""

import numpy as np
import pytest

from blindtune.coordinator.scheduling.groups import Groups
from blindtune.coordinator.scheduling.site_choice import Candidates, Kind, choose_needed_sites
from blindtune.protocol.roster_datasets import build_dataset
from tests.scheduling.support import build_fault, get_cohorts, run_campaign

STUDIES = [{"seconds_per_epoch": 300.0}]
SECONDS = 30 * 300


def run_with_slow_site(site_count, minimum_size, **fields):
    """Site 0 needs 5 times as long as the others, which can train 30 evaluations each."""
    costs = [5] + [1] * (site_count - 1)
    return run_campaign(
        costs, minimum_size, SECONDS, studies=STUDIES, training_slots=1, group_size=4, **fields
    )


def test_a_slow_group_that_k_whole_members_need_does_not_set_the_pace():
    """The other five groups have 20 of K = 21 sites."""
    result = run_with_slow_site(25, 21)
    assert result.state.release_count > 24
    assert result.exposure_fractions.max() < 1e-4


def test_a_slow_group_does_not_set_the_pace_during_an_outage_of_two_others():
    faults = [build_fault("disconnect_sites", 1, sites=[7, 9])]
    assert run_with_slow_site(24, 16, faults=faults).state.release_count > 20


def test_no_group_is_split_without_an_exposure_budget():
    assert get_cohorts(run_with_slow_site(25, 21, exposure_budget=0))[:, 0].all()


@pytest.mark.parametrize(("site_count", "minimum_size"), [(8, 6), (13, 9), (14, 10)])
def test_no_queue_omits_a_group_that_has_a_quarter_of_the_sites(site_count, minimum_size):
    """The search would follow the other groups' preferences."""
    assert get_cohorts(run_with_slow_site(site_count, minimum_size))[:, 0].all()


def test_equal_groups_stay_whole():
    result = run_campaign([1] * 24, 16, SECONDS, studies=STUDIES, training_slots=1, group_size=4)
    members = get_cohorts(result).reshape(-1, 6, 4)
    assert (members.all(axis=2) == members.any(axis=2)).mean() > 0.98


@pytest.mark.parametrize(
    ("wait_seconds", "remaining_seconds", "group_count"),
    [(0.5, np.inf, 4), (5, np.inf, 3), (500, np.inf, 3), (500, 100, 2)],
)
def test_only_a_deadline_leaves_under_three_quarters_of_k_in_whole_groups(
    wait_seconds, remaining_seconds, group_count
):
    """A training takes 1 s. Four of six groups have a member with a queue, and K needs two."""
    indices = np.arange(24)
    dataset = build_dataset("default", 24, list(map(tuple, indices.reshape(-1, 4).tolist())))
    groups, ones = Groups(dataset, 16), np.ones(24)
    waits = np.zeros(24)
    waits[:16:4] = wait_seconds * np.array([1, 2, 3, 4])
    candidates = Candidates(
        kind=Kind.PARTIAL,
        times=1 + waits,
        absent_times=np.inf * ones,
        absence_seconds=0 * ones,
        has_ended=ones < 0,
        is_overdue=ones < 0,
        durations=ones,
        probabilities=ones,
        weights=ones,
        is_assigned=ones < 0,
        is_spare=waits == 0,
        can_split=ones > 0,
        needs_margin=False,
        deadline_seconds=10_000,
        search_seconds=0,
        remaining_seconds=remaining_seconds,
    )
    assert groups.count_whole(choose_needed_sites(groups, candidates).sites) == 4 * group_count
