"""The replicas return on old disks, without `log restore` and under the same roster."""

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from blindtune.coordinator.leader.core import LeaderCore
from blindtune.coordinator.rounds.engine import RoundEngine
from blindtune.protocol import messages, records
from blindtune.protocol.roster_changes import change_roster
from blindtune.schema.study import Outcome
from tests.support.stepped_campaign import Agent, SteppedCampaign
from tests.virtual.test_restored_log import STUDY, list_releases, list_repeats, run_to_backup


def roll_back_log(witness_count, has_grown=False, is_suspected=False):
    """Sites 0 to 3 of 8 miss a study, and return with some of the others after the rollback.

    The replicas suspect it, unless a snapshot has restored their memory too.
    """
    campaign = SteppedCampaign(8, 2)
    backup = run_to_backup(campaign, 0)
    for index in range(4):
        campaign.disconnect_site(index)
    campaign.run_to_end()
    lost = list_releases(campaign)
    padding = [records.encode_record(campaign.now, records.RoundsAborted([]))]
    campaign.payloads = backup + padding * has_grown * len(campaign.payloads)
    restart_replicas(campaign, range(4 + witness_count), is_suspected)
    return campaign, lost


def restart_replicas(campaign, site_indices, is_suspected=True):
    if is_suspected:
        campaign.payloads.append(records.encode_record(campaign.now, records.RollbackSuspected()))
    campaign.agents = {index: campaign.sites[index] for index in site_indices}
    campaign.elect_leader()


@pytest.mark.parametrize("has_grown", [False, True])
@pytest.mark.parametrize("witness_count", [2, 4])
def test_sites_that_saw_lost_entries_prevent_a_second_release(witness_count, has_grown, tmp_path):
    campaign, lost = roll_back_log(witness_count, has_grown)
    campaign.run_steps(150)
    assert list_repeats(lost, list_releases(campaign)) == []

    for index in range(4, 8):
        campaign.disconnect_site(index)
    campaign.elect_leader()
    campaign.run_steps(150)
    assert campaign.state.release_count == 0

    campaign.agents = dict(enumerate(campaign.sites))
    campaign.change_roster()
    campaign.run_to_end()
    assert list_repeats(lost, list_releases(campaign)) == []
    assert campaign.state.studies[0].progress.finished_count == STUDY["trial_count"]
    assert campaign.run_audit(campaign.sites[4], tmp_path).findings == []


def test_one_site_cannot_stop_the_others_with_a_lost_entry():
    campaign, _ = roll_back_log(witness_count=1)
    campaign.run_until(lambda: campaign.state.release_count)
    assert not campaign.sites[4].core.is_synchronized
    assert "its log ends at index" in campaign.sites[4].alarms[0]


@pytest.mark.parametrize("has_reconnected", [False, True])
def test_an_earlier_term_raises_an_alarm_unless_its_lead_can_be_delayed(has_reconnected):
    campaign = SteppedCampaign()
    core, roster = campaign.sites[0].core, campaign.state.roster
    core.handle_connect(1)
    lead = messages.Lead(
        campaign.leader.term, campaign.state.log_index, roster.version, roster.digest
    )
    campaign.elect_leader()
    run_to_backup(campaign, 0)
    core.handle_disconnect(0)
    if has_reconnected:
        core.handle_connect(1)
    core.handle_message(1, lead)
    effects = core.collect_effects()
    assert [type(message) for _, message in effects.messages] == [messages.Hello]
    assert (len(effects.alarms), core.leader) == (has_reconnected, None)


def test_a_retracted_report_of_a_lost_entry_does_not_count():
    campaign = SteppedCampaign()
    run_to_backup(campaign, 0)
    for agent in campaign.sites[:2]:
        position = agent.core.ledger.position
        agent.core.ledger.position = replace(position, entry_hash=b"x" * 32)
        campaign.connect_agent(agent)
        campaign.run_steps(3)
        assert "lacks entry" in agent.alarms[0]
        campaign.restart_agent(agent)
        campaign.run_steps(3)
    assert not campaign.state.awaits_new_roster


def test_a_report_counts_although_its_site_has_since_lost_its_ledger():
    campaign, _ = roll_back_log(witness_count=1)
    campaign.run_steps(3)
    for attributes in ({"payloads": []}, {}):
        campaign.restart_agent(campaign.sites[4], **attributes)
        campaign.run_steps(3)
    campaign.connect_agent(campaign.sites[5])
    campaign.run_steps(3)
    assert campaign.state.awaits_new_roster


