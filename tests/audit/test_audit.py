import json
import shutil
import sqlite3
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.audit.spending import LogSpending
from blindtune.audit.verification import audit_log
from blindtune.crypto.hash_chain import GENESIS_HASH, compute_entry_hash
from blindtune.crypto.redaction import SALT_SIZE, redact_payload
from blindtune.privacy.planner import SiteBudget
from blindtune.protocol import records
from blindtune.protocol.messages import COHORT_CLASS_COUNT, DatasetProfile, Scope, SiteProfile
from blindtune.schema.study import Outcome
from blindtune.site.ledger import entries
from blindtune.site.ledger.file import LedgerFile
from blindtune.store.archive import iterate_log_entries, restore_log
from blindtune.store.interface import StorageError
from blindtune.store.log_file import LogFile, chain_payloads
from tests.support.ledgers import read_ledger_entries
from tests.support.stepped_campaign import SteppedCampaign


class Forgery:
    """An editable copy of the campaign. `run_audit` recomputes the log's whole chain."""

    def __init__(self, campaign, directory):
        self.directory = directory
        log_entries = iterate_log_entries(campaign.log_path)
        self.records = [records.decode_record(entry.payload) for entry in log_entries]
        ledger_path = campaign.data_directory / "ledger.sqlite"
        self.entries = read_ledger_entries(ledger_path)
        with LedgerFile(ledger_path) as file:
            self.owner = file.owner

    def find_event(self, event_type):
        """Return the log index and the event of the first record of a type."""
        return next(
            (index, record.event)
            for index, record in enumerate(self.records, 1)
            if isinstance(record.event, event_type)
        )

    def edit_event(self, index, **fields):
        record = self.records[index - 1]
        self.records[index - 1] = replace(record, event=replace(record.event, **fields))

    def insert_event(self, index, event):
        self.records.insert(index - 1, replace(self.records[index - 2], event=event))

    def run_audit(self, **options):
        shutil.rmtree(self.directory, ignore_errors=True)
        self.directory.mkdir()
        log_path, ledger_path = self.directory / "log.sqlite", self.directory / "ledger.sqlite"
        payloads = [records.encode_record(record.time, record.event) for record in self.records]
        with closing(LogFile(log_path, is_writable=True)) as log:
            log.insert_entries(chain_payloads(GENESIS_HASH, 1, payloads))
        with LedgerFile(ledger_path, self.owner) as file:
            file.append_entries(list(map(entries.encode_entry, self.entries)), is_durable=False)
        return audit_log(log_path, ledger_path, **options)


@pytest.fixture
def forgery(campaign, tmp_path):
    return Forgery(campaign, tmp_path / "forgery")


def list_findings(report):
    return [(item.check, item.first_index, item.last_index) for item in report.findings]


def run_command(log_path, campaign, *options):
    command = [sys.executable, "-m", "blindtune", "audit", log_path, *options]
    command += ["--data-directory", campaign.data_directory]
    return subprocess.run(command, capture_output=True, text=True)


def test_honest_campaign_passes(campaign, forgery):
    result = run_command(campaign.log_path, campaign, "--json")
    report = json.loads(result.stdout)
    assert (result.returncode, report["findings"]) == (0, [])
    assert report["release_count"] == report["site_release_count"] > 30
    assert report["smallest_cohort_size"] == 3
    # Each evaluation costs (1 / 1000 records) ** 2 / (2 * 0.25 ** 2).
    assert report["log_rho"] == pytest.approx(report["release_count"] * 8e-6, rel=1e-3)
    assert report["ledger_rho"] == report["log_rho"]
    # Each also costs an exposure of (weight / 0.25) ** 2, at a weight of 1/1024.
    exposure = pytest.approx(report["split_release_count"] / 256**2)
    assert report["split_release_count"] == report["release_count"]
    assert report["exposure"] == {"default": {"ledger": exposure, "log": exposure, "budget": 50}}
    assert forgery.run_audit().findings == []


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE entries SET payload = x'c1' WHERE entry_index = 7",
        "UPDATE entries SET payload = 'text' WHERE entry_index = 7",
        "DELETE FROM entries WHERE entry_index = 7",
    ],
)
def test_command_names_a_record_that_breaks_the_chain(campaign, tmp_path, statement):
    log_path = shutil.copy(campaign.log_path, tmp_path)
    with closing(sqlite3.connect(log_path, isolation_level=None)) as connection:
        connection.execute(statement)
    result = run_command(log_path, campaign)
    assert result.returncode == 1
    assert "FAILED    [chain] record 7:" in result.stdout


