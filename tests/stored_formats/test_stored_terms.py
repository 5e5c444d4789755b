"""A trial continues under a new roster only with equal terms, also after an upgrade."""

import shutil
from pathlib import Path

import pytest

from blindtune.coordinator.state.campaign import CampaignState
from blindtune.protocol import messages
from blindtune.site.ledger.state import LedgerState
from blindtune.store.archive import iterate_log_entries
from tests.support.ledgers import read_ledger_entries


@pytest.mark.parametrize(
    "directory",
    sorted(path.parent for path in Path(__file__).parent.glob("*/ledger.sqlite")),
    ids=lambda path: path.name,
)
def test_a_stored_ledger_has_the_terms_that_the_leader_sends(directory, tmp_path):
    for name in ("log.sqlite", "ledger.sqlite"):
        shutil.copy(directory / name, tmp_path)
    state, ledger = CampaignState(), LedgerState()
    for entry in iterate_log_entries(tmp_path / "log.sqlite", 0):
        state.apply_payload(entry.payload)
    for entry in read_ledger_entries(tmp_path / "ledger.sqlite"):
        ledger.apply_entry(entry)
    lead = messages.Lead(1, 0, 1, bytes(32), list(state.catalog.terms))
    sent_terms = messages.decode_coordinator_message(messages.encode_message(lead)).studies
    assert sent_terms and ledger.catalog.terms == sent_terms
