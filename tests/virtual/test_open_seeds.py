"""Seeds of sweeps that still fail, one per cause. docs/known-issues.md describes each."""

import pytest

from tests.deterministic.seeds import run_seed

FAILURE_CAUSES = {
    992000334: "a long pause delays every site's first grant, so a later step counts in full",
    992003261: "an offer's timeout stops whenever K sites appear to respond",
    993008427: "a site declines for its budget, and the checker finds no cause",
    993008945: "a new leader plans a round with a participant whose shares the sites lack",
    993018746: "a study opens nothing for 3 s after delayed messages and a failover",
    993037701: "a new study with total_noise ends for its budget, and the checker finds no cause",
    993039523: "all clocks of the leader stop for 14 s, so its releases are late",
    993044870: "a deadline starts late after outages of sites",
    10097002461: "a slewed follower takes over while the log's time is unconfirmed",
    10101000994: "a wall clock steps during a failover, and a served time is off by that step",
    10101001584: "a study ends at max_epochs after an outage, and the checker finds no cause",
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
