"""Seeds of sweeps that still fail, one per cause. docs/known-issues.md describes each."""

import pytest

from tests.deterministic.seeds import run_seed

FAILURE_CAUSES = {
    10096100557: "the followers' clocks are slewed while no site has a bound on the log's time",
    10096102135: "the checker does not know that an extension has lowered the study's share",
    10096100106: "a study completes although its enqueued trials were abandoned three times",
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
