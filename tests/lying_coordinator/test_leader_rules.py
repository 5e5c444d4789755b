"""Each check passes with the real leader, and fails once the leader's rule is removed."""

import asyncio
from unittest import mock

import pytest

from blindtune.coordinator.rounds.engine import RoundEngine
from blindtune.coordinator.rounds.submission_phase import SubmissionPhase
from blindtune.coordinator.runtime.log_writer import LogWriter
from blindtune.coordinator.runtime.replica import Replica
from blindtune.coordinator.scheduling.scheduler import Scheduler
from blindtune.protocol import messages, records
from blindtune.store.interface import LeadershipLostError
from tests.lying_coordinator.campaign import DEADLINE_SECONDS, Campaign
from tests.lying_coordinator.mutation import Mutation


def check_round_ids_increase_across_leaders():
    campaign = Campaign()
    campaign.run_until_event(records.RoundReleased)
    campaign.elect_leader()
    campaign.run_until_event(records.RoundOpened)
    round_ids = [event.round_id for event in campaign.get_events(records.RoundOpened)]
    return round_ids == sorted(set(round_ids))


def check_plans_skip_no_pooled_round():
    """A round whose escrow step is late must end when a round with a higher id is planned."""
    late_ids = []

    def drop_first_escrows(_, message):
        if isinstance(message, messages.Escrow):
            late_ids.append(message.round_id)
            return [] if message.round_id == late_ids[0] else [message]
        # An answer to a barrier would show that the escrow is omitted, which also ends the round.
        return [] if isinstance(message, messages.BarrierAnswer) else [message]

    campaign = Campaign(drop_first_escrows)
    campaign.leader.sites.barriers.round_trip = 1.0
    campaign.run_until_event(records.RoundPlanned)
    return late_ids[0] not in campaign.leader.state.rounds


def check_new_leader_finishes_a_committed_round():
    campaign = Campaign()
    campaign.run_until_event(records.RoundCommitted)
    round_id = campaign.get_events(records.RoundCommitted)[0].round_id
    campaign.elect_leader()
    campaign.run_until_event(records.RoundReleased)
    return campaign.get_events(records.RoundReleased)[0].round_id == round_id


def check_new_leader_continues_or_aborts_each_round():
    campaign = Campaign()
    campaign.run_until_event(records.RoundPlanned)
    plan = campaign.get_events(records.RoundPlanned)[0].plan
    campaign.elect_leader()
    campaign.run_until_event(records.RoundReleased)
    released_ids = campaign.get_events(records.RoundReleased)[0].evaluation_ids
    while len(campaign.leader.state.rounds) < 4:  # More than a new leader resumes.
        campaign.run_until_event(records.RoundOpened)
    campaign.elect_leader()
    campaign.run_step()
    has_orphan = campaign.leader.state.rounds.keys() != campaign.leader._engine._rounds.keys()
    return plan.evaluation_ids[0] in released_ids and not has_orphan


def check_short_cohort_aborts_the_round():
    campaign = Campaign(
        lambda index, message: (
            [] if index < 3 and isinstance(message, messages.Submit) else [message]
        )
    )
    # From the fourth attempt on, all are alike until the closing window.
    for _ in range(8):
        campaign.run_until_event(records.RoundPlanned | records.RoundCommitted)
        if campaign.get_events(records.RoundCommitted):
            return False
    campaign.now = float(campaign.leader.state.evaluations.deadline_time.min()) - 5
    campaign.run_until_event(records.EvaluationsClosed | records.RoundCommitted)
    assert campaign.get_events(records.RoundPlanned)
    return not campaign.get_events(records.RoundCommitted)


def check_no_release_follows_the_deadline():
    reveals = []

    def delay_reveals(index, message):
        if isinstance(message, messages.SealedShares):
            reveals.append((index, message))
            return []
        return [message]

    campaign = Campaign(delay_reveals)
    while len(reveals) < len(campaign.sites):
        campaign.run_step()
    for index, reveal in reveals:
        campaign.deliver_message(index, reveal)
    campaign.now += DEADLINE_SECONDS
    campaign.run_step()
    return not campaign.get_events(records.RoundReleased)


def check_site_that_reconnects_at_the_commit_gets_a_late_plan():
    """Site 0 loses the plan with its connection, and sites 3 and 4 vanish after submitting."""
    unmasking_types = messages.SealedShares | messages.Confirm
    campaign = Campaign(
        lambda index, message: (
            [] if index > 2 and isinstance(message, unmasking_types) else [message]
        )
    )
    receive_message = campaign.sites[0].receive_message
    campaign.sites[0].receive_message = lambda message: (
        [] if isinstance(message, messages.Plan) else receive_message(message)
    )
    campaign.run_until_event(records.RoundPlanned)
    campaign.reconnect_site(0)
    campaign.now += 0.5
    assert any(isinstance(event, records.RoundCommitted) for event in campaign.run_step())
    round_id = campaign.get_events(records.RoundCommitted)[0].round_id
    while round_id in campaign.leader.state.rounds:
        campaign.run_step()
    return any(event.round_id == round_id for event in campaign.get_events(records.RoundReleased))


def check_failed_append_sends_no_message():
    core = Campaign().leader
    core._outbox.collect_effects()  # The writer starts from the state that has these records.
    replica = mock.Mock(_commands=[], _adjust_clock=lambda _core: (1.0, 1.0))
    replica._failures.collect_events.return_value = []
    replica.gateway.count_lossy_sites.return_value = 0
    replica.store.append = mock.AsyncMock(side_effect=LeadershipLostError("term 1 has ended"))

    async def run_step():
        writer = LogWriter(replica.store, core.term, mock.Mock(state=core.state))
        core.log_events([records.ClockRead(0.0, True)], core.state.time)
        Replica._run_step(replica, core, writer)
        await writer.write_batches()

    with pytest.raises(LeadershipLostError):
        asyncio.run(run_step())
    return not replica.gateway.send_frames.called


RULES = {
    check_round_ids_increase_across_leaders: Mutation(
        RoundEngine.__init__,
        "self._is_resumed = False",
        "self._is_resumed = False; state.highest_round_id = 2**32",
    ),
    check_plans_skip_no_pooled_round: Mutation(RoundEngine.start_round, "_fail_rounds"),
    check_new_leader_finishes_a_committed_round: Mutation(RoundEngine.__init__, "_resume_round"),
    check_new_leader_continues_or_aborts_each_round: Mutation(RoundEngine.__init__, "_log_aborts"),
    check_short_cohort_aborts_the_round: Mutation(
        SubmissionPhase._select_releasable, "is_short) == 0", "is_short) >= 0"
    ),
    check_no_release_follows_the_deadline: Mutation(Scheduler._abandon_late, "_log_closing"),
    check_site_that_reconnects_at_the_commit_gets_a_late_plan: Mutation(
        SubmissionPhase._log_commit, "sites.is_synchronized"
    ),
    check_failed_append_sends_no_message: Mutation(
        Replica._run_step,
        "writer.call_after_commit(send_effects)",
        "send_effects()",
    ),
}


@pytest.mark.parametrize("check", RULES)
def test_leader_keeps_rule(check):
    assert check()


@pytest.mark.parametrize("check", RULES)
def test_removed_leader_rule_is_detected(check, monkeypatch):
    RULES[check].apply(monkeypatch)
    assert not check()
