"""The log has the start of a stall, so its timer outlasts the leader."""

import contextlib
from types import SimpleNamespace

import numpy as np

from blindtune.coordinator.runtime.notifier import Notifier
from tests.shared_models.campaign import JointCampaign

STALL_SECONDS, CHECK_SECONDS = 600, 50


class StalledCampaign(JointCampaign):
    """Its study awaits a worker."""

    def __init__(self):
        super().__init__()
        self.study, roster = self.create_joint_study(), self.state.roster
        self.request_advice()
        self.finish_job(self.lease_job())
        self.replica = SimpleNamespace(
            kit=SimpleNamespace(roster=roster),
            get_connected_mask=lambda: np.ones(roster.site_count, np.bool_),
            get_awaited_sites=lambda study: [],
            get_time=lambda: self.now,
            read_state=lambda: contextlib.nullcontext(self.state),
        )

    async def run_term(self, worker_flags):
        """Run a new notifier's check with each `has_worker`. Return the number of notifications."""
        notifier = Notifier(self.replica, SimpleNamespace(stall_seconds=STALL_SECONDS))
        for index, self.study.has_worker in enumerate(worker_flags):
            self.now += CHECK_SECONDS
            for event in await notifier._find_stalls(is_first_check=not index):
                self.log_event(event)
        return len(self.state.notifications.pending)


async def test_a_stall_that_spans_a_failover_is_reported_after_stall_seconds():
    campaign = StalledCampaign()
    assert await campaign.run_term([False] * 10) == 0
    assert await campaign.run_term([True, False]) == 0
    assert await campaign.run_term([False]) == 1
    assert await campaign.run_term([False] * 20) == 1


async def test_a_wait_that_has_ended_does_not_count_towards_the_next():
    campaign = StalledCampaign()
    assert await campaign.run_term([False] * 10 + [True] + [False] * 12) == 0
    assert await campaign.run_term([False]) == 1
