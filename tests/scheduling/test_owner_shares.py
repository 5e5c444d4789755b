"""Neither more studies nor requested repeats give a user more of the scarce slots."""

from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.coordinator.leader.commands import CreateStudy, SetStudyState
from blindtune.coordinator.leader.quotas import SetQuota
from blindtune.coordinator.state.study import Study
from blindtune.protocol.records import EvaluationKind
from blindtune.schema.quotas import MAX_PRIORITY, QuotaRequest
from blindtune.schema.study import StudyState
from blindtune.simulation.model import campaign as model_campaign
from tests.deterministic.scenario import build_study_spec
from tests.scheduling.support import build_campaign, run_campaign
from tests.studies.support import ScriptedCampaign


def limit_priorities(max_priority):
    return SetQuota(QuotaRequest(max_priority=max_priority), "operator")


def compute_shares(priorities, max_priority, quota_seconds=0, trial_count=100_000, seconds=300):
    """Return each study's part of the releases. The first is bob's, and the others are ada's."""

    def create_command(spec):
        return CreateStudy(spec, "bob" if spec.name == "0" else "ada")

    studies = [{"priority": priority} for priority in priorities]
    for fields in studies[1:]:
        fields["trial_count"] = trial_count
    campaign = build_campaign([1] * 6, 4, seconds, studies=studies, training_slots=2)
    campaign.loop.call_later(quota_seconds, campaign.submit_command, limit_priorities(max_priority))
    with mock.patch.object(model_campaign, "CreateStudy", create_command):
        history = campaign.run_campaign().state.history
    return np.bincount(history.study_index) / len(history)


def test_a_user_gets_no_more_slots_through_more_studies():
    assert compute_shares([3] * 4, 3) == pytest.approx([1 / 2, 1 / 6, 1 / 6, 1 / 6], abs=0.06)


@pytest.mark.parametrize("max_priority", [3, MAX_PRIORITY])
def test_studies_within_their_owners_quotas_share_by_priority(max_priority):
    assert compute_shares([1] * 4, max_priority) == pytest.approx([1 / 4] * 4, abs=0.06)


def test_a_lower_quota_leaves_a_running_study_its_priority():
    assert compute_shares([1, 3], 1, quota_seconds=10) == pytest.approx([1 / 4, 3 / 4], abs=0.06)


@pytest.mark.parametrize(("priority", "max_share"), [(3, 0.6), (0.01, 0.25)])
def test_short_studies_take_no_more_slots_than_their_priorities(priority, max_share):
    """Each of ada's 30 studies has one trial. At 0.01, they have a tenth of bob's priority."""
    assert 1 - compute_shares([3] + [priority] * 30, 3, trial_count=1, seconds=100)[0] < max_share


def test_queued_studies_of_different_users_start_in_turns():
    campaign = ScriptedCampaign()
    campaign.execute_command(limit_priorities(3))
    spec = build_study_spec(total_noise=1.0)
    for index in range(74):
        campaign.execute_command(CreateStudy(replace(spec, name=f"study-{index}"), "ada"))
    campaign.request_advice()
    campaign.execute_command(CreateStudy(spec, "bob"))
    campaign.execute_command(SetStudyState("study-0", StudyState.CANCELLED))
    campaign.request_advice()
    assert [study.progress.is_queued for study in campaign.state.studies[64:]] == [True] * 10 + [
        False
    ]


def test_requested_repeats_await_their_study_s_turn(monkeypatch):
    monkeypatch.setattr(Study, "repeat_count", property(lambda study: 40 * study.index))
    kinds = {0: [EvaluationKind.PARTIAL], 1: [EvaluationKind.CONFIRMATION]}
    studies = [{"priority": 9}, {"priority": 1}]
    result = run_campaign([1] * 6, 4, 400, studies=studies, kinds=kinds, training_slots=1)
    assert 0 < np.mean(result.state.history.study_index == 1) < 0.2
