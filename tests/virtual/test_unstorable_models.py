"""Sites that cannot store a study's models cause an outage of that study."""

import dataclasses

import pytest
from msgspec.structs import asdict

from blindtune.schema.study import EndReason, Outcome, StudyState
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.scenario import VirtualScenario, build_scenario, build_study_spec
from tests.shared_models.campaign import SOURCE
from tests.virtual.test_shared_models import JointScenario


class FullDiskScenario(VirtualScenario, frozen=True, kw_only=True):
    """A disk fails at its first download, so the site has already accepted that evaluation."""

    full_sites: set[int]

    def build_rules(self, site_index):
        attempts = []

        def can_store_models():
            return not attempts or site_index not in self.full_sites

        def check_model(terms, model):
            attempts.append(model)
            return can_store_models()

        return dataclasses.replace(
            super().build_rules(site_index),
            check_model=check_model,
            can_store_models=can_store_models,
            is_suspended=lambda terms: not can_store_models(),
        )


def test_a_study_waits_for_sites_that_cannot_store_its_models():
    fields = {"trainer": "joint", "metric": "accuracy", "shared_models": SOURCE}
    spec = build_study_spec(**fields, trial_count=4, concurrent_trials=1, max_seconds=200)
    scenario = build_scenario(
        training_slots=[1] * 4, has_clients=True, studies=(spec,), time_limit_seconds=400
    )
    full_sites = {0, 1}
    cluster = VirtualCluster(FullDiskScenario(**asdict(scenario), full_sites=full_sites))
    cluster.run_campaign()
    [study] = cluster.find_leader().core.state.studies
    assert study.suspended_sites == [0, 1] and study.progress.outage_time is not None
    assert Outcome.ABANDONED.value not in study.trials.outcomes

    full_sites.clear()
    cluster.loop.run_until(cluster.loop.now + 400)
    assert (
        study.progress.state == StudyState.COMPLETED
        and study.progress.end_reason == EndReason.TRIAL_COUNT
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a missing file suspends no trainer")
def test_sites_that_never_get_a_model_are_an_outage():
    """They see no error of the network, as where their only reachable replica lacks the file."""
    spec = build_study_spec(
        trainer="joint", metric="accuracy", shared_models=SOURCE, max_seconds=200
    )
    scenario = build_scenario(
        training_slots=[1] * 4, has_clients=True, studies=(spec,), time_limit_seconds=400
    )
    (cluster := VirtualCluster(JointScenario(**asdict(scenario), has_files=False))).run_campaign()
    assert cluster.find_leader().core.state.studies[0].progress.outage_time is not None
