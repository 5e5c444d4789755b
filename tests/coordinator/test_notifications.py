"""Which log records become a webhook's events."""

import contextlib
from types import SimpleNamespace

import numpy as np
import pytest

from blindtune.coordinator.leader.commands import AcceptResult, ExtendStudy, SetStudyState
from blindtune.coordinator.runtime.notifier import Notifier
from blindtune.coordinator.runtime.snapshot import capture_snapshot, restore_snapshot
from blindtune.coordinator.state.notifications import MAX_PENDING_SECONDS
from blindtune.protocol import records
from blindtune.protocol.site_faults import SiteFault
from blindtune.schema.study import StudyState
from tests.shared_models.campaign import JointCampaign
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


def test_alarms_stay_pending_until_their_delivery_is_logged():
    campaign = ScriptedCampaign()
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


def test_events_are_dropped_by_age_and_not_by_count():
    campaign = ScriptedCampaign()
    for round_id in range(1100):
        campaign.log_event(records.TotalsRejected(round_id))
    assert len(list_pending(campaign)) == 1100
    campaign.now += MAX_PENDING_SECONDS + 1
    campaign.log_event(records.TotalsRejected(1100))
    assert len(list_pending(campaign)) == 1


def test_a_restore_s_alarm_has_the_time_of_the_first_leader_after_it():
    campaign = ScriptedCampaign()
    campaign.log_event(records.LogRestored())
    (first,) = list_pending(campaign)
    campaign.now += 2 * MAX_PENDING_SECONDS
    campaign.log_event(records.RollbackSuspected())
    (alarm,) = list_pending(campaign)
    assert alarm.time == campaign.now and alarm.event_id != first.event_id


@pytest.mark.parametrize(
    ("has_worker", "is_lost", "expected"),
    [(True, False, []), (False, False, ["workers"]), (True, True, ["models"])],
)
async def test_a_study_stalls_without_a_worker_or_a_file(has_worker, is_lost, expected):
    campaign = JointCampaign()
    study, roster = campaign.create_joint_study(), campaign.state.roster
    campaign.request_advice()
    campaign.finish_job(campaign.lease_job())
    study.has_worker, study.lost_digests = has_worker, set(campaign.list_files() if is_lost else ())
    replica = SimpleNamespace(
        kit=SimpleNamespace(roster=roster),
        get_connected_mask=lambda: np.ones(roster.site_count, np.bool_),
        get_awaited_sites=lambda study: [],
        read_state=lambda: contextlib.nullcontext(campaign.state),
    )
    notifier = Notifier(replica, SimpleNamespace(stall_seconds=0))
    assert [event.wait_reason for event in await notifier._find_stalls()] == expected
