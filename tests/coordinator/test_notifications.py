"""Which log records become a webhook's events."""

from blindtune.coordinator.leader.commands import AcceptResult, ExtendStudy, SetStudyState
from blindtune.coordinator.runtime.snapshot import capture_snapshot, restore_snapshot
from blindtune.protocol import records
from blindtune.protocol.site_faults import SiteFault
from blindtune.schema.study import StudyState
from tests.studies.support import ScriptedCampaign


def list_pending(campaign):
    return list(campaign.state.notifications.pending.values())


def test_each_end_of_a_study_is_one_event_with_its_final_result():
    campaign = ScriptedCampaign()
    study = campaign.create_study(trial_count=6)
    campaign.run_steps(60)
    (first,) = list_pending(campaign)
    assert (first.type, first.details["state"]) == ("study.ended", "completed")
    assert first.details["estimate"] == study.recommendation.estimate

    campaign.execute_command(ExtendStudy("study", trial_count=60))
    campaign.run_steps(3)
    campaign.execute_command(SetStudyState("study", StudyState.PAUSED))
    campaign.execute_command(SetStudyState("study", StudyState.CANCELLED))
    assert list_pending(campaign) == [first]
    campaign.run_steps(3)
    campaign.execute_command(AcceptResult("study", "ada"))

    _, second = list_pending(campaign)
    assert (second.details["state"], second.details["end_reason"]) == ("cancelled", "cancelled")
    assert second.event_id != first.event_id


def test_alarms_stay_pending_until_their_delivery_is_logged(monkeypatch):
    monkeypatch.setattr("blindtune.coordinator.state.notifications.MAX_PENDING_COUNT", 3)
    campaign = ScriptedCampaign()
    campaign.log_event(records.TotalsRejected(1))
    campaign.log_event(records.SiteExcluded(2, SiteFault.DISPUTES))
    campaign.log_event(records.TotalsRejected(2))
    delivered_index = campaign.state.log_index
    campaign.log_event(records.LogRestored())
    alarms = [item.details["alarm"] for item in list_pending(campaign)]
    assert alarms == ["site_excluded", "totals_rejected", "log_restored"]

    campaign.log_event(records.NotificationsEnded([delivered_index]))

    excluded, _ = list_pending(campaign)
    assert excluded.text.startswith("Site 'site-2' is excluded")
    restored_state = restore_snapshot(capture_snapshot(campaign.state))
    assert restored_state.notifications == campaign.state.notifications
