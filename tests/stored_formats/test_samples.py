"""Files that a release stored must open, whole, in every later release."""

import json
import shutil
from pathlib import Path

import msgspec
import numpy as np
import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from blindtune.audit.verification import audit_log
from blindtune.coordinator.runtime.state_loader import StateLoader
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.deployment.kit_files import load_roster
from blindtune.protocol.codec import encode_struct
from blindtune.protocol.records import decode_record
from blindtune.protocol.roster_file import decode_signed_roster, sign_roster
from blindtune.site.ledger.entries import decode_entry
from blindtune.site.ledger.state import LedgerState
from blindtune.site.ledger.store import create_ledger_owner, open_ledger
from blindtune.store.archive import iterate_log_entries, restore_log
from tests.stored_formats.create_record_samples import TYPE_NAMES
from tests.stored_formats.summaries import summarize_ledger, summarize_state
from tests.support.ledgers import read_ledger_entries


@pytest.fixture(
    params=sorted(path.parent.name for path in Path(__file__).parent.glob("*/expected.json"))
)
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


def assert_signature_is_kept(stored_content, signed_content):
    stored = json.loads(stored_content)
    assert json.loads(signed_content) == {
        "roster": stored["content"],
        "signature": stored["signature"],
    }


def test_version_3_roster_keeps_its_signature_and_fields():
    content = (Path(__file__).parent / "version_3/roster_with_datasets.json").read_bytes()
    key = Ed25519PrivateKey.from_private_bytes(bytes(32))
    roster = decode_signed_roster(content, key.public_key(), "sample")
    assert (roster.format_version, roster.non_splitting_sites) == (3, (roster.sites[0].name,))
    assert_signature_is_kept(content, sign_roster(roster, key))


@pytest.mark.parametrize("name", ["default", "named"])
def test_version_4_roster_keeps_its_signature_and_predecessors(name):
    path = Path(__file__).parent / f"version_4/roster_with_predecessors_{name}.json"
    key = Ed25519PrivateKey.from_private_bytes(bytes(32))
    roster = decode_signed_roster(path.read_bytes(), key.public_key(), "sample")
    assert (roster.format_version, roster.datasets[0].predecessors) == (4, ((4, 1),))
    assert_signature_is_kept(path.read_bytes(), sign_roster(roster, key))


def test_log_restores_and_replays(samples, expected, tmp_path):
    restore_log(samples / "log.sqlite", tmp_path / "restored")
    assert replay_log(tmp_path / "restored", CampaignState()) == expected["state"]


async def test_only_a_current_snapshot_is_used_and_continues_with_the_log(
    samples, expected, request, caplog
):
    loader = StateLoader(samples, samples / "log.sqlite")
    await loader.reset_state()
    is_current = request.node.callspec.params["samples"] == "version_6"
    assert (loader.state.log_index > 0) == is_current
    assert ("format_version" in caplog.text) != is_current
    assert replay_log(samples / "log.sqlite", loader.state) == expected["state"]
    replay_log(samples / "log.sqlite", replayed := CampaignState())
    assert loader.state.get_hash_prefixes(0) == replayed.get_hash_prefixes(0)
    for study, expected_study in zip(loader.state.studies, replayed.studies, strict=True):
        history = study.read_recommendations()  # An archived study has only the last in memory.
        assert replace(study.progress, recommendations=history) == expected_study.progress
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
        if stored[:1] in (["Update"], ["Plan"]):  # A message is encoded as a list of its fields.
            current = current[: len(stored)]
        for stored_item, current_item in zip(stored, current, strict=True):
            assert_fields_are_kept(stored_item, current_item)
    else:
        np.testing.assert_equal(current, stored)


def read_record_samples(version):
    return json.loads((Path(__file__).parent / version / "records.json").read_text())


def test_every_record_type_has_a_sample():
    samples = read_record_samples("version_6")
    assert {kind: set(payloads) for kind, payloads in samples.items()} == TYPE_NAMES


@pytest.mark.parametrize("version", [f"version_{number}" for number in range(2, 7)])
@pytest.mark.parametrize(("kind", "decode"), [("log", decode_record), ("ledger", decode_entry)])
def test_every_record_sample_decodes_whole(version, kind, decode):
    for payload in map(bytes.fromhex, read_record_samples(version)[kind].values()):
        stored, current = map(msgspec.msgpack.decode, (payload, encode_struct(decode(payload))))
        assert_fields_are_kept(stored, current)