def test_any_changed_record_is_named_although_the_chain_was_recomputed(forgery):
    for index in range(1, forgery.run_audit().witnessed_index + 1):
        original = forgery.records[index - 1]
        forgery.records[index - 1] = replace(original, time=original.time + 1e-3)
        assert list_findings(forgery.run_audit()) == [("ledger", index, index)]
        forgery.records[index - 1] = original


def test_changed_total_is_named(forgery):
    index, release = forgery.find_event(records.RoundReleased)
    forgery.edit_event(index, totals=release.totals + np.uint64(1))
    assert list_findings(forgery.run_audit()) == [("ledger", index, index)]


def test_change_without_a_witnessed_hash_is_narrowed_to_a_range(forgery):
    forgery.entries = [
        replace(entry, update=replace(entry.update, hash_prefixes=b""))
        if isinstance(entry, entries.UpdateReceived)
        else entry
        for entry in forgery.entries
    ]
    index, _ = forgery.find_event(records.RoundCommitted)
    forgery.edit_event(index, commitments=b"")
    [(check, first_index, last_index)] = list_findings(forgery.run_audit())
    assert check == "ledger"
    assert 1 < first_index <= index <= last_index < len(forgery.records)


def test_truncated_log_fails_unless_it_is_declared_older(forgery):
    seen_index = forgery.run_audit().witnessed_index
    del forgery.records[10:]
    assert list_findings(forgery.run_audit()) == [("ledger", 11, seen_index)]
    assert forgery.run_audit(allow_older_log=True).findings == []


def repeat_release(forgery):
    index, release = forgery.find_event(records.RoundReleased)
    forgery.insert_event(index + 1, release)
    return "P1", index + 1, "has ended already"


def repeat_commit(forgery):
    index, commit = forgery.find_event(records.RoundCommitted)
    forgery.insert_event(index + 1, commit)
    return "P1", index + 1, "after a committed one"


def release_before_commit(forgery):
    index, commit = forgery.find_event(records.RoundCommitted)
    release = replace(forgery.find_event(records.RoundReleased)[1], round_id=commit.round_id)
    forgery.insert_event(index, release)
    return "P1", index, "before its commit"


def release_outside_the_scope(forgery):
    index, release = forgery.find_event(records.RoundReleased)
    for position, record in enumerate(forgery.records[:index], 1):
        if (
            isinstance(record.event, records.RoundCommitted)
            and record.event.round_id == release.round_id
        ):
            forgery.edit_event(position, withheld_classes=2**COHORT_CLASS_COUNT - 1)
    return "P1", index, "releases an uncommitted evaluation"


def shrink_cohorts(forgery):
    index, event = forgery.find_event(records.RoundPlanned)
    forgery.edit_event(index, plan=replace(event.plan, cohorts=b"\x00" * len(event.plan.cohorts)))
    return "P1", index, "fewer than K"


def shrink_survivors(forgery):
    index, _ = forgery.find_event(records.RoundCommitted)
    forgery.edit_event(index, survivors=b"\x03")
    return "P1", index, "fewer survivors"


def forge_signature(forgery):
    index, commit = forgery.find_event(records.RoundCommitted)
    forgery.edit_event(index, signatures=commit.signatures[:-64] + commit.signatures[:64])
    return "P1", index, "did not sign"


def change_settings(forgery):
    index, started = forgery.find_event(records.TrialsStarted)
    forgery.edit_event(index, codes=started.codes / 2)
    return "P1", forgery.find_event(records.RoundPlanned)[0], "digest does not match"


def restart_trials(forgery):
    index, _ = forgery.find_event(records.RoundReleased)
    forgery.insert_event(index + 1, forgery.find_event(records.TrialsStarted)[1])
    return "P3", index + 1, "starts again"


def close_released_evaluations(forgery):
    index, release = forgery.find_event(records.RoundReleased)
    closure = records.EvaluationsClosed(release.evaluation_ids, Outcome.ABANDONED)
    forgery.insert_event(index + 1, closure)
    return "P3", index + 1, "is not open"


