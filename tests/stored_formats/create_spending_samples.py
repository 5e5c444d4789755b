"""Writes logs and ledgers of site 0 whose sums format 3 got wrong. It needs that release's source.

Usage: `python -m tests.stored_formats.create_spending_samples FILE`.
"""

import lzma
import sys
from pathlib import Path

import msgspec

from tests.support.stepped_campaign import RECORD_COUNT, SteppedCampaign

CASES = ("retried", "retrying", "repriced", "restored log")


def create_sample(case):
    campaign = SteppedCampaign()
    agent, backup = campaign.sites[0], list(campaign.payloads)
    campaign.create_study()
    campaign.run_until(lambda: agent.running, is_training=False)
    if case in ("retried", "retrying"):
        agent.fail_attempts()
    if case != "retrying":
        campaign.run_to_end()
    if case == "repriced":
        campaign.restart_agent(agent, payloads=[], record_count=4 * RECORD_COUNT)
    if case == "restored log":
        campaign.payloads = backup
        campaign.change_roster()
    campaign.run_steps(5, is_training=False)
    return {"log": campaign.payloads, "ledger": agent.payloads, "revealed_rho": agent.revealed_rho}


if __name__ == "__main__":
    samples = {case: create_sample(case) for case in CASES}
    Path(sys.argv[1]).write_bytes(lzma.compress(msgspec.msgpack.encode(samples)))