@pytest.mark.parametrize("has_new_roster", [False, True])
def test_a_rollback_that_no_connected_site_can_detect_repeats_no_release(has_new_roster):
    campaign, lost = roll_back_log(witness_count=0, is_suspected=True)
    campaign.run_steps(50)
    campaign.change_roster() if has_new_roster else campaign.elect_leader()
    campaign.run_steps(100)
    assert list_releases(campaign) == {}

    campaign.restart_agent(campaign.sites[7])
    campaign.run_steps(3)
    assert campaign.state.awaits_new_roster != has_new_roster
    campaign.agents = dict(enumerate(campaign.sites))
    campaign.change_roster()
    campaign.run_to_end()
    assert list_releases(campaign)
    assert list_repeats(lost, list_releases(campaign)) == []


@pytest.mark.parametrize(("cohort_size", "required_count"), [(2, 7), (4, 5), (6, 3)])
def test_an_intact_log_continues_once_fewer_than_k_sites_are_absent(
    cohort_size, required_count, tmp_path
):
    campaign = SteppedCampaign(8, cohort_size)
    run_to_backup(campaign, 0)
    restart_replicas(campaign, range(required_count - 1))
    campaign.run_steps(30)
    assert not campaign.leader.get_synchronized_mask().any()

    campaign.disconnect_site(0)  # Its answer still counts.
    campaign.connect_agent(campaign.sites[7])
    campaign.run_steps(3)
    assert campaign.leader.get_synchronized_mask().sum() == required_count - 1
    for agent in campaign.sites:
        campaign.connect_agent(agent)
    campaign.run_to_end()
    assert Outcome.ABANDONED not in campaign.state.studies[0].trials.outcomes
    assert campaign.run_audit(campaign.sites[0], tmp_path).findings == []


@pytest.mark.parametrize("is_commit_lost", [False, True])
def test_a_lock_shows_a_lost_commit_that_no_update_followed(is_commit_lost):
    campaign = SteppedCampaign(8, 2)
    backup = run_to_backup(campaign, 0)
    while not campaign.state.select_committed().any():
        backup = list(campaign.payloads)
        campaign.run_steps(1)
    if is_commit_lost:
        campaign.payloads = backup
    assert all(site.core.ledger.position.index <= len(backup) for site in campaign.sites)
    restart_replicas(campaign, range(8))
    campaign.run_steps(3)
    assert campaign.state.awaits_new_roster == is_commit_lost
    assert not campaign.state.suspected_rosters


def test_a_site_that_has_lost_its_ledger_confirms_nothing():
    campaign = SteppedCampaign(8, 2)
    campaign.create_study(**STUDY)
    campaign.run_until(lambda: campaign.state.site_release_counts[0])
    campaign.restart_agent(campaign.sites[0], payloads=[])
    restart_replicas(campaign, range(7))
    campaign.run_steps(10)
    assert campaign.state.suspected_rosters
    campaign.connect_agent(campaign.sites[7])
    campaign.run_to_end()


def test_a_higher_k_does_not_shorten_the_check_of_the_former_roster():
    campaign, _ = roll_back_log(witness_count=0, is_suspected=True)
    campaign.roster = change_roster(campaign.roster, minimum_cohort_size=6)
    for agent in campaign.sites[:4]:
        agent.restart_process()
    campaign.elect_leader()
    campaign.run_steps(10)
    assert campaign.state.roster.version == 2
    assert not campaign.leader.get_synchronized_mask().any()


def add_sites(campaign, names, revoked_indices=()):
    """Sign the next roster, which no replica has yet. Return the agents of the new entries."""
    indices = range(len(campaign.keys), len(campaign.keys) + len(names))
    keys = [Ed25519PrivateKey.from_private_bytes(bytes([index + 1]) * 32) for index in indices]
    public_keys = [key.public_key().public_bytes_raw() for key in keys]
    campaign.roster = change_roster(
        campaign.roster,
        added_keys=dict(zip(names, public_keys, strict=True)),
        revoked_indices=revoked_indices,
        minimum_cohort_size=campaign.roster.minimum_cohort_size,
    )
    campaign.keys += keys
    campaign.sites += [Agent(campaign, index) for index in indices]
    return campaign.sites[indices.start :]


@pytest.mark.parametrize("keeps_ledgers", [True, False])
def test_a_site_with_a_replaced_key_confirms_the_log_if_it_keeps_its_ledger(keeps_ledgers):
    campaign = SteppedCampaign(8, 6)
    run_to_backup(campaign, 0)
    for index in range(4):  # Each replacement is a roster version.
        (agent,) = add_sites(campaign, [f"site-{index}"], [index])
        agent.payloads = campaign.sites[index].payloads if keeps_ledgers else []
    connected_indices = range(6, 12)
    for index in connected_indices:
        campaign.sites[index].restart_process()
    restart_replicas(campaign, connected_indices)
    campaign.run_steps(10)
    assert campaign.state.roster.version == 5
    assert campaign.leader.get_synchronized_mask().sum() == 6 * keeps_ledgers


