"""Sites require an effective cohort size of K / 3, and the leader's plans have it."""

import itertools
from contextlib import nullcontext

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.privacy.effective_size import (
    MIN_SPLIT_WEIGHT,
    SAFE_WEIGHT_RATIO,
    compute_min_effective_sizes,
)
from blindtune.protocol.codec import RemoteProtocolError
from blindtune.protocol.plan_builder import estimate_release
from tests.privacy.test_exposure import Leader


def compute_effective_size(weights):
    return np.sum(weights) ** 2 / np.sum(np.square(weights))


def test_lowest_effective_size_equals_that_of_an_exhaustive_search():
    rng = np.random.default_rng(0)
    weights = np.exp(rng.uniform(-6, 0, (300, 8))) * (np.arange(8) < rng.integers(5, 9, (300, 1)))
    floors = rng.integers(1, 6, 300)
    expected = [
        min(
            compute_effective_size(subset)
            for size in range(floor, 9)
            for subset in itertools.combinations(row[row > 0], size)
        )
        for row, floor in zip(weights, floors, strict=True)
    ]
    assert compute_min_effective_sizes(weights, floors) == pytest.approx(expected)


@pytest.mark.parametrize(
    ("heavy_count", "whole_count", "split_weights"),
    [(4, 56, [0.004]), (4, 56, [1, 0.004, 1]), (16, 160, [])],
)
def test_sites_refuse_final_weights_with_a_small_effective_size(
    heavy_count, whole_count, split_weights
):
    indices = np.arange(240)
    leader = Leader(240, 160, np.where(indices < heavy_count, 1, 0.1).tolist())
    sites = (indices < whole_count) | (indices % 4 > 0)
    ids = leader.replace_trials(len(split_weights) or 1)
    plan = leader.plan_first_attempt(ids, sites, split_weights=np.array(split_weights))
    with pytest.raises(RemoteProtocolError, match=r"effective cohort size .* K / 3 = 53\.33"):
        leader.check_plan(plan)


@pytest.mark.parametrize(("slack", "is_accepted"), [(2, True), (3, False)])
def test_the_whole_groups_that_remain_at_the_floor_decide(slack, is_accepted):
    """56 - `slack` sites of weight 1 remain, and K / 3 is 53.33."""
    indices, leader = np.arange(240), Leader(240, 160)
    sites, ids = (indices < 56) | (indices % 4 > 0), leader.replace_trials(1)
    plan = leader.plan_first_attempt(ids, sites, 8, split_weights=np.array([MIN_SPLIT_WEIGHT]))
    with nullcontext() if is_accepted else pytest.raises(RemoteProtocolError, match="effective"):
        leader.check_plan(replace(plan, slack=slack))


@pytest.mark.parametrize(("site_count", "cohort_size"), [(8, 6), (24, 16), (240, 60), (240, 160)])
def test_sites_accept_the_leaders_plans_for_any_k_sites(site_count, cohort_size):
    rng = np.random.default_rng(site_count + cohort_size)
    for heavy_fraction in (0.05, 0.1, 0.5, 1):
        is_heavy = np.repeat(rng.random(site_count // 4) < heavy_fraction, 4)
        leader = Leader(site_count, cohort_size, np.where(is_heavy, 1, SAFE_WEIGHT_RATIO).tolist())
        for margin in range(10):
            sites = rng.permutation(site_count) < rng.integers(cohort_size, site_count + 1)
            for plan in (
                leader.plan_last_attempt(leader.replace_trials(2), sites),
                leader.plan_first_attempt(
                    leader.replace_trials(2), sites, margin, is_confirmation=margin % 2 == 1
                ),
            ):
                weights = leader.check_plan(plan).compute_weights()[0]
                assert compute_effective_size(weights) >= cohort_size / 3


@pytest.mark.parametrize("absent", [[], [0], [0, 4, 8], [0, 4, 8, 12, 16, 20]])
def test_estimate_equals_the_noise_and_charges_of_the_next_plan(absent):
    site_weights = np.repeat([1, 0.2, 0.5, 0.2, 0.2, 0.2], 4).tolist()
    leader, sites = Leader(24, 16, site_weights), ~np.isin(np.arange(24), absent)
    estimate = estimate_release(leader.dataset, sites, 16, 0.2, leader.get_balances(), site_weights)
    values = leader.check_plan(leader.plan_first_attempt(leader.replace_trials(1), sites))
    mean_noise = values.total_noise[0] / values.compute_weights().sum()
    assert estimate.mean_noise == pytest.approx(mean_noise, rel=1 / 32)
    assert estimate.exposures == pytest.approx(50 - leader.get_balances().remaining, rel=1 / 15)


def test_there_is_no_estimate_without_an_affordable_and_accepted_cohort():
    leader, indices = Leader(240, 160), np.arange(240)
    dataset, balances = leader.dataset, leader.get_balances()
    exhausted = balances._replace(remaining=50.0 * (indices > 40))
    assert estimate_release(dataset, indices % 4 > 0, 160, 0.2, balances)
    assert estimate_release(dataset, indices < 160, 160, 0.2, exhausted)
    assert not estimate_release(dataset, indices < 159, 160, 0.2, balances)
    assert not estimate_release(dataset, indices % 4 > 0, 160, 0.2, exhausted)
    assert not estimate_release(dataset, indices < 160, 160, 0.2, balances, [1] * 16 + [0.1] * 224)
