"""A leader cannot tell the only connected witness of a lost entry from a site that invents one."""

import pytest
from msgspec.structs import replace

from blindtune.protocol import messages
from tests.support.stepped_campaign import SteppedCampaign
from tests.virtual.test_restored_log import list_releases, list_repeats, run_to_backup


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


FALSE_REPORT_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-false-lost-entry.md"
)


@pytest.mark.parametrize("has_false_report", [False, pytest.param(True, marks=FALSE_REPORT_XFAIL)])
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
