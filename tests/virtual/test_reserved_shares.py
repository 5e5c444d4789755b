"""A site pays for the evaluations that a study has reserved, whatever the others leave it."""

import pytest
from msgspec.structs import replace

from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.draws import has_failures
from tests.deterministic.generator import generate_scenario
from tests.deterministic.seeds import run_seed
from tests.deterministic.verdict import verify_campaign


def assert_all_draws_pass(seed):
    """A bug shows in only some draws, and any change of timing selects others."""
    assert run_seed(seed).failures == []
    assert not any(has_failures(seed, index) for index in range(20))


@pytest.mark.parametrize("seed", [970000774, 970025139, 970040091])
def test_a_small_site_accepts_the_last_reserved_evaluation(seed):
    """A planned study's open evaluations claim that site's whole budget."""
    assert run_seed(seed).failures == []


@pytest.mark.parametrize("seed", [970000656, 10096102135])
def test_the_checker_accepts_a_decline_that_the_ledger_requires(seed):
    """A charge follows a decline in the first seed, and `confirm` lowers a share in the second."""
    assert_all_draws_pass(seed)


def test_declines_have_a_cause_after_an_extension_has_lowered_the_share():
    """About a third of this scenario's schedules have such declines."""
    for seed in range(12):
        scenario = replace(generate_scenario(10096102135), seed=seed)
        assert verify_campaign(VirtualCluster(scenario)).failures == []


def test_repeated_reservations_do_not_end_a_study():
    """No site declines the second study with `BUDGET`, and five can pay for more at the end."""
    assert_all_draws_pass(970025156)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the leader bounds the refunds")
def test_reservations_after_every_refund_do_not_end_a_study():
    """About a third of this scenario's schedules fail."""
    assert_all_draws_pass(982001426)


@pytest.mark.parametrize("seed", [982010689, 982012610])
def test_a_limit_of_the_budget_has_a_cause(seed):
    """A site declares its budget late in the first seed, and K sites cannot pay in the second."""
    assert_all_draws_pass(seed)


@pytest.mark.parametrize("seed", [982009530, 982017557, 982030452, 982046326, 982046952])
def test_a_small_site_pays_for_total_noise_beside_a_study_that_it_declines(seed):
    assert run_seed(seed).failures == []
