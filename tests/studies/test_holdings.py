"""What a study holds is what the sites have charged for it, and what it may still spend."""

import pytest
from msgspec.structs import replace

from blindtune.coordinator.leader.commands import (
    ConfirmStudy,
    CreateStudy,
    EnqueueTrials,
    ExtendStudy,
    SetStudyState,
    convert_command,
)
from blindtune.coordinator.leader.quotas import SetQuota
from blindtune.coordinator.leader.requesting import RequestEvaluation
from blindtune.coordinator.studies.holdings import Holdings
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages, records
from blindtune.protocol.trial_table import get_rungs
from blindtune.schema.api import StudyConflictError, UnavailableError
from blindtune.schema.quotas import QuotaOverride, QuotaRequest
from blindtune.schema.study import EndReason, StudySpec, StudyState
from tests.deterministic.scenario import build_study_spec
from tests.studies.support import SPACE, ScriptedCampaign
from tests.support.stepped_campaign import RECORD_COUNT, SteppedCampaign

# One evaluation costs 0.01 of a `SteppedCampaign`'s budgets.
FIXED_NOISE = {"total_noise": 0.5**0.5 / 10}
PLANNED = {"total_noise": None, "allow_high_noise": True}


def set_quota(campaign, fraction, user="ada"):
    campaign.execute_command(SetQuota(QuotaRequest(user, fraction), "operator"))


def create_study(campaign, name="ada", **fields):
    defaults = {"deadline_base_seconds": 600.0, "rung_epochs": (1,), "concurrent_trials": 4}
    spec = build_study_spec(name, **defaults | fields)
    campaign.execute_command(CreateStudy(spec, name.partition("-")[0]))
    return campaign.state.studies_by_name[name]


def get_held_fraction(campaign, user="ada"):
    return Holdings(campaign.state, campaign.state.roster.datasets[0]).owner_fractions[user]


def run_study(campaign, name="ada"):
    campaign.run_until(lambda: campaign.state.studies_by_name[name].is_settled)
    campaign.run_steps(8)


@pytest.mark.parametrize("has_quota", [False, True])
@pytest.mark.parametrize(
    "command",
    [ExtendStudy("ada", 30), EnqueueTrials("ada", [{}], 30), ConfirmStudy("ada", 60)],
    ids=["extend", "enqueue", "confirm"],
)
def test_earlier_repeats_count_towards_a_later_command(command, has_quota):
    campaign = SteppedCampaign()
    if has_quota:
        set_quota(campaign, 0.5)
    else:
        create_study(campaign, "bob", budget_fraction=0.5, **PLANNED)
        campaign.execute_command(SetStudyState("bob", StudyState.PAUSED))
    create_study(campaign, trial_count=3, **FIXED_NOISE)
    run_study(campaign)
    campaign.execute_command(ConfirmStudy("ada", 40))
    run_study(campaign)
    assert 0.4 < campaign.sites[0].spent_rho == pytest.approx(get_held_fraction(campaign))

    with pytest.raises(StudyConflictError, match="left of the quota" if has_quota else "have left"):
        campaign.execute_command(command)