def test_a_release_under_a_roster_that_only_lost_entries_had_is_not_repeated():
    """Sites 4 to 7 release under version 2. Version 3 revokes two, and the others are absent."""
    campaign = SteppedCampaign(4, 4)
    backup = run_to_backup(campaign, 0)
    add_sites(campaign, [f"new-{index}" for index in range(4)])
    for agent in campaign.sites:
        agent.restart_process()
    campaign.agents = {index: campaign.sites[index] for index in range(4, 8)}
    campaign.elect_leader()
    campaign.run_to_end()
    lost, campaign.payloads = list_releases(campaign), backup
    campaign.roster = change_roster(campaign.roster, revoked_indices=[4, 5], minimum_cohort_size=4)
    for agent in campaign.sites[:4]:
        agent.restart_process()
    restart_replicas(campaign, range(4))
    campaign.run_steps(100)
    assert lost and list_repeats(lost, list_releases(campaign)) == []


def list_released_ids(payloads):
    events = (records.decode_record(payload).event for payload in payloads)
    releases = (event for event in events if isinstance(event, records.RoundReleased))
    return {index for release in releases for index in release.evaluation_ids.tolist()}


@pytest.mark.parametrize("has_new_roster", [False, True])
def test_a_suspected_log_commits_none_of_its_planned_rounds(has_new_roster, monkeypatch):
    """Sites 4 to 7 release a planned evaluation. A committed round delays a new roster."""
    handle_message, stalled_ids, held_types, held_messages = LeaderCore.handle_message, [], [], []

    def hold_messages(core, site_index, message, now):
        if isinstance(message, messages.SealedShares) and not stalled_ids:
            stalled_ids.append(message.round_id)
        if type(message) in held_types:
            held_messages.append((site_index, message))
        elif getattr(message, "round_id", None) not in stalled_ids:
            handle_message(core, site_index, message, now)

    def replace_sites(site_indices):
        for index in range(8):
            campaign.disconnect_site(index)
        held_types[:] = held_messages[:] = []
        campaign.agents = {index: campaign.sites[index] for index in site_indices}
        campaign.elect_leader()

    monkeypatch.setattr(LeaderCore, "handle_message", hold_messages)
    campaign = SteppedCampaign(8, 4)
    replace_sites(range(4))
    campaign.create_study("committed", trial_count=1)
    campaign.run_until(lambda: stalled_ids)
    held_types.append(messages.Submit)
    campaign.create_study("planned", trial_count=1)
    campaign.run_until(lambda: held_messages)
    backup = list(campaign.payloads)
    replace_sites(range(4, 8))
    campaign.run_until(lambda: campaign.state.studies[1].is_settled)
    lost_ids = list_released_ids(campaign.payloads)

    campaign.payloads = [*backup, records.encode_record(campaign.now, records.RollbackSuspected())]
    campaign.roster = change_roster(campaign.roster) if has_new_roster else campaign.roster
    replace_sites(range(4))
    # Other rules also delay the commit, so only this shows that a pending roster aborts the round.
    is_planned = any(item.plan and not item.commit for item in campaign.state.rounds.values())
    assert is_planned != has_new_roster
    held_types.append(messages.Escrow)  # On a slow link, it arrives after the leader's `Sync`.
    campaign.run_steps(2)
    for site_index, message in held_messages:
        handle_message(campaign.leader, site_index, message, campaign.now)
    campaign.run_steps(30)
    assert lost_ids and not lost_ids & list_released_ids(campaign.payloads)


@pytest.mark.parametrize("has_new_roster", [False, True])
def test_a_suspected_log_releases_no_total_that_lost_entries_have_abandoned(has_new_roster):
    """Sites 4 to 7 hold no shares, so the lost entries abandon the round for the next roster."""
    campaign = SteppedCampaign(8, 4)
    restart_replicas(campaign, range(4), is_suspected=False)
    campaign.create_study(trial_count=1)
    campaign.run_until(lambda: campaign.state.select_committed().any())
    backup, roster = list(campaign.payloads), campaign.roster
    for index in range(4):
        campaign.disconnect_site(index)
    campaign.agents = {index: campaign.sites[index] for index in range(4, 8)}
    campaign.change_roster()
    campaign.run_to_end()
    if Outcome.ABANDONED not in campaign.state.studies[0].trials.outcomes:
        pytest.fail("the lost entries have no abandonment")

    campaign.payloads, campaign.roster = backup, campaign.roster if has_new_roster else roster
    restart_replicas(campaign, range(4))
    campaign.run_steps(30)
    assert list_releases(campaign) == {}


