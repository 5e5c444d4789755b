"""Quotas, failure reports, webhooks and site reports on three replicas, whose leader is killed."""

import json
import signal

import pytest

from blindtune.client import Client, StudySpec
from blindtune.schema.api import StudyConflictError
from tests.end_to_end.replicated import SITE_NAMES, ReplicatedDeployment, poll_until
from tests.support.webhook_receiver import SECRET, SECRET_PATH, WebhookReceiver

POLICY = """
epsilon = 8.0
validation_records = 100000
minimum_total_noise = 0.01

[trainers.linear]
function = "trainer:train"
settings = { x = { type = "float", low = 0.0, high = 1.0 } }
"""
# No health check tries the value at which all sites but "a" fail.
TRAINER = """
from pathlib import Path

def train(params, epochs, completed_epochs, checkpoint_directory):
    print("local score 0.987654")
    site_name = Path.cwd().name
    if params["x"] == 0.123 and site_name != "a":
        raise KeyError("patient 4711")
    (checkpoint_directory / "model").write_text(str(epochs))
    return params["x"] * (0.5 if site_name == "a" else 1)
"""


def build_spec(name, **fields):
    space = {"x": {"type": "float", "low": 0.0, "high": 1.0}}
    fields = {"trial_count": 4, "rung_epochs": (1, 2), "sampler": "random"} | fields
    return StudySpec(name=name, trainer="linear", search_space=space, **fields)


def test_every_feature_outlasts_the_leader(tmp_path):
    def run_site_command(site_name, *arguments):
        option = ("--data-directory", tmp_path / site_name / "data")
        return deployment.run_command("site", *arguments, *option)

    receiver = WebhookReceiver()
    options = ("--webhook", receiver.write_file(tmp_path / "webhook.toml", "stall_seconds = 1"))
    with receiver, ReplicatedDeployment(tmp_path, POLICY, TRAINER, options) as deployment:
        deployment.start_processes()
        client, operator = (
            deployment.client,
            deployment.enter_context(Client(deployment.operator_kit)),
        )
        operator.set_quota("researcher", budget_fraction=0.3, max_priority=2)
        receiver.choose_status = lambda event: 503 if event["type"] == "study.ended" else 200

        # The first leader logs the failures and the study's end, but cannot deliver that.
        enqueued = ({"x": 0.123}, {"x": 0.9})
        client.create_study(build_spec("first", enqueued=enqueued, baseline={"x": 0.5}))
        winner = client.wait_for_study("first", 0.1).recommendation
        failures = client.list_failures("first")
        failed = failures.evaluations[-1]
        assert (failed.params, failed.cause) == ({"x": 0.123}, "trainer_failure")
        assert len(failed.sites) >= 2 and "a" not in failed.sites
        site_name = failed.sites[0]
        (item,) = json.loads(run_site_command(site_name, "tracebacks", "--json"))
        assert failures.tracebacks == client.list_failures("first").tracebacks == []
        run_site_command(site_name, "share-traceback", item["id"], "--yes")
        poll_until(lambda: client.list_failures("first").tracebacks)
        poll_until(lambda: len(receiver.list_attempts("study.ended")) >= 2)

        deployment.kill_leader()

        receiver.choose_status = lambda event: 200
        poll_until(lambda: receiver.list_accepted("study.ended"))
        assert len({event_id for event_id, *_ in receiver.list_attempts("study.ended")}) == 1
        data = receiver.list_accepted("study.ended")[0]["data"]
        assert (data["study"], data["estimate"]) == ("first", winner.estimate)
        assert client.list_failures("first").evaluations == failures.evaluations
        output = deployment.run_command("study", "failures", "first")
        assert f"Shared by {site_name}" in output and "KeyError" in output
        assert "0.987654" not in output and "4711" not in output.replace('("patient 4711")', "")
        run_site_command(site_name, "withdraw-traceback", item["id"])
        poll_until(lambda: not client.list_failures("first").tracebacks)

        report = json.loads(run_site_command("a", "report", "first", "--json"))
        assert report["winner"]["means"] == {"score": pytest.approx(winner.params["x"] / 2)}
        assert report["baseline"]["means"] == {"score": 0.25}

        with pytest.raises(StudyConflictError, match=r"quota .*completed study 'first'"):
            client.create_study(build_spec("second", budget_fraction=0.3))
        with pytest.raises(StudyConflictError, match="max_priority = 2"):
            client.create_study(build_spec("second", priority=3))

        # A site's own webhook gets its alarm about the settings that it has blocked.
        poll_until(lambda: receiver.list_accepted("alarm"))
        assert receiver.list_accepted("alarm")[0]["data"]["site"] in SITE_NAMES[1:]

        for name in SITE_NAMES[2:]:
            deployment.signal_process(name, signal.SIGTERM)
        poll_until(lambda: client.get_status().connected_site_count == 2)
        client.create_study(build_spec("second"))
        poll_until(lambda: any("Waiting for sites" in e["text"] for e in list_stalls(receiver)))
        client.cancel_study("second")
        poll_until(lambda: receiver.list_accepted("study.ended")[-1]["data"]["study"] == "second")
        ended_events = receiver.list_accepted("study.ended")
        assert [event["data"]["study"] for event in ended_events] == ["first", "second"]
        assert len(list_stalls(receiver)) == 1
        alarm_ids = [event_id for event_id, *_ in receiver.list_attempts("alarm")]
        assert len(alarm_ids) == len(set(alarm_ids))

        deployment.check_audit_and_logs()
        audit = ("audit", tmp_path / "log.sqlite", "--allow-older-log", "--data-directory")
        output = deployment.run_command(*audit, tmp_path / "a/data")
        assert "set the quota of 'researcher' to budget_fraction = 0.3" in output
    logs = "".join(path.read_text() for path in tmp_path.glob("*.log"))
    assert "cannot deliver" in logs and SECRET not in logs and SECRET_PATH not in logs
    assert b"KeyError" not in (tmp_path / "log.sqlite").read_bytes()


def list_stalls(receiver):
    return [e for e in receiver.list_accepted("study.stalled") if e["data"]["study"] == "second"]