def complete_first_rung(forgery):
    index, release = forgery.find_event(records.RoundReleased)
    forgery.edit_event(index, outcomes=np.full_like(release.outcomes, Outcome.COMPLETED))
    return "P3", index, "does not allow"


def repeat_decision(forgery):
    index, decision = forgery.find_event(records.TrialsDecided)
    forgery.insert_event(index + 1, decision)
    return "P3", index + 1, "is not waiting"


def lower_split_weights(forgery):
    index, event = forgery.find_event(records.RoundPlanned)
    forgery.edit_event(index, plan=replace(event.plan, split_weights=event.plan.split_weights / 2))
    return "format", index, "split_weights must be"


def refer_to_unknown_study(forgery):
    index, started = forgery.find_event(records.TrialsStarted)
    forgery.edit_event(index, study_indices=started.study_indices + 5)
    return "format", index, "TrialsStarted"


@pytest.mark.parametrize(
    "tamper",
    [
        repeat_release,
        repeat_commit,
        release_before_commit,
        release_outside_the_scope,
        shrink_cohorts,
        shrink_survivors,
        forge_signature,
        change_settings,
        restart_trials,
        close_released_evaluations,
        complete_first_rung,
        repeat_decision,
        lower_split_weights,
        refer_to_unknown_study,
    ],
)
def test_rules_need_no_witness(forgery, tamper):
    forgery.entries = []
    check, index, expected = tamper(forgery)
    report = forgery.run_audit()
    assert list_findings(report) == [(check, index, index)]
    assert expected in report.findings[0].message


def test_decision_other_than_the_one_sent_is_named(forgery):
    index, decision = forgery.find_event(records.TrialsDecided)
    swapped = Outcome.PROMOTED.value + Outcome.PRUNED.value - decision.outcomes
    forgery.edit_event(index, outcomes=swapped)
    assert list_findings(forgery.run_audit()) == [("ledger", index, index), ("P3", index, index)]


@pytest.mark.parametrize(
    ("entry_type", "fields", "expected"),
    [
        (entries.PlanAccepted, {"plan_digest": bytes(32)}, "accepted another plan"),
        (entries.RoundConfirmed, {"survivors": b"\x01"}, "confirmed other survivors"),
        (entries.RoundConfirmed, {"scope": Scope(1)}, "confirmed another scope"),
        (
            entries.EvaluationsCharged,
            {"evaluation_ids": np.zeros(0, np.int64), "costs": np.zeros(0)},
            "without a charge",
        ),
        (
            entries.ExposureCharged,
            {"evaluation_ids": np.zeros(0, np.int64), "charges": np.zeros(0)},
            "without its exposure charge",
        ),
    ],
)
def test_log_must_agree_with_what_the_site_did(forgery, entry_type, fields, expected):
    forgery.entries = [
        replace(entry, **fields) if isinstance(entry, entry_type) else entry
        for entry in forgery.entries
    ]
    [finding] = forgery.run_audit().findings
    assert expected in finding.message


@pytest.mark.parametrize(("rho", "exposure", "check"), [(1e-4, 50.0, "P2"), (1.0, 6e-5, "P0")])
def test_spending_above_a_budget_fails(forgery, rho, exposure, check, monkeypatch):
    dataset = DatasetProfile(SiteBudget(rho, 1000, 0.2), exposure)
    profile = SiteProfile(None, 0, {"default": dataset})
    monkeypatch.setattr(LogSpending, "find_profile", lambda self, log_index: profile)
    assert list_findings(forgery.run_audit()) == [(check, None, None)] * 2


def test_a_ledger_must_have_the_sums_of_the_rounds_that_it_lacks(forgery):
    lost_types = entries.PlanAccepted | entries.ExposureCharged
    forgery.entries = [entry for entry in forgery.entries if not isinstance(entry, lost_types)]
    assert list_findings(forgery.run_audit()) == [("P2", None, None), ("P0", None, None)]


def test_log_of_another_consortium_is_recognized(forgery):
    forgery.owner = forgery.owner._replace(identity_key=bytes(32))
    assert "the roster lacks this site" in forgery.run_audit().findings[0].message


