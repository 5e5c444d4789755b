"""A site's later contributions to a round's evaluations survive a restart and an upgrade."""

import msgspec
import numpy as np
import pytest

from blindtune.site.ledger.entries import PlanAccepted, encode_entry
from blindtune.site.ledger.file import LedgerFile, LedgerOwner
from blindtune.site.ledger.state import LedgerState
from blindtune.site.ledger.store import restore_ledger_state


def convert_to_format_5(checkpoint):
    """It had one flag per round instead of the ids."""
    fields = msgspec.msgpack.decode(checkpoint)
    del fields["late_trial_limits"]
    for round_id, planned in fields["planned_rounds"].items():
        del planned["superseded_ids"], planned["scope"]
        planned["is_superseded"] = round_id == 1
    return msgspec.msgpack.encode(fields)


@pytest.mark.parametrize("convert_checkpoint", [bytes, convert_to_format_5])
def test_a_restored_ledger_has_the_superseded_evaluations(convert_checkpoint, tmp_path):
    state, entries = LedgerState(), []
    for round_id, ids in ((1, np.array([8, 16])), (2, np.array([16]))):
        entries.append(PlanAccepted(round_id, bytes(32), True, ids, True, ids))
        state.apply_entry(entries[-1])
    checkpoint = convert_checkpoint(encode_entry(state.create_checkpoint()))
    owner = LedgerOwner("consortium", "site", 0, bytes(32))
    with LedgerFile(tmp_path / "ledger.sqlite", owner) as file:
        file.append_entries(list(map(encode_entry, entries)), checkpoint, is_durable=False)
        planned = restore_ledger_state(file)[0].rounds.planned
    assert [item.superseded_ids.tolist() for item in planned.values()] == [[16], []]
