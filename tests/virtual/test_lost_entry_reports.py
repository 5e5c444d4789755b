"""One site's report of a lost entry counts only if the log can have been rolled back."""

import pytest
from msgspec.structs import replace

from blindtune.coordinator.leader.commands import SetStudyState
from blindtune.protocol import messages, records
from blindtune.protocol.roster_changes import change_roster
from blindtune.schema.study import Outcome, StudyState
from tests.support.stepped_campaign import SteppedCampaign
from tests.virtual.test_restored_log import STUDY, list_releases, list_repeats, run_to_backup


def test_one_witness_of_a_lost_entry_prevents_repeated_releases():
    campaign = SteppedCampaign(8, 2)
    backup = run_to_backup(campaign, 0)
    for index in range(4):
        campaign.disconnect_site(index)
    campaign.run_to_end()
    lost, campaign.agents = list_releases(campaign), dict(enumerate(campaign.sites[:5]))
    campaign.restore_log(backup, has_marker=False)
    campaign.run_to_end()
    assert list_releases(campaign)
    assert list_repeats(lost, list_releases(campaign)) == []


def test_a_lost_prune_stands_although_all_sites_but_its_witness_confirm_the_log():
    campaign = SteppedCampaign()
    campaign.create_study(**STUDY)
    campaign.run_until(lambda: len(campaign.state.waiting))
    backup, numbers = list(campaign.payloads), campaign.state.waiting.trial_number.copy()
    for index in range(1, 6):
        campaign.disconnect_site(index)
    campaign.execute_command(SetStudyState("study", StudyState.CANCELLED))
    campaign.run_to_end()
    is_pruned = campaign.state.studies[0].trials.outcomes[numbers, 0] == Outcome.PRUNED
    campaign.agents = dict(enumerate(campaign.sites))
    campaign.restore_log(backup, has_marker=False)
    campaign.run_to_end()
    assert set(campaign.state.studies[0].trials.outcomes[numbers[is_pruned], 0]) == {Outcome.PRUNED}


@pytest.mark.parametrize("has_false_report", [False, True])
def test_a_false_report_of_a_lost_entry_ends_no_trial(monkeypatch, has_false_report):
    campaign = SteppedCampaign()
    run_to_backup(campaign, 0)
    collect_messages = campaign.sites[0].collect_messages

    def collect_false_messages():
        return [
            replace(item, entry_hash=b"x" * 32) if isinstance(item, messages.Hello) else item
            for item in collect_messages()
        ]

    if has_false_report:
        monkeypatch.setattr(campaign.sites[0], "collect_messages", collect_false_messages)
    campaign.change_roster()
    campaign.run_to_end()
    assert (0, 1) in list_releases(campaign)


@pytest.mark.parametrize("is_reissued_first", [False, True])
def test_one_witness_reveals_a_start_on_empty_disks(is_reissued_first):
    campaign = SteppedCampaign(8, 2)
    for index in range(4):
        campaign.disconnect_site(index)
    campaign.create_study(**STUDY)
    campaign.run_to_end()
    campaign.payloads, campaign.agents = [], {}
    for agent in campaign.sites[:4]:
        campaign.restart_agent(agent, payloads=[])
    if not is_reissued_first:
        campaign.elect_leader()
        campaign.run_steps(3)
    campaign.change_roster()
    campaign.run_steps(3)
    campaign.restart_agent(campaign.sites[7])
    campaign.run_steps(3)
    assert campaign.state.restored_version == 2


def list_ended_studies(campaign):
    """Return the names of the studies with an abandoned evaluation."""
    studies = campaign.state.studies
    return [item.spec.name for item in studies if Outcome.ABANDONED in item.trials.outcomes]


def start_studies(campaign, *names):
    for name in names:
        campaign.create_study(name, **STUDY)
    campaign.run_until(
        lambda: len(set(campaign.state.evaluations.study_indices)) == len(names), is_training=False
    )


