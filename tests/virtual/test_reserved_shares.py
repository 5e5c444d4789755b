"""A site pays for the evaluations that a study has reserved, whatever the others leave it."""

import pytest

from tests.deterministic.draws import has_failures
from tests.deterministic.seeds import run_seed


def assert_all_draws_pass(seed):
    """An open bug shows in only some draws, and any change of timing selects others."""
    assert run_seed(seed).failures == []
    assert not any(has_failures(seed, index) for index in range(20))


@pytest.mark.parametrize("seed", [970000774, 970025139, 970040091])
def test_a_small_site_accepts_the_last_reserved_evaluation(seed):
    """A planned study's open evaluations claim that site's whole budget."""
    assert run_seed(seed).failures == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the checker misses the cause")
@pytest.mark.parametrize("seed", [970000656, 10096102135])
def test_the_checker_accepts_a_decline_that_the_ledger_requires(seed):
    """It misses a charge that follows a decline, and a share that `confirm` has lowered."""
    assert_all_draws_pass(seed)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the leader bounds the refunds")
def test_repeated_reservations_do_not_end_a_study():
    """No site declines the second study with `BUDGET`, and five can pay for more at the end."""
    assert_all_draws_pass(970025156)
