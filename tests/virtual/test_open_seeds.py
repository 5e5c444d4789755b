"""Seeds of sweeps that still fail, one per cause. docs/known-issues.md describes each."""

import pytest

from tests.deterministic.seeds import run_seed

FAILURE_CAUSES = {
    992000334: "a long pause delays every site's first grant, so a later step counts in full",
    10097002461: "a slewed follower takes over while the log's time is unconfirmed",
}


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(seed, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=text))
        for seed, text in FAILURE_CAUSES.items()
    ],
)
def test_a_seed_of_a_sweep_keeps_the_promises(seed):
    assert run_seed(seed).failures == []