@pytest.mark.parametrize("have_sites_changed", [False, True])
def test_a_suspected_log_finishes_a_committed_round_if_sites_of_its_roster_confirm_it(
    have_sites_changed,
):
    """A site with the new roster reports no log position. The roster is adopted in both cases."""
    campaign = SteppedCampaign(8, 4)
    campaign.create_study(trial_count=1)
    campaign.run_until(lambda: campaign.state.select_committed().any())
    if have_sites_changed:
        campaign.change_roster()
    else:
        campaign.roster = change_roster(campaign.roster)
    restart_replicas(campaign, range(8))
    campaign.run_until(lambda: campaign.state.roster.version == 2)
    assert bool(list_releases(campaign)) != have_sites_changed


@pytest.mark.parametrize(("site_count", "expected_count"), [(4, 0), (5, 5)])
def test_a_pending_roster_gives_no_site_a_lease_before_the_check(
    site_count, expected_count, monkeypatch
):
    """A lease would let a site train a trial that lost entries have pruned."""
    campaign = SteppedCampaign(8, 4)
    run_to_backup(campaign, 0)
    campaign.run_until(lambda: campaign.state.select_committed().any())
    campaign.roster = change_roster(campaign.roster)
    monkeypatch.setattr(RoundEngine, "handle_response", lambda *arguments: None)
    restart_replicas(campaign, range(site_count))
    campaign.run_steps(30)
    assert campaign.state.roster.version == 1
    assert campaign.leader.get_synchronized_mask().sum() == expected_count


@pytest.mark.parametrize(
    "has_lost_all_disks",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="Both cases are equal to K sites: journal/bugs/log/empty-start-repeats.md",
            ),
        ),
    ],
)
def test_k_new_sites_run_a_study_on_an_empty_log_without_a_repeated_release(has_lost_all_disks):
    campaign, lost = SteppedCampaign(8, 4), {}
    if has_lost_all_disks:
        for index in range(4):
            campaign.disconnect_site(index)
        campaign.create_study(**STUDY)
        campaign.run_to_end()
        lost = list_releases(campaign)
    campaign.payloads, campaign.agents = [], {}
    for agent in campaign.sites[:4]:
        campaign.restart_agent(agent, payloads=[])
    campaign.elect_leader()
    campaign.run_steps(3)
    campaign.create_study(**STUDY)
    campaign.run_to_end()
    assert list_releases(campaign)
    assert list_repeats(lost, list_releases(campaign)) == []


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="The snapshot includes the replicas' memory: journal/bugs/log/empty-start-repeats.md",
)
def test_an_unsuspected_rollback_without_a_witness_repeats_no_release():
    campaign, lost = roll_back_log(witness_count=0)
    campaign.run_steps(150)
    assert list_repeats(lost, list_releases(campaign)) == []


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="A true witness sends the same report: journal/bugs/log/false-lost-entry.md",
)
def test_a_false_report_after_a_reboot_stops_no_study():
    campaign = SteppedCampaign()
    run_to_backup(campaign, 0)
    ledger = campaign.sites[0].core.ledger
    ledger.position = replace(ledger.position, entry_hash=b"x" * 32)
    restart_replicas(campaign, range(6))
    campaign.run_steps(10)
    assert not campaign.state.awaits_new_roster


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="The K absent sites can know of a lost release: journal/decisions/old-disks.md",
)
def test_k_sites_continue_an_intact_log_after_a_reboot():
    campaign = SteppedCampaign(8, 4)
    run_to_backup(campaign, 0)
    restart_replicas(campaign, range(4))
    campaign.run_steps(100)
    assert list_releases(campaign)


def test_deadlines_expire_and_a_restore_ends_the_wait_for_absent_sites():
    campaign, lost = roll_back_log(witness_count=0, is_suspected=True)
    campaign.now += 3600
    campaign.run_steps(3)
    assert Outcome.ABANDONED in campaign.state.studies[0].trials.outcomes
    campaign.restore_log(campaign.payloads)
    campaign.run_to_end()
    assert list_releases(campaign)
    assert list_repeats(lost, list_releases(campaign)) == []


@pytest.mark.parametrize("has_marker", [True, False])
def test_the_prunes_of_a_restore_await_the_leases_of_the_lost_leader(has_marker, tmp_path):
    campaign = SteppedCampaign()
    campaign.create_study(**STUDY)
    campaign.run_until(lambda: len(campaign.state.waiting))
    backup, site = list(campaign.payloads), campaign.sites[5]
    promoted_ids = (campaign.state.waiting.evaluation_ids + 1).tolist()
    campaign.run_until(lambda: site.running.keys() & promoted_ids)
    del campaign.agents[5]  # Its link stalls, so it still has its connection and its lease.

    campaign.restore_log(backup, has_marker)
    campaign.run_until(lambda: Outcome.PRUNED in campaign.state.studies[0].trials.outcomes)

    assert not any(map(site.core.may_call_trainer, promoted_ids))
    campaign.run_to_end()
    assert campaign.run_audit(campaign.sites[0], tmp_path).findings == []
