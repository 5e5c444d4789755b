"""Cases in which budgets, quotas or the leader break a promise. docs/known-issues.md lists them."""

import contextlib
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from blindtune.coordinator.leader.commands import CreateStudy
from blindtune.coordinator.runtime import notifier
from blindtune.schema.api import StudyConflictError
from blindtune.simulation.model import campaign as model_campaign
from tests.scheduling.support import run_campaign
from tests.shared_models.campaign import JointCampaign
from tests.studies.test_holdings import FIXED_NOISE, create_study, run_study, set_quota
from tests.support.stepped_campaign import SteppedCampaign
from tests.virtual.test_added_small_sites import (
    SMALL_RECORD_COUNT,
    TRIAL_COUNT,
    run_study_with_added_sites,
)
from tests.virtual.test_known_gaps import expect_failure

QUOTA = 0.5


@expect_failure("no log or ledger has the owner of a study that a restore has lost")
def test_a_study_that_a_restore_has_lost_counts_towards_the_quota():
    campaign = SteppedCampaign()
    set_quota(campaign, QUOTA)
    backup = list(campaign.payloads)
    create_study(campaign, trial_count=35, **FIXED_NOISE)
    run_study(campaign)
    campaign.restore_log(backup)
    campaign.run_steps(10)
    with contextlib.suppress(StudyConflictError):
        create_study(campaign, "ada-2", trial_count=35, **FIXED_NOISE)
    campaign.run_to_end()
    assert campaign.sites[0].spent_rho <= QUOTA


@expect_failure("a study's noise is fixed at its creation, and costs smaller sites more")
def test_a_study_without_record_cap_finishes_after_smaller_sites_have_raised_k():
    (study,) = run_study_with_added_sites(SMALL_RECORD_COUNT, None).state.studies
    assert study.progress.finished_count == TRIAL_COUNT


@expect_failure("slots are shared by study, and not by owner")
def test_a_user_gets_no_more_slots_through_more_studies():
    def create_command(spec):
        return CreateStudy(spec, "bob" if spec.name == "0" else "ada")

    with mock.patch.object(model_campaign, "CreateStudy", create_command):
        result = run_campaign([1] * 6, 4, 300, studies=[{}] * 4, training_slots=2)
    assert np.mean(result.state.history.study_index == 0) == pytest.approx(0.5, abs=0.1)


@expect_failure("each leader starts its own timer")
async def test_a_stall_that_spans_a_failover_is_reported_after_stall_seconds():
    campaign = JointCampaign()
    study, roster = campaign.create_joint_study(), campaign.state.roster
    campaign.request_advice()
    campaign.finish_job(campaign.lease_job())
    study.has_worker = False
    replica = SimpleNamespace(
        kit=SimpleNamespace(roster=roster),
        get_connected_mask=lambda: np.ones(roster.site_count, np.bool_),
        get_awaited_sites=lambda study: [],
        get_time=lambda: campaign.now,
        read_state=lambda: contextlib.nullcontext(campaign.state),
    )
    events = []
    with mock.patch.object(notifier, "time", SimpleNamespace(monotonic=replica.get_time)):
        for _ in range(3):
            leader_notifier = notifier.Notifier(replica, SimpleNamespace(stall_seconds=600))
            for _ in range(10):
                campaign.now += 50
                events += await leader_notifier._find_stalls()
    assert events
