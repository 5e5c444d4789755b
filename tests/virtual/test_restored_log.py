"""No study, trial and rung is released twice, whatever a restore has lost."""

from unittest.mock import Mock

import pytest
from typer.testing import CliRunner

from blindtune.cli.main import app
from blindtune.client.optuna_export import build_optuna_study
from blindtune.coordinator.api.analysis import build_analysis
from blindtune.coordinator.api.views import build_study, capture_evaluations
from blindtune.coordinator.leader import core
from blindtune.protocol import records
from blindtune.site.core import update_rules
from blindtune.store.archive import iterate_log_entries
from tests.support.stepped_campaign import SteppedCampaign

STUDY = {"trial_count": 12, "rung_epochs": (1, 2)}


def list_releases(campaign):
    (study,) = campaign.state.studies
    rows = capture_evaluations(campaign.state, study)().build_records(study.spec)
    return {(row.trial, row.epochs): row for row in rows if row.mean is not None}


def list_repeats(lost, current):
    return [
        key
        for key in lost.keys() & current.keys()
        if lost[key].opened_time != current[key].opened_time
    ]


def run_to_backup(campaign, release_count):
    campaign.create_study(**STUDY)
    campaign.run_until(lambda: len(campaign.state.evaluations))
    campaign.run_until(lambda: campaign.state.release_count >= release_count)
    return list(campaign.payloads)


@pytest.mark.parametrize("has_marker", [True, False])
@pytest.mark.parametrize("release_count", [0, 4])
def test_a_restored_study_continues_with_new_numbers_and_settings(
    release_count, has_marker, tmp_path
):
    campaign = SteppedCampaign()
    backup, releases = run_to_backup(campaign, release_count), []
    for _ in range(2):
        campaign.run_to_end()
        releases.append(list_releases(campaign))
        campaign.restore_log(backup, has_marker)
    campaign.run_to_end()

    current, (study,) = list_releases(campaign), campaign.state.studies
    assert [list_repeats(lost, current) for lost in releases] == [[], []]
    if has_marker:
        lost_params = [row.params for row in releases[0].values()]
        new_rows = [row for (trial, epochs), row in current.items() if trial > 100 and epochs == 1]
        assert new_rows and not any(row.params in lost_params for row in new_rows)
    assert study.progress.finished_count == STUDY["trial_count"]
    view = build_study(Mock(get_time=lambda: campaign.now), campaign.state, study)
    assert view.recommendation.trial == study.create_end().winner_number > 20_000_000
    assert current[view.recommendation.trial, 2].params == view.recommendation.params
    rows = capture_evaluations(campaign.state, study)().build_records(study.spec)
    exported = build_optuna_study(view, rows, None)
    assert (
        exported.trials[exported.user_attrs["recommended_trial"]].params
        == view.recommendation.params
    )
    curves = build_analysis(view, capture_evaluations(campaign.state, study)(), []).trials
    assert [row.trial for row in curves if row.is_recommended] == [
        view.recommendation.original_trial
    ]
    assert campaign.run_audit(campaign.sites[0], tmp_path).findings == []


@pytest.mark.parametrize("is_study_lost", [False, True])
def test_sites_that_have_seen_no_lost_entry_repeat_no_release(is_study_lost, tmp_path):
    campaign = SteppedCampaign(8, 2)
    backup = list(campaign.payloads) if is_study_lost else run_to_backup(campaign, 0)
    for index in range(4):
        campaign.disconnect_site(index)
    campaign.create_study(**STUDY)
    campaign.run_to_end()
    lost, campaign.agents = list_releases(campaign), dict(enumerate(campaign.sites[:4]))

    campaign.restore_log(backup)
    campaign.run_steps(3)
    campaign.create_study(**STUDY)
    campaign.run_to_end()

    assert len(list_releases(campaign)) > STUDY["trial_count"]
    assert list_repeats(lost, list_releases(campaign)) == campaign.sites[0].alarms == []
    campaign.restart_agent(witness := campaign.sites[7])
    campaign.run_steps(3)
    assert witness.core.is_synchronized
    assert campaign.run_audit(witness, tmp_path).findings == []


def test_a_restored_log_releases_nothing_under_its_old_roster():
    campaign = SteppedCampaign()
    run_to_backup(campaign, 0)
    campaign.payloads.append(records.encode_record(campaign.now, records.LogRestored()))
    campaign.elect_leader()
    campaign.run_steps(30)
    assert campaign.state.release_count == 0
    campaign.change_roster()
    campaign.run_to_end()
    assert min(list_releases(campaign)) == (10_000_004, 1)


@pytest.mark.parametrize("last_event", [records.RoundCommitted, records.StudyStateChanged])
@pytest.mark.parametrize("sites_check", [True, False])
def test_sites_and_audit_catch_a_leader_that_conceals_the_restore(
    sites_check, last_event, monkeypatch, tmp_path
):
    monkeypatch.setattr(core, "shows_unrecorded_restore", lambda state, hello: False)
    if not sites_check:
        monkeypatch.setattr(update_rules, "_check_repeated_trials", lambda *arguments: None)
    campaign = SteppedCampaign()
    backup = run_to_backup(campaign, 0)
    campaign.run_until(
        lambda: any(
            isinstance(records.decode_record(payload).event, last_event)
            for payload in campaign.payloads
        )
    )
    campaign.restore_log(backup, has_marker=False)
    campaign.run_steps(30)

    if sites_check:
        assert campaign.state.release_count == 0
        assert "repeats trial 0 of study 'study'" in str(campaign.sites[0].alarms)
    else:
        (finding,) = campaign.run_audit(campaign.sites[0], tmp_path).findings
        assert "trial 0 of study 'study' is committed again" in finding.message


def test_the_restore_command_marks_the_log(tmp_path):
    campaign = SteppedCampaign()
    campaign.run_audit(campaign.sites[0], tmp_path)
    arguments = ["log", "restore", str(tmp_path / "log.sqlite"), str(tmp_path / "data")]
    assert CliRunner().invoke(app, arguments).exit_code == 0
    *payloads, marker = (entry.payload for entry in iterate_log_entries(tmp_path / "data"))
    assert payloads == campaign.payloads
    assert isinstance(records.decode_record(marker).event, records.LogRestored)
