"""Writes samples of the stored formats from a real campaign that is cut off in mid-study.

Run `python -m tests.stored_formats.create_samples DIRECTORY` when a format gets a new version.
Never rewrite a directory that a release has shipped.
"""

import json
import shutil
import sqlite3
import sys
import tempfile
from contextlib import closing
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from blindtune.coordinator.runtime.snapshot import capture_snapshot, write_snapshot
from blindtune.coordinator.runtime.snapshot_archive import FileArchive, capture_ended_studies
from blindtune.coordinator.runtime.state_loader import ARCHIVE_DIRECTORY_NAME
from blindtune.coordinator.state.campaign import CampaignState
from blindtune.deployment.kit_files import load_manifest
from blindtune.deployment.kits import load_site_kit
from blindtune.protocol.roster import build_roster, set_format_version
from blindtune.protocol.roster_changes import change_roster
from blindtune.protocol.roster_file import decode_signed_roster, sign_roster
from blindtune.site.ledger.entries import encode_entry
from blindtune.site.ledger.file import LedgerFile
from blindtune.site.ledger.store import create_ledger_owner, restore_ledger_state
from blindtune.store.archive import back_up_log, iterate_log_entries
from tests.simulation.simulation_support import create_study_table, run_command, write_scenario
from tests.stored_formats.create_record_samples import write_record_samples
from tests.stored_formats.summaries import summarize_ledger, summarize_state


def write_snapshot_and_archive(target, entries):
    state = CampaignState()
    for entry in entries:
        state.apply_payload(entry.payload)
    state.archive = archive = FileArchive(target / ARCHIVE_DIRECTORY_NAME, target / "log.sqlite")
    (ended,) = capture_ended_studies(state)
    state.archive_studies({ended.study.index: archive.write_study(ended)})
    state.archive_entry_hashes(state.log_index // 2)
    write_snapshot(target / "snapshot.npz", capture_snapshot(state))


def write_extended_roster(target):
    """A roster has the lowest format with its fields, so the campaign's has format 1."""
    content = (Path(__file__).parent / "version_2/roster_with_datasets.json").read_bytes()
    key = Ed25519PrivateKey.from_private_bytes(bytes(32))
    roster = decode_signed_roster(content, key.public_key(), "sample")
    roster = set_format_version(replace(roster, non_splitting_sites=(roster.sites[0].name,)))
    (target / "roster_with_datasets.json").write_bytes(sign_roster(roster, key))


def write_rosters_with_predecessors(target):
    """`predecessors` is a field of each named dataset, or else of the roster."""
    key = Ed25519PrivateKey.from_private_bytes(bytes(32))
    keys = [bytes([index]) * 32 for index in range(5)]
    for name, members in {"default": None, "named": {"ct": range(4)}}.items():
        roster = build_roster("sample", list("abcd"), keys[:4], dataset_members=members)
        roster = change_roster(roster, revoked_indices=[1], added_keys={"b": keys[4]})
        (target / f"roster_with_predecessors_{name}.json").write_bytes(sign_roster(roster, key))


def create_samples(target, scratch):
    studies = [
        create_study_table("finished", trial_count=12, sampler="gaussian_process"),
        create_study_table("running", trial_count=5000, concurrent_trials=150, seconds_per_epoch=1),
    ]
    scenario = write_scenario(scratch, time_limit_seconds=15, studies=studies)
    run_command("simulate", scenario, "--output-directory", scratch / "out", expected_exit_code=1)
    run = scratch / "out" / "run"
    kit_directory = run / "consortium" / "kits" / "sites" / "site-0"
    target.mkdir(exist_ok=True)  # It can have `records.json`.
    shutil.copy(kit_directory / "roster.json", target)
    back_up_log(run / "data" / "replica-0", target / "log.sqlite")

    entries, state = list(iterate_log_entries(target / "log.sqlite")), CampaignState()
    snapshot_index = 0
    for entry in entries:
        state.apply_payload(entry.payload)
        has_commit = any(logged.commit for logged in state.rounds.values())
        if has_commit and len(state.waiting) and entry.index < 0.8 * len(entries):
            snapshot_index = entry.index
    write_snapshot_and_archive(target, entries[:snapshot_index])
    write_extended_roster(target)
    write_rosters_with_predecessors(target)
    write_record_samples(target)

    ledger_path = run / "data" / "site-0" / "ledger.sqlite"
    with LedgerFile(
        ledger_path, create_ledger_owner(load_site_kit(kit_directory).roster, 0)
    ) as file:
        ledger = restore_ledger_state(file)[0]
        file.append_entries([], encode_entry(ledger.create_checkpoint()), is_durable=True)
    with closing(sqlite3.connect(ledger_path)) as connection:
        connection.execute("VACUUM INTO ?", [str(target / "ledger.sqlite")])
    expected = {
        "roster_key": load_manifest(kit_directory).roster_key.hex(),
        "state": summarize_state(state),
        "ledger": summarize_ledger(ledger),
    }
    (target / "expected.json").write_text(json.dumps(expected, indent=2) + "\n")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch_directory:
        create_samples(Path(sys.argv[1]), Path(scratch_directory))
