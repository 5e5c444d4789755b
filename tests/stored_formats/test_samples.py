"""Files that a release stored must open, whole, in every later release."""

import json
import shutil
from pathlib import Path

import msgspec
import numpy as np
import pytest

from blindtune.audit.verification import audit_log
from blindtune.coordinator.runtime.snapshot import read_snapshot
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.deployment.kit_files import load_roster
from blindtune.protocol.codec import encode_struct
from blindtune.protocol.records import decode_record
from blindtune.site.ledger.entries import decode_entry
from blindtune.site.ledger.state import LedgerState
from blindtune.site.ledger.store import create_ledger_owner, open_ledger
from blindtune.store.archive import iterate_log_entries, restore_log
from tests.stored_formats.create_record_samples import TYPE_NAMES
from tests.stored_formats.summaries import summarize_ledger, summarize_state
from tests.support.ledgers import read_ledger_entries


@pytest.fixture(params=["version_1", "version_2"])
def samples(request, tmp_path):
    return shutil.copytree(Path(__file__).parent / request.param, tmp_path / "samples")


@pytest.fixture
def expected(samples):
    return json.loads((samples / "expected.json").read_text())


@pytest.fixture
def roster(samples, expected):
    return load_roster(samples, bytes.fromhex(expected["roster_key"]))


def replay_log(path, state):
    for entry in iterate_log_entries(path, state.log_index):
        state.apply_payload(entry.payload)
    return summarize_state(state)


def test_roster_keeps_its_signature_and_digest(roster, expected):
    assert roster.digest.hex() == expected["state"]["roster_digest"]


def test_log_restores_and_replays(samples, expected, tmp_path):
    restore_log(samples / "log.sqlite", tmp_path / "restored")
    assert replay_log(tmp_path / "restored", CampaignState()) == expected["state"]


def test_snapshot_continues_with_the_log(samples, expected):
    state = read_snapshot(samples / "snapshot.npz")
    assert 0 < state.log_index < expected["state"]["log_index"]
    assert replay_log(samples / "log.sqlite", state) == expected["state"]


def test_snapshot_restores_what_the_log_gives_at_its_index(samples):
    restored, replayed = read_snapshot(samples / "snapshot.npz"), CampaignState()
    for entry in iterate_log_entries(samples / "log.sqlite"):
        if entry.index <= restored.log_index:
            replayed.apply_payload(entry.payload)
    np.testing.assert_equal(restored.trials.trial_number, replayed.trials.trial_number)
    for study, expected_study in zip(restored.studies, replayed.studies, strict=True):
        assert study.progress == expected_study.progress
        np.testing.assert_equal(study.trials.cohorts, expected_study.trials.cohorts)


async def test_ledger_opens_from_its_checkpoint_and_from_its_entries(samples, expected, roster):
    async with open_ledger(samples, create_ledger_owner(roster, 0)) as ledger:
        assert summarize_ledger(ledger.state) == expected["ledger"]
    replayed = LedgerState()
    for entry in read_ledger_entries(samples / "ledger.sqlite"):
        replayed.apply_entry(entry)
    assert summarize_ledger(replayed) == expected["ledger"]


def test_log_and_ledger_pass_the_audit(samples, expected):
    report = audit_log(samples / "log.sqlite", samples / "ledger.sqlite", allow_older_log=False)
    assert (report.findings, report.release_count) == ([], expected["state"]["release_count"])


def assert_fields_are_kept(stored, current):
    """`current` may have further fields."""
    if isinstance(stored, dict):
        for key, value in stored.items():
            assert_fields_are_kept(value, current[key])
    elif isinstance(stored, list):
        if stored[:1] == ["Update"]:  # A message is encoded as a list of its fields.
            current = current[: len(stored)]
        for stored_item, current_item in zip(stored, current, strict=True):
            assert_fields_are_kept(stored_item, current_item)
    else:
        np.testing.assert_equal(current, stored)


@pytest.mark.parametrize(("kind", "decode"), [("log", decode_record), ("ledger", decode_entry)])
def test_every_record_type_has_a_sample_that_decodes_whole(kind, decode):
    samples = json.loads(Path(__file__).with_name("version_2").joinpath("records.json").read_text())
    assert samples[kind].keys() == TYPE_NAMES[kind]
    for payload in map(bytes.fromhex, samples[kind].values()):
        stored, current = map(msgspec.msgpack.decode, (payload, encode_struct(decode(payload))))
        assert_fields_are_kept(stored, current)
