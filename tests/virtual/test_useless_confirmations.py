"""A comparison awaits a site without which its noise is 0.8 instead of 0.06."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from blindtune.coordinator.api.waiting import find_wait
from blindtune.schema.api import WaitReason
from blindtune.simulation.scenario_faults import DisconnectSites
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.scenario import build_scenario
from tests.shared_models.campaign import create_comparison_spec

# The models are offered at once, are scored within 20 s, and have a deadline of about 700 s.
PAST_DEADLINE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="P4 requires a release from K sites by the deadline"
)


@pytest.mark.parametrize("fields", [{}, {"training_slots": [1] * 4}])
@pytest.mark.parametrize(
    ("at_seconds", "duration_seconds"),
    [(0, 1000), (10, 30), (10, 400), pytest.param(10, 1000, marks=PAST_DEADLINE)],
)
def test_a_comparison_awaits_the_absent_member_of_the_only_group(
    at_seconds, duration_seconds, fields
):
    spec = replace(create_comparison_spec(total_noise=0.2), metric="accuracy")
    outage = DisconnectSites(at_seconds=at_seconds, duration_seconds=duration_seconds, sites=(0, 1))
    scenario = build_scenario(
        site_count=4,
        minimum_cohort_size=3,
        group_size=4,
        exposure_budget=50,
        studies=(replace(spec, trainer_version="any", allow_high_noise=True),),
        training_seconds=(20.0,) * 4,
        time_limit_seconds=3000,
        faults=(outage,),
        **fields,
    )
    cluster = VirtualCluster(scenario)
    assert cluster.run_campaign()
    (study,) = cluster.find_leader().core.state.studies
    assert study.trials.noise_sds[:, 0] == pytest.approx([0.058] * 2, rel=0.03)


def test_a_study_names_the_absent_site_that_its_confirmation_awaits():
    """Site 0 leaves after the offer, and the other 11 have scored both models after 40 s."""
    outage = DisconnectSites(at_seconds=10, duration_seconds=1000, sites=(0, 1))
    spec = replace(create_comparison_spec(total_noise=0.2), metric="accuracy")
    scenario = build_scenario(
        site_count=12,
        minimum_cohort_size=8,
        group_size=4,
        studies=(replace(spec, trainer_version="any", allow_high_noise=True),),
        training_seconds=(20.0,) * 12,
        training_slots=[1] * 12,
        time_limit_seconds=70,
        faults=(outage,),
    )
    cluster = VirtualCluster(scenario)
    assert not cluster.run_campaign()
    core = cluster.find_leader().core
    replica = SimpleNamespace(
        kit=core.state,
        is_leader=True,
        get_connected_mask=core.get_synchronized_mask,
        get_awaited_sites=lambda study: [],
        get_time=lambda: core.state.studies[0].progress.created_time + 70,
    )
    wait = find_wait(replica, core.state, core.state.studies[0])
    assert wait.reason == WaitReason.SITES and core.state.roster.sites[0].name in wait.notice
