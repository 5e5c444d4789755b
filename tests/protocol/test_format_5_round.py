"""A round that 0.5.0 committed, with packed shares and an expired rank, is finished."""

from pathlib import Path

import msgspec
import numpy as np

from blindtune.protocol import messages, records, share_holder
from blindtune.protocol.plan import PlanCohorts
from blindtune.protocol.round_unmasking import RoundUnmasking
from blindtune.protocol.total_checks import extract_totals
from tests.lying_coordinator.sites import create_roster


def test_the_stored_shares_of_format_5_yield_the_open_totals(monkeypatch):
    monkeypatch.setattr(share_holder, "MIN_PACKED_SITE_COUNT", 0)
    sample = msgspec.msgpack.decode(Path(__file__).with_name("format_5_round.msgpack").read_bytes())
    roster, plan = create_roster(13, 11, 0)[0], messages.decode_coordinator_message(sample["plan"])
    unmasking = RoundUnmasking(roster, plan, records.decode_record(sample["commit"]).event)
    holders = [
        share_holder.restore_share_holder(roster, index, plan.round_id, secrets)
        for index, secrets in enumerate(sample["secrets"])
    ]
    for index, holder in enumerate(holders):
        holder.accept_plan(plan, PlanCohorts(plan, roster))
        holder.has_submitted = True
        holder.accept_commit(unmasking.request)
        unmasking.add_confirmation(index, holder.confirm_survivors())
    for index, request in unmasking.create_reveal_requests(unmasking.participants, False, {}):
        unmasking.add_reveal(index, holders[index].reveal_shares(request))
    totals = extract_totals(plan, unmasking.recover_seeds().compute_totals()).view(np.int64)
    assert totals.tolist() == (np.array(sample["totals"]) * [1, 0, 1, 1]).tolist()