def list_disclosed_sites(payloads):
    events = [records.decode_record(payload).event for payload in payloads]
    return {
        site_index
        for event in events
        if isinstance(event, records.SitesJoined)
        for site_index, profile in zip(event.site_indices, event.profiles, strict=True)
        if profile != SiteProfile(None, 0)
    }


def test_an_exported_log_has_no_profile_of_another_site(campaign):
    path = campaign.get_site_log_path("alder")
    assert list_disclosed_sites(entry.payload for entry in iterate_log_entries(path)) == {0}
    result, expected = (run_command(item, campaign, "--json") for item in (path, campaign.log_path))
    assert (result.returncode, result.stdout) == (0, expected.stdout)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its hash chain covers the profiles")
def test_an_export_omits_the_profiles_that_an_earlier_release_logged():
    path = Path(__file__).parents[1] / "stored_formats/version_3/log.sqlite"
    payloads = (redact_payload(entry.payload, [0]) for entry in iterate_log_entries(path))
    assert list_disclosed_sites(payloads) == {0}


def test_an_export_keeps_the_profiles_that_the_hashes_of_an_earlier_release_cover():
    path = Path(__file__).parents[1] / "stored_formats/version_3/log.sqlite"
    entry_hash, disclosed_sites = GENESIS_HASH, set()
    for entry in iterate_log_entries(path):
        payload = redact_payload(entry.payload, [0])
        entry_hash = compute_entry_hash(entry_hash, entry.index, payload)
        assert (payload, entry_hash) == (entry.payload, entry.entry_hash)
        disclosed_sites |= list_disclosed_sites([payload])
    assert disclosed_sites > {0}


def test_an_export_for_another_site_fails_the_audit(campaign):
    result = run_command(campaign.get_site_log_path("birch"), campaign)
    assert result.returncode == 1 and "export with --site alder" in result.stdout


@pytest.mark.parametrize("options", [{}, {"allow_lost_entries": True}])
def test_an_export_for_a_site_is_not_restored(campaign, tmp_path, options):
    with pytest.raises(StorageError, match="export for one site"):
        restore_log(campaign.get_site_log_path("alder"), tmp_path / "refused", **options)
    assert restore_log(campaign.log_path, tmp_path / "restored")


@pytest.mark.parametrize("kept_site_indices", [(), (0,), range(4)])
def test_the_hash_covers_every_bit_of_a_record_with_or_without_redaction(
    forgery, kept_site_indices
):
    _, joined = forgery.find_event(records.SitesJoined)
    salts = [bytes(SALT_SIZE)]
    for event in (
        records.SitesJoined([0, 1], joined.sessions[:1] * 2, joined.profiles[:1] * 2, salts * 2),
        records.ChargesReported(0, {"default": {1: 0.5}}, np.arange(2), {0: 0.5}, salts, {2: 0.5}),
    ):
        payload = records.encode_record(1.0, event)
        expected_hash = compute_entry_hash(GENESIS_HASH, 1, payload)
        payload = redact_payload(payload, kept_site_indices)
        assert compute_entry_hash(GENESIS_HASH, 1, payload) == expected_hash
        for bit in range(8 * len(payload)):
            damaged = (int.from_bytes(payload) ^ 1 << bit).to_bytes(len(payload))
            assert compute_entry_hash(GENESIS_HASH, 1, damaged) != expected_hash


def test_an_export_omits_the_charges_that_another_site_reported(tmp_path):
    campaign = SteppedCampaign()
    campaign.create_study()
    campaign.run_until(lambda: campaign.sites[1].running, is_training=False)
    for agent in campaign.sites:
        agent.fail_attempts()
    campaign.run_to_end()
    campaign.payloads = [redact_payload(payload, [0]) for payload in campaign.payloads]
    events = [records.decode_record(payload).event for payload in campaign.payloads]
    reports = [event for event in events if isinstance(event, records.ChargesReported)]
    assert len(reports) == 6
    assert {item.site_index for item in reports if item.rho_accounts or item.study_rho} == {0}
    salts = [salt for event in events for salt in getattr(event, "salts", ())]
    assert len(set(salts)) == 12  # Equal values have different digests.
    assert campaign.run_audit(campaign.sites[0], tmp_path).findings == []
