"""The log's record of a stall names no site, because every site can get an export of it."""

import contextlib
from types import SimpleNamespace

import numpy as np
import pytest

from blindtune.coordinator.api.waiting import find_wait
from blindtune.coordinator.runtime.notifier import Notifier
from tests.studies.support import ScriptedCampaign


@pytest.mark.parametrize(
    ("is_suspended", "is_connected"), [(True, True), (False, True), (False, False)]
)
async def test_a_logged_stall_names_no_site(is_suspended, is_connected):
    campaign = ScriptedCampaign()
    study, state = campaign.create_study(trial_count=6), campaign.state
    roster = state.roster
    study.suspended_sites = [1] * is_suspended
    replica = SimpleNamespace(
        kit=SimpleNamespace(roster=roster),
        is_leader=True,
        get_connected_mask=lambda: (np.arange(roster.site_count) != 1) | is_connected,
        get_awaited_sites=lambda study: [1] * (not is_suspended),
        read_state=lambda: contextlib.nullcontext(state),
    )
    notifier = SimpleNamespace(_replica=replica, _webhook=SimpleNamespace(stall_seconds=0))

    (event,) = await Notifier._find_stalls(notifier)

    assert roster.sites[1].name in find_wait(replica, state, study).notice
    assert roster.sites[1].name not in event.notice