def test_a_quota_covers_the_small_sites_that_a_plan_would_cover():
    campaign = SteppedCampaign(8)
    campaign.restart_agent(campaign.sites[0], record_count=RECORD_COUNT // 2)
    campaign.run_steps(3)
    set_quota(campaign, 0.5)
    with pytest.raises(StudyConflictError, match="left of the quota"):
        create_study(campaign, trial_count=15, **FIXED_NOISE)
    create_study(campaign, trial_count=5, **FIXED_NOISE)
    run_study(campaign)
    assert get_held_fraction(campaign) == pytest.approx(campaign.sites[0].spent_rho)


def test_a_site_that_lowers_its_budget_raises_no_holding():
    campaign = SteppedCampaign()
    create_study(campaign, trial_count=5, budget_fraction=0.5, **PLANNED)
    run_study(campaign)
    expected_fraction = get_held_fraction(campaign)
    campaign.restart_agent(campaign.sites[0], rho_budget=0.5)
    campaign.run_steps(5)
    assert get_held_fraction(campaign) == pytest.approx(expected_fraction)


def test_a_quota_limits_a_study_that_preceded_the_sites_budgets():
    campaign = SteppedCampaign()
    campaign.payloads = []
    agents, campaign.agents = campaign.agents, {}
    campaign.elect_leader()
    set_quota(campaign, 0.2)
    study = create_study(campaign, trial_count=50, **FIXED_NOISE)
    for agent in agents.values():
        campaign.restart_agent(agent, payloads=[])
    run_study(campaign)
    assert 0.15 < campaign.sites[0].spent_rho <= 0.2 + 1e-6
    assert study.progress.end_reason == EndReason.STUDY_BUDGET
    assert study.recommendation.confirmation_count


def test_a_lower_quota_takes_nothing_that_total_noise_has_reserved():
    campaign = SteppedCampaign()
    study = create_study(campaign, trial_count=10, **FIXED_NOISE)
    set_quota(campaign, 0.01)
    run_study(campaign)
    assert study.progress.end_reason == EndReason.TRIAL_COUNT
    assert study.recommendation.confirmation_count


@pytest.mark.parametrize("study_count", [1, 12])
def test_a_lower_quota_takes_nothing_from_studies_without_a_logged_reservation(study_count):
    campaign, trial_count = SteppedCampaign(), 5
    for index in range(study_count):
        spec = build_study_spec(f"ada-{index}", trial_count=trial_count, **FIXED_NOISE)
        spec = replace(spec, deadline_base_seconds=600.0, rung_epochs=(1,))
        event = convert_command(campaign.state, CreateStudy(spec, "ada"), campaign.now)
        event = replace(event, reserved_fraction=None)  # As in format 5.
        campaign.payloads.append(records.encode_record(campaign.now, event))
    event = records.QuotaSet("ada", QuotaOverride(0.001), "operator")
    campaign.payloads.append(records.encode_record(campaign.now, event))
    campaign.elect_leader()
    campaign.run_to_end()
    for study in campaign.state.studies:
        assert study.progress.finished_count == trial_count
        assert study.recommendation.confirmation_count


@pytest.mark.parametrize("fields", [FIXED_NOISE, PLANNED | {"budget_fraction": 0.3}])
def test_releases_that_a_restore_has_lost_count_towards_the_quota(fields):
    campaign = SteppedCampaign()
    set_quota(campaign, 0.5)
    create_study(campaign, trial_count=25, **fields)
    campaign.run_until(lambda: campaign.state.release_count)
    backup = list(campaign.payloads)
    run_study(campaign)
    campaign.restore_log(backup)
    run_study(campaign)
    assert 0.5 + 1e-6 >= campaign.sites[0].spent_rho == pytest.approx(get_held_fraction(campaign))


@pytest.mark.parametrize("fields", [FIXED_NOISE, PLANNED | {"budget_fraction": 0.3}])
def test_a_restore_does_not_return_a_share_that_another_study_has_spent(fields):
    campaign = SteppedCampaign()
    set_quota(campaign, 0.5)
    create_study(campaign, trial_count=3, **FIXED_NOISE)
    run_study(campaign)
    create_study(campaign, "ada-2", trial_count=28, **fields)
    backup = list(campaign.payloads)
    campaign.execute_command(SetStudyState("ada-2", StudyState.CANCELLED))
    campaign.execute_command(ExtendStudy("ada", 35))
    campaign.run_to_end()
    campaign.restore_log(backup)
    campaign.run_to_end()
    assert 0.45 < campaign.sites[0].spent_rho <= 0.5 + 1e-6


@pytest.mark.parametrize("command", [None, ExtendStudy("ada", 9), ConfirmStudy("ada", 2)])
def test_total_noise_awaits_the_sites_charges_after_a_restore(command):
    campaign = SteppedCampaign()
    create_study(campaign, trial_count=3, **FIXED_NOISE)
    run_study(campaign)
    campaign.restore_log(list(campaign.payloads))
    with pytest.raises((UnavailableError, StudyConflictError), match="0 sites have since reported"):
        campaign.execute_command(command or CreateStudy(build_study_spec("other", **FIXED_NOISE)))


def test_a_raised_quota_does_not_reserve_a_share_that_another_study_has_taken():
    campaign = SteppedCampaign()
    for name, fraction in (("ada", 0.9), ("bob", 0.5)):
        create_study(campaign, name, budget_fraction=fraction, trial_count=40, **PLANNED)
        campaign.execute_command(SetStudyState(name, StudyState.PAUSED))
        set_quota(campaign, 0.5)
    set_quota(campaign, 0.9)

    with pytest.raises(StudyConflictError, match=r"would sum to 1\.4"):
        campaign.execute_command(SetStudyState("ada", StudyState.RUNNING))
    campaign.execute_command(SetStudyState("bob", StudyState.RUNNING))
    run_study(campaign, "bob")


def create_scripted_study(campaign, **fields):
    spec = StudySpec(name="study", trainer="net", search_space=SPACE, **fields)
    campaign.execute_command(CreateStudy(spec, "ada"))
    return campaign.state.studies[0]


def get_spent_fraction(campaign):
    budget = campaign.state.profiles[0].budget.rho_budget
    return float(campaign.state.spent_rho["default"][0] / budget)


def test_reported_metrics_count_at_their_own_sensitivity():
    profile = messages.SiteProfile(SiteBudget(0.185, 2000, 0.01, 400, 1600), 0)
    campaign = ScriptedCampaign(profile)
    metrics = {"metric": "accuracy", "reported_metrics": ("auc", "sensitivity")}
    study = create_scripted_study(campaign, trial_count=3, rung_epochs=(1,), **metrics)
    campaign.open_evaluations()
    campaign.release_evaluations()
    campaign.open_evaluations()
    campaign.plan_round(campaign.state.evaluations.evaluation_ids.copy())
    campaign.execute_command(SetStudyState("study", StudyState.CANCELLED))

    assert study.progress.charged_counts[-1] == 1
    assert get_held_fraction(campaign) == pytest.approx(get_spent_fraction(campaign))
    planned_fraction = study.spec.budget_fraction * study.spent_precision / study.precision_budget
    assert planned_fraction == pytest.approx(get_spent_fraction(campaign), rel=0.01)


@pytest.mark.parametrize(
    ("total_noise", "expected_text"),
    [(0.01, "`blindtune quota list`"), (None, "has spent its budget_fraction = 0.1")],
)
def test_abandoned_releases_stop_at_the_quota(total_noise, expected_text):
    campaign = ScriptedCampaign()
    set_quota(campaign, 0.1)
    fields = {"trial_count": 5, "total_noise": total_noise, "sampler": "random"}
    study = create_scripted_study(campaign, **fields)
    for _ in range(60):
        campaign.open_evaluations()
        campaign.abandon_evaluations(is_planned=True)
    assert 0.08 < get_spent_fraction(campaign) <= 0.1
    assert expected_text in campaign.get_notice(study)


def test_queued_steps_do_not_open_on_budget_that_another_study_has_since_reserved():
    campaign = ScriptedCampaign()
    study = create_scripted_study(campaign, trial_count=5, total_noise=0.01, sampler="random")
    while get_spent_fraction(campaign) < study.reserved_fraction:
        campaign.open_evaluations()
        campaign.abandon_evaluations(is_planned=True)
    campaign.request_advice()
    campaign.create_study("other", budget_fraction=1 - get_spent_fraction(campaign))
    campaign.open_queued_steps()
    assert study.progress.open_count == 0


def test_failed_trials_of_an_external_sampler_stop_at_the_quota():
    campaign = ScriptedCampaign()
    set_quota(campaign, 0.1)
    fields = {"total_noise": 0.01, "sampler": "external", "rung_epochs": (1, 3, 9)}
    create_scripted_study(campaign, trial_count=2, **fields)
    with pytest.raises(StudyConflictError, match="its owner's quota"):
        for index in range(19):
            campaign.execute_command(RequestEvaluation("study", {"x": index / 19, "y": 0}))
            campaign.run_steps(4, lambda trials: get_rungs(trials.evaluation_ids) == 2)
    assert get_spent_fraction(campaign) <= 0.1
