"""An extension's share must cover the lost releases, which only the sites' reports show."""

import contextlib
import itertools

import pytest

from blindtune.coordinator.leader.commands import ConfirmStudy, ExtendStudy
from blindtune.protocol import records
from blindtune.schema.api import StudyConflictError, UnavailableError
from tests.support.stepped_campaign import RECORD_COUNT, SteppedCampaign
from tests.virtual.test_spending import PLANNED


def execute_unless_refused(campaign, command):
    with contextlib.suppress(StudyConflictError):
        campaign.execute_command(command)
    return campaign.state.studies[0].progress.extension is not None


@pytest.mark.parametrize(
    "command", [ExtendStudy("study", trial_count=16), ConfirmStudy("study", 2)]
)
@pytest.mark.parametrize(
    ("has_new_roster", "fault"), [(False, None), (True, None), (True, "failover"), (True, "roster")]
)
def test_the_first_accepted_extension_after_a_restore_finishes(command, has_new_roster, fault):
    campaign = SteppedCampaign()
    campaign.create_study(budget_fraction=0.05, trial_count=8, concurrent_trials=2, **PLANNED)
    campaign.run_to_end()
    backup = list(campaign.payloads)
    campaign.execute_command(ExtendStudy("study", trial_count=40))
    campaign.run_to_end()

    if has_new_roster:
        campaign.restore_log(backup)
    else:
        campaign.payloads = [*backup, records.encode_record(campaign.now, records.LogRestored())]
        campaign.elect_leader()
        execute_unless_refused(campaign, command)
        campaign.change_roster()
    if fault == "failover":
        campaign.run_until(lambda: all(campaign.state.sessions))
        campaign.elect_leader()
    elif fault == "roster":
        campaign.run_steps(1)
        campaign.change_roster()
    campaign.run_until(lambda: execute_unless_refused(campaign, command))
    campaign.run_to_end()

    (study,) = campaign.state.studies
    assert study.progress.state == "completed"
    assert campaign.sites[0].spent_rho <= study.spec.budget_fraction


@pytest.mark.parametrize("has_lost_study", [False, True])
def test_creation_after_a_restore_awaits_the_sites_charges(has_lost_study):
    campaign = SteppedCampaign()
    backup = list(campaign.payloads)
    if has_lost_study:
        campaign.create_study("lost", budget_fraction=0.9, trial_count=20, **PLANNED)
        campaign.run_to_end()
    campaign.restore_log(backup)
    with pytest.raises(UnavailableError, match="0 sites have since reported"):
        campaign.create_study(budget_fraction=0.9, **PLANNED)

    campaign.run_steps(15)
    campaign.agents = {}
    campaign.elect_leader()
    refusal = pytest.raises(StudyConflictError, match="that other studies have left")
    with refusal if has_lost_study else contextlib.nullcontext():
        campaign.create_study(budget_fraction=0.9, **PLANNED)


def test_an_extension_covers_the_lost_releases_of_a_small_site_that_reports_later():
    campaign = SteppedCampaign(4, 3)
    campaign.restart_agent(small_site := campaign.sites[0], record_count=60)
    campaign.run_steps(3)
    campaign.create_study(budget_fraction=0.05, trial_count=8, concurrent_trials=2, **PLANNED)
    campaign.run_to_end()
    backup = list(campaign.payloads)
    campaign.execute_command(ExtendStudy("study", trial_count=40))
    campaign.run_to_end()
    campaign.disconnect_site(0)
    campaign.restore_log(backup)

    command = ExtendStudy("study", trial_count=16)
    campaign.run_until(lambda: execute_unless_refused(campaign, command))
    campaign.restart_agent(small_site)
    campaign.run_to_end()

    assert not any("exceed its budget_fraction" in notice for notice in small_site.notices)
    assert small_site.spent_rho <= campaign.state.studies[0].spec.budget_fraction


def compute_share_after_a_late_report(raised_indices=(), raise_phase=None, restore_count=1):
    """Return an extension's share once site 0 has reported. Some sites triple their records."""
    campaign = SteppedCampaign(4, 3)

    def start_phase(phase):
        for index in raised_indices if phase == raise_phase else ():
            campaign.restart_agent(campaign.sites[index], record_count=3 * RECORD_COUNT)
        campaign.run_steps(15)

    campaign.create_study(budget_fraction=0.02, trial_count=8, concurrent_trials=2, **PLANNED)
    campaign.run_to_end()
    start_phase("backup")
    backup = list(campaign.payloads)
    start_phase("lost_releases")
    campaign.execute_command(ExtendStudy("study", trial_count=20))
    campaign.run_to_end()
    start_phase("restore")
    campaign.disconnect_site(0)
    for _ in range(restore_count):
        campaign.restore_log(backup)
        campaign.run_steps(15)
        backup = list(campaign.payloads)
    start_phase("extension")
    campaign.execute_command(ExtendStudy("study", trial_count=16))
    (study,) = campaign.state.studies
    provisional_share = study.spec.budget_fraction
    campaign.restart_agent(campaign.sites[0])
    campaign.run_to_end()
    assert study.progress.state == "completed"
    assert not any("exceed its budget_fraction" in notice for notice in campaign.sites[0].notices)
    assert max(provisional_share, campaign.sites[0].spent_rho) <= study.spec.budget_fraction
    return study.spec.budget_fraction


