"""Seeds of sweeps that still fail, one per cause. docs/known-issues.md describes each."""

import pytest
from msgspec.structs import replace

from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.generator import generate_scenario
from tests.deterministic.seeds import run_seed
from tests.deterministic.verdict import verify_campaign

FAILURE_CAUSES = {
    10096100557: "the followers' clocks are slewed while no site has a bound on the log's time",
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="abandoned trials are replaced for ever"
)
def test_a_study_ends_although_its_evaluations_keep_being_abandoned():
    """The study of 14 trials does not end within the seed's own limit of 6,000 s either."""
    scenario = replace(generate_scenario(10097000829), time_limit_seconds=300.0)
    assert verify_campaign(VirtualCluster(scenario)).failures == []
