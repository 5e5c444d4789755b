"""After the upgrade, a ledger and a log of format 3 both have the site's true spending."""

import lzma
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from tests.stored_formats.create_spending_samples import CASES
from tests.support.stepped_campaign import SteppedCampaign
from tests.virtual.test_restored_log import list_releases
from tests.virtual.test_spending import assert_spending


def upgrade_campaign(case):
    content = (Path(__file__).parent / "version_3/spending.msgpack.xz").read_bytes()
    sample, campaign = msgspec.msgpack.decode(lzma.decompress(content))[case], SteppedCampaign()
    if case == "restored log":
        campaign.roster = replace(campaign.roster, version=2)  # As 0.3.0 reissued it.
    campaign.payloads, campaign.now = sample["log"], 60.0
    for agent in campaign.sites:
        campaign.restart_agent(agent, payloads=[])
    agent = campaign.sites[0]
    campaign.restart_agent(agent, payloads=sample["ledger"], revealed_rho=sample["revealed_rho"])
    campaign.elect_leader()
    campaign.run_to_end()
    return campaign, agent


@pytest.mark.parametrize("case", CASES)
def test_spending_is_exact_after_the_upgrade(case, tmp_path):
    campaign, agent = upgrade_campaign(case)
    assert_spending(campaign, agent, true_rho := sum(agent.revealed_rho.values()))
    assert campaign.run_audit(agent, tmp_path).findings == []
    campaign.restart_agent(agent, payloads=[])
    assert_spending(campaign, agent, true_rho)


def test_a_release_that_a_restore_lost_before_the_upgrade_is_not_repeated(tmp_path):
    campaign, agent = upgrade_campaign("restored log")
    campaign.create_study()
    campaign.run_to_end()
    assert campaign.run_audit(agent, tmp_path).findings == []
    assert min(list_releases(campaign)) == (10_000_000, 1)