@pytest.fixture(scope="module")
def expected_share():
    return pytest.approx(compute_share_after_a_late_report(), rel=1e-3)


@pytest.mark.parametrize(
    ("raised_indices", "raise_phase"),
    [
        *itertools.product([(3,)], ["backup", "lost_releases", "restore", "extension"]),
        *itertools.product([(1, 2, 3)], ["backup", "extension"]),
    ],
)
def test_raised_record_counts_do_not_inflate_a_share(raised_indices, raise_phase, expected_share):
    assert compute_share_after_a_late_report(raised_indices, raise_phase) == expected_share


def test_a_share_covers_lost_releases_that_all_sites_paid_at_raised_record_counts(expected_share):
    assert compute_share_after_a_late_report((1, 2, 3), "lost_releases") == expected_share


def test_record_counts_that_all_reporting_sites_raised_do_not_inflate_a_share(expected_share):
    assert compute_share_after_a_late_report((1, 2, 3), "restore") == expected_share


def test_a_second_restore_keeps_the_share_for_an_absent_site(expected_share):
    assert compute_share_after_a_late_report(restore_count=2) == expected_share


def compute_share_with_a_declining_site(record_count, has_spent=False, record_cap=RECORD_COUNT):
    """Site 0 declares `record_count` after the plan, and is absent from the backup onwards."""
    campaign = SteppedCampaign(4, 3)
    campaign.disconnect_site(0)
    fields = PLANNED | {"trial_count": 8, "concurrent_trials": 2, "record_cap": record_cap}
    campaign.create_study(budget_fraction=0.002, **fields)
    if has_spent:
        campaign.restart_agent(campaign.sites[0])
        campaign.run_to_end()
    campaign.restart_agent(campaign.sites[0], record_count=record_count, violation="refused")
    campaign.run_steps(15)
    campaign.run_to_end()
    assert (campaign.sites[0].spent_rho > 0) == has_spent
    backup = list(campaign.payloads)
    campaign.disconnect_site(0)
    # Site 0's weight decides how many confirmations follow, and the share covers each lost release.
    max_epochs = 22 * campaign.state.studies[0].spec.rung_epochs[-1]
    campaign.execute_command(ExtendStudy("study", trial_count=20, max_epochs=max_epochs))
    campaign.run_to_end()
    assert campaign.state.release_count == 22
    campaign.restore_log(backup)
    campaign.run_steps(15)
    campaign.execute_command(ExtendStudy("study", trial_count=16))
    return campaign.state.studies[0].spec.budget_fraction


@pytest.mark.parametrize("has_spent", [False, True])
def test_a_site_that_declines_its_weight_raises_no_share(has_spent):
    expected = pytest.approx(compute_share_with_a_declining_site(RECORD_COUNT, has_spent), rel=1e-3)
    assert compute_share_with_a_declining_site(10, has_spent) == expected


def test_an_absent_site_whose_policy_declines_a_study_raises_no_share():
    expected = compute_share_with_a_declining_site(RECORD_COUNT, record_cap=None)
    assert compute_share_with_a_declining_site(60, record_cap=None) == pytest.approx(expected, 1e-3)


def test_a_late_report_raises_a_share_only_by_what_other_studies_have_left():
    campaign = SteppedCampaign(4, 3)
    campaign.create_study(budget_fraction=0.02, trial_count=8, concurrent_trials=2, **PLANNED)
    campaign.run_to_end()
    backup = list(campaign.payloads)
    campaign.restart_agent(campaign.sites[0], record_count=60)
    campaign.execute_command(ExtendStudy("study", trial_count=20))
    campaign.run_to_end()
    campaign.disconnect_site(0)
    campaign.restore_log(backup)
    campaign.run_steps(15)
    campaign.execute_command(ExtendStudy("study", trial_count=16))
    (study,) = campaign.state.studies
    limit = study.spec.budget_fraction + 0.001
    campaign.create_study("other", budget_fraction=1 - limit, trial_count=8, **PLANNED)
    campaign.restart_agent(campaign.sites[0])
    campaign.run_until(lambda: not campaign.state.unreported_site_names)
    assert study.spec.budget_fraction == pytest.approx(limit)
