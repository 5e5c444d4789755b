"""Refunds and the charges of failed trainings, between the real leader and real sites."""

import pytest
from msgspec.structs import replace

from blindtune.coordinator.leader.commands import CreateStudy, SetStudyState
from blindtune.privacy.accounting import convert_units_to_amount
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages, records
from blindtune.schema.study import EndReason, StudyState
from blindtune.simulation.virtual_loop import START_TIME
from tests.deterministic.cluster import VirtualCluster
from tests.deterministic.scenario import build_scenario, build_study_spec
from tests.lying_coordinator.campaign import Campaign
from tests.virtual.support import build_cluster, run_without_failures

EVALUATION_RHO = 0.00125


def test_a_study_that_sites_declined_completes_once_refunds_free_their_budgets():
    """The first study holds all of each budget until it is cancelled without a release."""
    first = build_study_spec("first", trial_count=20, concurrent_trials=20)
    second = build_study_spec("second")
    budgets = (SiteBudget(20.5 * EVALUATION_RHO, 2000, 0.0),) * 4
    cluster = VirtualCluster(
        build_scenario(studies=(first, second), budgets=budgets, training_seconds=(5.0,) * 4)
    )
    cluster.commands[:] = [CreateStudy(first)]
    for seconds, command in (
        (2, CreateStudy(second)),
        (4, SetStudyState("first", StudyState.CANCELLED)),
    ):
        cluster.loop.call_at(START_TIME + seconds, cluster.commands.append, command)
    study = run_without_failures(cluster).state.studies_by_name["second"]
    assert len(study.trials) > 7  # Some trials were declined and replaced.
    assert study.progress.state == StudyState.COMPLETED


def test_refunds_are_used_while_one_evaluation_without_k_sites_awaits_its_deadline():
    first = build_study_spec("first", trial_count=20, concurrent_trials=20)
    lost = build_study_spec("lost", trial_count=1, deadline_base_seconds=300.0)
    second = build_study_spec("second")
    budgets = (SiteBudget(21.5 * EVALUATION_RHO, 2000, 0.0),) * 4
    cluster = VirtualCluster(
        build_scenario(
            studies=(lost, first, second),
            budgets=budgets,
            training_seconds=(5.0,) * 4,
            time_limit_seconds=60.0,
        )
    )

    def omit_first_result(site_index, message):
        if site_index < 2 and isinstance(message, messages.Ready):
            lost_id = cluster.find_leader().core.state.evaluations.evaluation_ids[0]
            ids = message.evaluation_ids
            return replace(message, evaluation_ids=ids[ids != lost_id])
        return message

    cluster.network.intercept_message = omit_first_result
    cluster.commands[:] = [CreateStudy(lost)]
    for seconds, command in (
        (1, CreateStudy(first)),
        (2, CreateStudy(second)),
        (4, SetStudyState("first", StudyState.CANCELLED)),
    ):
        cluster.loop.call_at(START_TIME + seconds, cluster.commands.append, command)
    cluster.run_campaign()
    studies = cluster.find_leader().core.state.studies_by_name
    assert studies["lost"].progress.open_count == 1
    assert studies["second"].progress.state == StudyState.COMPLETED


def run_with_dropouts(dropout_probability):
    """Four of ten sites run out of budget, which leaves exactly K."""
    cluster = build_cluster(
        {"trial_count": 30, "deadline_base_seconds": 6.0},
        site_count=10,
        minimum_cohort_size=6,
        budgets=(SiteBudget(8.5 * EVALUATION_RHO, 2000, 0.0),) * 4,
        dropout_probability=dropout_probability,
        mid_round_dropout_fraction=0.0,
        overcommits_budgets=True,
        replica_count=1,
    )
    verdict = run_without_failures(cluster)
    assert verdict.counts["abandoned"] >= 10
    return verdict.state.studies[0].progress


def test_a_study_ends_if_dropouts_prevent_every_release_of_the_sites_that_have_budget_left():
    progress = run_with_dropouts(0.5)
    assert progress.end_reason == EndReason.SITE_BUDGETS
    assert "fewer than K = 6 after the dropouts of the other 6" in progress.end_detail


def test_a_study_completes_on_exactly_k_sites_despite_occasional_dropouts():
    assert run_with_dropouts(0.1).state == StudyState.COMPLETED


@pytest.mark.parametrize("kept_fraction", [0, 0.5, 1])
def test_a_wiped_or_old_ledger_restores_the_charges_of_failed_trainings(kept_fraction):
    campaign = Campaign()
    site = campaign.sites[0]
    site.is_failing = True
    while not campaign.leader.state.studies[0].progress.state.is_terminal:
        campaign.run_step()
    spent_rho = convert_units_to_amount(site.core.ledger.spent_units)
    record_count = len(campaign.get_events(records.ChargesReported))
    assert spent_rho == pytest.approx(len(site.trainings) * 1.25e-5, rel=1e-3)
    assert campaign.replay_log().spent_rho["default"][0] == pytest.approx(spent_rho)

    del site.entries[int(kept_fraction * len(site.entries)) :]
    for _ in range(2):
        site.restart()
        campaign.elect_leader()
        for _ in range(5):
            campaign.run_step()
        assert convert_units_to_amount(site.core.ledger.spent_units) == pytest.approx(spent_rho)
    assert len(campaign.get_events(records.ChargesReported)) == record_count
