"""The replicas return on old disks, without `log restore` and under the same roster."""

import pytest
from msgspec.structs import replace

from blindtune.protocol import messages, records
from blindtune.schema.study import Outcome
from tests.support.stepped_campaign import SteppedCampaign
from tests.virtual.test_restored_log import STUDY, list_releases, list_repeats, run_to_backup


def roll_back_log(witness_count, has_grown=False):
    """Sites 0 to 3 of 8 miss a study, and return with some of the others after the rollback."""
    campaign = SteppedCampaign(8, 2)
    backup = run_to_backup(campaign, 0)
    for index in range(4):
        campaign.disconnect_site(index)
    campaign.run_to_end()
    lost = list_releases(campaign)
    padding = [records.encode_record(campaign.now, records.RoundsAborted([]))]
    campaign.payloads = backup + padding * has_grown * len(campaign.payloads)
    campaign.agents = dict(enumerate(campaign.sites[: 4 + witness_count]))
    campaign.elect_leader()
    return campaign, lost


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing shows the rollback")
def test_a_rollback_that_no_connected_site_can_detect_repeats_no_release():
    campaign, lost = roll_back_log(witness_count=0)
    campaign.run_steps(150)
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
