"""From the sites' reports to `study failures`."""

import numpy as np
import pytest

from blindtune.client import Client
from blindtune.coordinator.leader.failure_recorder import FailureRecorder
from blindtune.coordinator.runtime.snapshot import capture_snapshot, restore_snapshot
from blindtune.crypto.hash_chain import GENESIS_HASH, compute_entry_hash
from blindtune.crypto.redaction import redact_payload
from blindtune.protocol import records
from blindtune.protocol.messages import NO_IDS, Decline, DeclineReason, Ready
from blindtune.protocol.messages.tracebacks import Traceback
from blindtune.schema.study import Outcome
from tests.api.campaign import build_spec
from tests.api.names import MARKUP_NAME, SITE_NAMES


class Leader:
    """Logs what a recorder makes of reports about the 5 open evaluations of `MARKUP_NAME`."""

    def __init__(self, cluster):
        self._cluster, self._replica = cluster, cluster.replicas[-1]
        self._replica.apply_entries()
        self.state = self._replica.state
        self.recorder = FailureRecorder(self.state)
        self.ids = self.state.evaluations.evaluation_ids.copy()

    def log_events(self, events):
        for event in events:
            self._cluster.append_event(event)
        self._replica.apply_entries()
        return events

    def report(self, site_index, message):
        self.recorder.handle_message(site_index, message)
        return self.log_events(self.recorder.collect_events())

    def close_evaluations(self, ids, outcome, has_failed=False):
        log_index = self.state.log_index
        self.log_events([records.EvaluationsClosed(ids, outcome, has_failed)])
        self.recorder.record_abandonments(log_index)
        return self.log_events(self.recorder.collect_events())


@pytest.fixture
def leader(cluster, campaign):
    return Leader(cluster)


def list_site_counts(failures):
    return {item.cause: item.site_counts for item in failures.causes}


def test_failures_have_their_sites_and_settings_once(cluster, campaign, leader, client):
    failure = Decline(leader.ids[1:3], DeclineReason.TRAINER_FAILURE)
    leader.report(9, failure)
    leader.report(2, Decline(leader.ids[2:3], DeclineReason.TRAINER_FAILURE))
    assert Leader(cluster).report(9, failure) == []

    failures = client.list_failures(MARKUP_NAME)
    assert list_site_counts(failures) == {"trainer_failure": {SITE_NAMES[9]: 2, SITE_NAMES[2]: 1}}
    assert [(item.trial, item.epochs, item.sites) for item in failures.evaluations] == [
        (62, 1, [SITE_NAMES[2], SITE_NAMES[9]]),
        (61, 1, [SITE_NAMES[9]]),
    ]
    assert failures.evaluations[1].params == campaign.params[MARKUP_NAME][61]
    latest = client.list_failures(MARKUP_NAME, evaluation_count=1)
    assert (latest.evaluation_count, latest.evaluations) == (2, failures.evaluations[:1])
    assert client.list_failures("chest").causes == []
    assert restore_snapshot(capture_snapshot(leader.state)).failures == leader.state.failures


def test_only_an_abandonment_without_failures_makes_running_sites_unfinished(leader, client):
    leader.report(4, Ready(NO_IDS, leader.ids[:4]))
    leader.report(5, Ready(NO_IDS, leader.ids[:4]))
    leader.report(6, Ready(NO_IDS, leader.ids[:4]))
    leader.report(5, Ready(leader.ids[:1], leader.ids[1:4]))
    leader.recorder.handle_disconnect(6)

    assert leader.close_evaluations(leader.ids[1:2], Outcome.CANCELLED) == []
    assert leader.close_evaluations(leader.ids[2:3], Outcome.ABANDONED, has_failed=True) == []
    leader.close_evaluations(leader.ids[:1], Outcome.ABANDONED)

    (item,) = client.list_failures(MARKUP_NAME).evaluations
    assert (item.trial, item.cause, item.sites) == (60, "unfinished", [SITE_NAMES[4]])


def test_a_declined_study_is_logged_once_and_hidden_from_other_sites(leader, client):
    (event,) = leader.report(3, Decline(leader.ids, DeclineReason.BUDGET))
    assert leader.report(3, Decline(leader.ids[1:], DeclineReason.BUDGET)) == []
    assert leader.report(4, Decline(leader.ids, DeclineReason.BUDGET_RESERVED)) == []
    leader.report(4, Decline(leader.ids, DeclineReason.POLICY))

    failures = client.list_failures(MARKUP_NAME)
    expected_counts = {"policy": {SITE_NAMES[4]: 1}, "budget": {SITE_NAMES[3]: 1}}
    assert (list_site_counts(failures), failures.evaluations) == (expected_counts, [])
    payload = records.encode_record(1.0, event)
    redacted = redact_payload(payload, {4})
    assert records.decode_record(redacted).event.causes == {}
    assert redact_payload(payload, {3}) == payload
    hashes = {compute_entry_hash(GENESIS_HASH, 1, item) for item in (payload, redacted)}
    assert len(hashes) == 1


def test_a_study_keeps_only_its_latest_failures(leader, client, monkeypatch):
    monkeypatch.setattr("blindtune.coordinator.state.failures.MAX_EVALUATION_COUNT", 3)
    for evaluation_id in leader.ids:
        leader.report(1, Decline(np.array([evaluation_id]), DeclineReason.TRAINER_FAILURE))

    assert [item.trial for item in client.list_failures(MARKUP_NAME).evaluations] == [64, 63, 62]


def test_only_the_owner_and_operators_read_tracebacks(cluster, campaign, client, run_command):
    client.create_study(build_spec("own"))
    creation_id = cluster.replicas[-1].state.studies_by_name["own"].terms.creation_id
    for replica in cluster.replicas:
        replica.shared_tracebacks[1] = [
            Traceback("own", creation_id, 7, 3, "[red]KeyError\x1b[2J\nsecond line"),
            Traceback("own", b"restored", 8, 3, "of a lost study"),
        ]

    output = run_command("study", "failures", "own")
    assert f"Shared by {SITE_NAMES[1]}: trial 7, epochs = 3" in output
    assert "  [red]KeyError\\x1b[2J\n  second line" in output
    assert "lost study" not in output
    for name, expected_count in (("operator", 1), ("viewer", 0)):
        with Client(cluster.kits[name]) as reader:
            assert len(reader.list_failures("own").tracebacks) == expected_count


def test_the_command_lists_causes_and_settings(campaign, leader, run_command):
    assert "No site has failed" in run_command("study", "failures", "chest")
    leader.report(9, Decline(leader.ids, DeclineReason.TRAINER_FAILURE))

    output = run_command("study", "failures", MARKUP_NAME, "--count", 2)

    assert f"{SITE_NAMES[9]} (5)" in output
    assert f'"batch_size": {campaign.params[MARKUP_NAME][64]["batch_size"]},' in output
    assert "and 3 earlier ones" in output
