"""What a study has spent counts towards its owner's quota, also if a restore loses the study."""

from types import SimpleNamespace

import pytest

from blindtune.coordinator.api.quota_handlers import _build_quota_list
from blindtune.coordinator.runtime.snapshot import capture_snapshot, restore_snapshot
from blindtune.crypto.redaction import redact_payload
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import messages, records
from blindtune.schema.api import StudyConflictError
from tests.studies.test_holdings import FIXED_NOISE, create_study, run_study, set_quota
from tests.support.stepped_campaign import SteppedCampaign

QUOTA = 0.5


def lose_study(has_marker=True):
    campaign = SteppedCampaign()
    for user in ("ada", "bob"):
        set_quota(campaign, QUOTA, user)
    backup = list(campaign.payloads)
    create_study(campaign, trial_count=35, **FIXED_NOISE)
    run_study(campaign)
    campaign.restore_log(backup, has_marker)
    campaign.run_steps(10)
    return campaign


def get_held_fractions(state):
    users = [SimpleNamespace(name=name, role="researcher") for name in ("ada", "bob")]
    return [user.held_fractions["default"] for user in _build_quota_list(state, users).users]


@pytest.mark.parametrize("has_marker", [True, False])
def test_a_study_that_a_restore_has_lost_counts_towards_the_quota(has_marker):
    campaign = lose_study(has_marker)
    with pytest.raises(StudyConflictError, match=r"the log has lost have spent 0\.37"):
        create_study(campaign, "ada-2", trial_count=35, **FIXED_NOISE)
    create_study(campaign, "ada-2", trial_count=8, **FIXED_NOISE)
    campaign.run_to_end()
    assert campaign.sites[0].spent_rho <= QUOTA
    create_study(campaign, "bob", trial_count=35, **FIXED_NOISE)


def test_a_lost_study_counts_once():
    campaign = lose_study()
    expected = pytest.approx([campaign.sites[0].spent_rho, 0])
    campaign.elect_leader()
    campaign.run_steps(5)
    campaign.restore_log(list(campaign.payloads))
    campaign.run_steps(10)
    assert get_held_fractions(campaign.state) == expected
    assert get_held_fractions(restore_snapshot(capture_snapshot(campaign.state), None)) == expected


def test_lost_studies_outlast_further_restores_of_the_backup():
    campaign = SteppedCampaign()
    backup = list(campaign.payloads)
    for _ in range(2):
        create_study(campaign, trial_count=8, **FIXED_NOISE)
        run_study(campaign)
        for _ in range(2):
            campaign.restore_log(backup)
            campaign.run_steps(10)
            expected = pytest.approx([campaign.sites[0].spent_rho, 0])
            assert get_held_fractions(campaign.state) == expected


def test_an_export_omits_the_other_sites_charges_for_a_lost_study():
    events = [records.decode_record(redact_payload(item)).event for item in lose_study().payloads]
    reports = [event for event in events if getattr(event, "lost_owners", None)]
    assert len(reports) == 6 and not any(event.study_rho for event in reports)


def test_sites_that_miss_their_sync_report_a_lost_study_once(monkeypatch, tmp_path):
    deliver_message = SteppedCampaign._deliver_message

    def drop_sync(campaign, agent, payload):
        is_sync = isinstance(messages.decode_coordinator_message(payload), messages.Sync)
        if campaign.roster.version == 1 or not is_sync:
            deliver_message(campaign, agent, payload)
        else:
            campaign.disconnect_site(agent.index)

    with monkeypatch.context() as patch:
        patch.setattr(SteppedCampaign, "_deliver_message", drop_sync)
        campaign = lose_study()
    expected = pytest.approx([campaign.sites[0].spent_rho, 0])
    assert get_held_fractions(campaign.state) == expected
    assert campaign.sites[0].core.ledger.study_rho
    campaign.agents = dict(enumerate(campaign.sites))
    campaign.elect_leader()
    campaign.run_steps(10)
    assert get_held_fractions(campaign.state) == expected
    assert not campaign.sites[0].core.ledger.study_rho
    report = campaign.run_audit(campaign.sites[0], tmp_path)
    assert report.findings == []


@pytest.mark.parametrize(("rho_budget", "is_outlier"), [(0.5, False), (0.05, True)])
def test_a_lost_study_holds_its_charges_at_the_costliest_site(rho_budget, is_outlier):
    campaign = SteppedCampaign()
    campaign.restart_agent(campaign.sites[0], rho_budget=rho_budget)
    campaign.run_steps(3)
    backup = list(campaign.payloads)
    create_study(campaign, trial_count=3, **FIXED_NOISE)
    run_study(campaign)
    expected = campaign.sites[0].spent_rho / (1 if is_outlier else rho_budget)
    assert get_held_fractions(campaign.state)[0] == pytest.approx(expected)
    campaign.restore_log(backup)
    campaign.run_steps(10)
    assert get_held_fractions(campaign.state)[0] == pytest.approx(expected)


@pytest.mark.parametrize(("rho_budget", "expected_ratio"), [(0.5, 2), (0.05, 1)])
def test_a_lost_study_holds_the_charges_of_the_costliest_site_but_no_outlier_s(
    rho_budget, expected_ratio
):
    campaign = SteppedCampaign()
    for agent in campaign.sites:
        budget = SiteBudget(1.0 if agent.index else rho_budget, agent.record_count, 0.07)
        datasets = {"default": messages.DatasetProfile(budget)}
        campaign.restart_agent(agent, rule_fields={"named_datasets": datasets})
    campaign.run_steps(3)
    backup = list(campaign.payloads)
    create_study(campaign, trial_count=3, **FIXED_NOISE)
    run_study(campaign)
    campaign.restore_log(backup)
    campaign.run_steps(10)
    expected_fraction = expected_ratio * campaign.sites[1].spent_rho
    assert get_held_fractions(campaign.state)[0] == pytest.approx(expected_fraction)