@pytest.mark.parametrize("has_failover", [False, True])
def test_each_witness_ends_only_the_later_studies_whose_names_it_has_seen(has_failover, tmp_path):
    campaign = SteppedCampaign(8, 2)
    backup = list(campaign.payloads)
    for index in range(4):
        campaign.disconnect_site(index)
    campaign.create_study("first", **STUDY)
    campaign.run_to_end()
    campaign.disconnect_site(4)
    campaign.create_study("second", **STUDY)
    campaign.run_to_end()
    campaign.agents = dict(enumerate(campaign.sites[:4]))
    campaign.restore_log(backup, has_marker=False)
    campaign.run_steps(3)
    start_studies(campaign, "first", "second", "new")

    for index, expected in [(4, ["first"]), (5, ["first", "second"]), (6, ["first", "second"])]:
        if has_failover:
            campaign.elect_leader()
        campaign.restart_agent(witness := campaign.sites[index])
        campaign.run_steps(3, is_training=False)
        assert list_ended_studies(campaign) == expected
        assert witness.core.is_synchronized
    campaign.run_to_end()
    events = [records.decode_record(payload).event for payload in campaign.payloads]
    assert sum(isinstance(event, records.LogRestored) for event in events) == 2
    assert campaign.run_audit(witness, tmp_path).findings == []


def test_a_lost_name_can_be_used_again_after_a_recorded_restore():
    campaign = SteppedCampaign(8, 2)
    backup = list(campaign.payloads)
    campaign.create_study(**STUDY)
    campaign.run_to_end()
    lost, campaign.agents = list_releases(campaign), dict(enumerate(campaign.sites[:4]))
    campaign.restore_log(backup)
    campaign.run_steps(3)
    start_studies(campaign, "study")
    campaign.restart_agent(witness := campaign.sites[7])
    campaign.run_to_end()
    assert witness.core.is_synchronized
    assert list_ended_studies(campaign) == []
    assert not lost.keys() & list_releases(campaign).keys()


def test_other_studies_release_while_the_prunes_of_a_restore_await_a_lease():
    campaign = SteppedCampaign(8, 2)
    campaign.create_study("lost", **STUDY)
    campaign.run_until(lambda: len(campaign.state.waiting))
    backup = list(campaign.payloads)
    for index in range(4):
        campaign.disconnect_site(index)
    campaign.run_to_end()
    campaign.agents = dict(enumerate(campaign.sites[:4]))
    campaign.restore_log(backup, has_marker=False)
    campaign.execute_command(SetStudyState("lost", StudyState.PAUSED))
    campaign.create_study("new", **STUDY)
    campaign.run_until(lambda: 1 in campaign.state.evaluations.study_indices, is_training=False)
    campaign.elect_leader()

    campaign.restart_agent(witness := campaign.sites[7])
    lost_study, new_study = campaign.state.studies
    campaign.run_until(lambda: new_study.progress.release_count)

    assert lost_study.progress.waiting_count and not witness.core.is_synchronized
    campaign.run_until(lambda: witness.core.is_synchronized)
    assert not lost_study.progress.waiting_count
    assert not any("refused" in alarm for alarm in witness.alarms)


def test_a_report_during_the_next_roster_change_is_recorded():
    """The witness saw a lost release, which the restored log has yet to start again."""
    campaign = SteppedCampaign(8, 2)
    backup = list(campaign.payloads)
    for index in range(4):
        campaign.disconnect_site(index)
    campaign.create_study("lost", **STUDY)
    campaign.run_to_end()
    campaign.agents = dict(enumerate(campaign.sites[:4]))
    campaign.restore_log(backup, has_marker=False)
    campaign.run_steps(3)
    campaign.create_study("new", **STUDY)
    campaign.run_until(lambda: campaign.state.select_committed().any())
    campaign.agents = {}
    campaign.restart_agent(witness := campaign.sites[7])
    campaign.roster = change_roster(campaign.roster)
    campaign.elect_leader()
    campaign.run_steps(3)
    assert campaign.state.roster.version == 2

    for agent in (*campaign.sites[:4], witness):
        campaign.restart_agent(agent)
    campaign.run_until(lambda: witness.core.ledger.position.roster_version == 3)
    assert campaign.state.restored_version > 1
