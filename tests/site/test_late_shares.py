"""P4: shares that wait for a ledger write do not leave the site after their deadline."""

import asyncio
from unittest import mock

import pytest

from blindtune.protocol import messages
from blindtune.site.runtime.agent import SiteAgent
from tests.lying_coordinator.coordinator import LyingCoordinator


@pytest.mark.parametrize("write_seconds", [9.0, 11.0])
@pytest.mark.parametrize("share_type", [messages.SealedShares, messages.Reveal, messages.Seeds])
async def test_shares_are_sent_only_if_the_write_ends_before_the_deadline(
    site_kit, tmp_path, start_task, share_type, write_seconds
):
    coordinator = LyingCoordinator(n=4, k=3, c=0)
    core, get_time = coordinator.sites[0].core, mock.Mock(return_value=0.0)
    core._lease._get_time = get_time
    coordinator.synchronize(hello_time=100.0)
    plan = coordinator.submit_round(coordinator.start_trials())
    is_sealed = share_type is messages.SealedShares
    commit = messages.Commit(plan.round_id, plan.digest, plan.participants, is_sealed, (110.0,))
    requests = [commit]
    if not is_sealed:
        confirmations = {index: items[0] for index, items in coordinator.send(commit).items()}
        coordinator.request_reveals(plan, confirmations)
        roster = coordinator.roster
        requests.insert(0, messages.Lead(2, coordinator.log_index, roster.version, roster.digest))
    if share_type is messages.Seeds:
        requests = [messages.SeedRequest(plan.round_id, plan.participants)]
    for request in requests:
        core.handle_message(0, request)

    async def append_entries(entries, is_durable):
        get_time.return_value = write_seconds
        core._rounds.end_rounds([plan.round_id])

    agent, payloads = SiteAgent(site_kit, tmp_path, mock.Mock(), mock.Mock()), []
    agent.core, agent.ledger = core, mock.Mock(state=core.ledger, append_entries=append_entries)
    agent.connections[0].outbox = mock.Mock(put_payload=payloads.append)
    agent.request_effects()
    start_task(agent._process_effects())
    await asyncio.wait_for(agent.has_changed.wait(), 60)

    sent_types = [type(messages.decode_site_message(payload)) for payload in payloads]
    assert (share_type in sent_types) == (write_seconds < 10)
    assert (messages.Confirm in sent_types) == (share_type is messages.Reveal)
