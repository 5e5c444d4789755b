"""A comparison's releases, and the noise and charges of models that sites do not trust."""

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.coordinator.api.model_views import build_noise_forecast
from blindtune.coordinator.leader.commands import ExtendStudy, SetStudyState
from blindtune.coordinator.runtime.snapshot import capture_snapshot, restore_snapshot
from blindtune.coordinator.studies.holdings import Holdings
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import records
from blindtune.schema.api import StudyConflictError
from blindtune.schema.errors import InputError
from blindtune.schema.study import EndReason, StudyState
from tests.shared_models.campaign import BUDGET, JointCampaign, create_model, create_profile


def get_spent_exposure(campaign):
    return campaign.state.exposure.spent["default"]


def test_comparison_releases_each_model_once_without_a_search():
    campaign = JointCampaign()
    study = campaign.create_comparison()
    assert campaign.list_files() == {create_model(label).digest: 1000 for label in "ab"}
    campaign.open_evaluations()
    assert list(campaign.state.evaluations.models.values()) == list(map(create_model, "ab"))
    campaign.abandon_evaluations(slice(1))
    campaign.replace_leader()
    campaign.run_to_end()

    assert study.progress.state == StudyState.COMPLETED and study.progress.release_count == 2
    assert not campaign.requests and not campaign.list_files() and not campaign.get_notice(study)
    assert study.terms.total_noise == (0.2,) and not get_spent_exposure(campaign).any()
    with pytest.raises(StudyConflictError, match="compares two models once"):
        campaign.execute_command(ExtendStudy("comparison", 3))


def test_comparison_ends_if_a_model_fails_or_it_is_cancelled():
    campaign = JointCampaign()
    failed = campaign.create_comparison()
    campaign.run_to_end(lambda trials: trials.codes[:, 0] == 1)
    assert failed.progress.end_reason == EndReason.TRAINER_FAILURES and len(failed.trials) == 2

    cancelled = campaign.create_comparison("cancelled")
    campaign.run_steps(1)
    campaign.execute_command(SetStudyState("cancelled", StudyState.CANCELLED))
    campaign.run_to_end()
    assert cancelled.progress.is_final


@pytest.mark.parametrize(("fraction", "noise"), [(1, 0.4), (0.1, 1.265)])
def test_untrusted_models_spend_their_share_of_half_the_exposure_budget(fraction, noise):
    campaign = JointCampaign(create_profile(trusts=False), site_count=60)
    study = campaign.create_comparison(budget_fraction=fraction)
    forecast = build_noise_forecast(campaign.state, study)
    campaign.open_evaluations()
    ids = campaign.state.evaluations.evaluation_ids.copy()
    campaign.log_event(records.RoundsAborted([campaign.plan_round(ids)]))
    for state in (campaign.state, restore_snapshot(capture_snapshot(campaign.state))):
        statement = state.exposure.create_statement(7, state.roster, state.evaluations)
        assert statement.charges == pytest.approx([12.5 * fraction] * 2, rel=1e-4)
    campaign.run_to_end()

    assert study.terms.total_noise == pytest.approx([noise], rel=1e-3)
    assert get_spent_exposure(campaign) == pytest.approx(np.full(60, 25 * fraction), rel=1e-4)
    assert forecast.exposure_charge == pytest.approx(get_spent_exposure(campaign)[0])
    assert forecast.lowest_mean_noise == pytest.approx(
        noise / np.sqrt(60 * (60 - max(campaign.state.roster.colluder_count, 1))), rel=1e-3
    )
    # A value costs the rho of 16 records, and the ended study holds only that.
    rho = 2 / (2 * 16**2 * noise**2)
    assert campaign.state.spent_rho["default"] == pytest.approx(np.full(60, rho), rel=0.01)
    held_fraction = Holdings(campaign.state, study.dataset).held_fractions[study.index]
    assert held_fraction == pytest.approx(rho / BUDGET.rho_budget, rel=0.01)


def test_untrusted_studies_never_plan_the_reserved_half():
    campaign = JointCampaign(create_profile(trusts=False), site_count=60)
    campaign.create_comparison("ended", budget_fraction=0.6)
    campaign.run_to_end()
    campaign.create_comparison("running", budget_fraction=0.3)
    campaign.open_evaluations()
    last = campaign.create_comparison("last", budget_fraction=0.3)
    assert last.terms.total_noise == pytest.approx([1.265], rel=1e-3)
    with pytest.raises(InputError, match=r"60 do not trust the models, and have no exposure"):
        campaign.create_comparison("refused")
    campaign.run_to_end()
    assert 24.99 < get_spent_exposure(campaign).max() <= 25


def test_few_distrusting_sites_do_not_raise_the_noise():
    campaign = JointCampaign(site_count=60)
    campaign.replace_profile(3, create_profile(trusts=False))
    study = campaign.create_comparison()
    assert study.terms.total_noise == (0.2,) and study.definition.outlier_indices == (3,)


def test_forecast_omits_the_group_of_a_site_that_cannot_pay():
    campaign = JointCampaign(site_count=60)
    expected = build_noise_forecast(campaign.state, campaign.create_comparison("trusted"))
    campaign.replace_profile(3, create_profile(trusts=False))
    forecast = build_noise_forecast(campaign.state, campaign.create_comparison())
    assert (forecast.site_count, forecast.paying_site_count, forecast.exposure_charge) == (59, 0, 0)
    assert forecast.lowest_mean_noise > expected.lowest_mean_noise


def test_comparison_that_needs_a_site_that_cannot_pay_is_refused():
    campaign = JointCampaign(site_count=4)
    campaign.replace_profile(3, create_profile(trusts=False))
    with pytest.raises(InputError, match="1 sites do not trust the models, and cannot pay"):
        campaign.create_comparison()


def test_only_the_distrusting_sites_pay():
    campaign = JointCampaign(site_count=60)
    for index in range(30):
        campaign.replace_profile(index, create_profile(trusts=False))
    campaign.create_comparison()
    campaign.run_to_end()
    assert get_spent_exposure(campaign) == pytest.approx([2.5] * 30 + [0] * 30, rel=1e-4)


def test_small_consortium_must_trust_the_supplier():
    campaign = JointCampaign(create_profile(trusts=False))
    with pytest.raises(InputError, match="have the 8 sites that pay exposure trust the models"):
        campaign.create_comparison()


def test_blocks_need_enough_records_of_each_class():
    campaign = JointCampaign(create_profile(False, replace(BUDGET, positive_records=79)))
    with pytest.raises(InputError, match="negative_records >= 80"):
        campaign.create_comparison()


def test_deadline_has_time_for_the_downloads_and_the_blocks():
    profile = create_profile(False, SiteBudget(1, 2000, 0.2, 300, 1700), untrusted_seconds=1000)
    campaign = JointCampaign(profile, site_count=60)
    campaign.create_comparison(size=20_000_000)
    campaign.open_evaluations()
    seconds = campaign.state.compute_deadline_seconds(np.arange(2))
    assert seconds.tolist() == [15 + 12 * 60 + 2 * 1000 + 320] * 2
