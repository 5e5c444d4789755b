"""`blindtune site` as a process, against a scripted leader."""

import asyncio
import dataclasses
import json
import resource
import subprocess
import sys
import textwrap
from datetime import UTC, datetime, timedelta

import msgspec
import pytest

from blindtune.deployment.kits import load_replica_kit, load_site_kit
from blindtune.protocol.handshake import DISPLACED_CLOSE_CODE
from blindtune.protocol.messages import Hello
from blindtune.site.ledger import store
from blindtune.site.ledger.file import LedgerFile
from blindtune.site.policy import SitePolicy
from blindtune.site.runtime import preflight
from blindtune.site.runtime.connection import ConnectionSettings, Endpoint
from blindtune.site.runtime.service import create_agent_with_backend
from blindtune.site.runtime.status import read_status
from blindtune.site.training.training import TrainerId
from tests.site.builders import (
    BEHAVIORS,
    REPLICA_HOST,
    create_consortium,
    create_policy,
    is_process_running,
    read_trainer_events,
)
from tests.site.mock_leader import MockLeader
from tests.site.network_mocks import LOOPBACK, MockLink, MockReplica
from tests.support.waiting import wait_until

POLICY_TEXT = """
epsilon = 3
validation_records = 100
[trainers.model]
function = "sample_trainer:train"
settings.behavior = {{ type = "categorical", choices = {choices} }}
"""


@dataclasses.dataclass
class Deployment:
    directory: object
    kit_directory: object
    leader: MockLeader
    exit_stack: object

    def write_policy(self, behaviors):
        create_policy(self.directory)
        choices = msgspec.json.encode(behaviors).decode()
        (self.directory / "policy.toml").write_text(POLICY_TEXT.format(choices=choices))

    def start_command(self, name, *options):
        if name in ("run", "preflight"):
            options = (self.kit_directory, "--policy", "policy.toml", *options)
        process = subprocess.Popen(
            [sys.executable, "-m", "blindtune", "site", name, "--data-directory", "data", *options],
            cwd=self.directory,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        self.exit_stack.enter_context(process)
        self.exit_stack.callback(process.kill)
        return process

    async def run_command(self, name, *options):
        return await wait_for_output(self.start_command(name, *options))


async def wait_for_output(process):
    output, _ = await asyncio.to_thread(process.communicate, timeout=60)
    return process.returncode, output


@pytest.fixture
async def deployment(tmp_path, exit_stack):
    link = await exit_stack.enter_async_context(MockLink(None))
    consortium = create_consortium(tmp_path / "consortium", LOOPBACK, link.port)
    replica_kit = load_replica_kit(consortium.replica_kit_directories["replica-0"])
    replica = await exit_stack.enter_async_context(
        MockReplica(replica_kit.create_site_ssl_context())
    )
    link.target_port = replica.port
    leader = MockLeader(replica, consortium.roster)
    deployment = Deployment(tmp_path, consortium.site_kit_directories[0], leader, exit_stack)
    deployment.write_policy(BEHAVIORS)
    return deployment


async def test_status_follows_the_agent_until_a_clean_stop(deployment, tmp_path):
    agent, leader = deployment.start_command("run"), deployment.leader
    leader.add_trial("raise")
    await leader.synchronize()
    await wait_until(lambda: read_status(tmp_path / "data").alarms)
    await leader.replica.sockets[-1].close()
    for behavior in ("succeed", "hang", "succeed"):
        leader.add_trial(behavior)
    await leader.synchronize()
    await wait_until(lambda: read_status(tmp_path / "data").trainings.get("completed") == 1)
    exit_code, output = await deployment.run_command("status", "--json")
    status = json.loads(output)
    assert (exit_code, status["trainings"]["failed"], status["trainings"]["queued"]) == (1, 1, 1)
    assert "no longer serves it with behavior = 'raise'" in output
    # Each evaluation costs (1 / 100 records) ** 2 / (2 * 0.5 ** 2).
    assert status["budget_fraction_spent"] == pytest.approx(4 * 2e-4 / 0.185069, rel=1e-3)
    await wait_until(lambda: len(read_trainer_events(tmp_path)) == 4)
    agent.terminate()
    exit_code, agent_log = await wait_for_output(agent)
    assert exit_code == 0
    assert "731592" not in agent_log
    assert "Traceback" not in agent_log
    pids = read_trainer_events(tmp_path)[3]["pids"]
    await wait_until(lambda: not any(map(is_process_running, pids)))

    path = tmp_path / "data/ledger.sqlite"
    with LedgerFile(path) as reader, LedgerFile(path, reader.owner) as writer:
        writer.record_alarms(["text with \x1b[2J an escape"])
    exit_code, output = await deployment.run_command("status")
    assert exit_code == 1
    assert all(text in output for text in ("not running", "0.4%", "ALARM", "\\x1b[2J"))
    await deployment.run_command("clear-alarms")
    assert read_status(tmp_path / "data").alarms == []


async def test_status_says_why_a_study_was_declined(deployment, tmp_path):
    policy_path = tmp_path / "policy.toml"
    policy_path.write_text('allowed_studies = ["other-*"]' + policy_path.read_text())
    deployment.start_command("run")
    deployment.leader.add_trial()
    await deployment.leader.synchronize()
    await wait_until(lambda: read_status(tmp_path / "data").notices)

    exit_code, output = await deployment.run_command("status")

    assert exit_code == 0
    assert "does not match allowed_studies" in output


async def test_trainer_with_scores_in_percent_is_not_offered(deployment, tmp_path):
    (tmp_path / "sample_trainer.py").write_text("def train(**_): return 90")
    deployment.start_command("run")
    await deployment.leader.synchronize()
    await wait_until(lambda: not read_status(tmp_path / "data").trainers[0].is_healthy)
    exit_code, output = await deployment.run_command("status")
    assert exit_code == 1
    assert "not within score_range" in output
    assert "exposure      0.0% (0 of 50)" in output
    assert deployment.leader.get_messages(Hello)[0].profile.datasets["default"].trainers == {}


async def test_second_agent_on_one_kit_exits_with_the_cause(deployment):
    agent = deployment.start_command("run")
    await deployment.leader.synchronize()
    await deployment.leader.replica.sockets[0].close(code=DISPLACED_CLOSE_CODE)
    exit_code, output = await wait_for_output(agent)
    assert exit_code == 2
    assert "error: another agent is running with this site's kit" in output


async def test_killed_agent_leaves_no_training_behind(deployment, tmp_path):
    agent = deployment.start_command("run")
    deployment.leader.add_trial("hang")
    await deployment.leader.synchronize()
    await wait_until(lambda: read_trainer_events(tmp_path))
    agent.kill()
    pids = read_trainer_events(tmp_path)[0]["pids"]
    await wait_until(lambda: not any(map(is_process_running, pids)))


async def test_full_disk_stops_the_agent_and_a_restart_recovers(deployment, tmp_path):
    agent, leader = deployment.start_command("run"), deployment.leader
    leader.add_trial()
    await leader.synchronize()
    await wait_until(leader.get_reported_ids)
    rho_spent = read_status(tmp_path / "data").rho_spent
    wal_bytes = (tmp_path / "data/ledger.sqlite-wal").stat().st_size
    resource.prlimit(agent.pid, resource.RLIMIT_FSIZE, (wal_bytes, wal_bytes))
    await leader.replica.sockets[0].close()
    evaluation_id = leader.add_trial()
    await leader.synchronize()
    exit_code, output = await wait_for_output(agent)
    assert exit_code == 2
    assert "error: cannot use the ledger" in output
    assert "Traceback" not in output
    assert len(read_trainer_events(tmp_path)) == 1
    assert read_status(tmp_path / "data").rho_spent == rho_spent
    deployment.start_command("run")
    await leader.synchronize()
    await wait_until(lambda: evaluation_id in leader.get_reported_ids())
    assert read_status(tmp_path / "data").rho_spent == 2 * rho_spent


async def test_preflight_passes_and_then_explains_two_failures(deployment):
    deployment.write_policy(["succeed"])
    exit_code, output = await deployment.run_command("preflight")
    assert exit_code == 0, output
    assert "ok      trainer model" in output
    assert deployment.leader.replica.sockets == []
    deployment.write_policy(["raise"])
    deployment.leader.replica.error_statuses = [403]
    exit_code, output = await deployment.run_command("preflight")
    assert exit_code == 1
    assert "revoked or not in the roster" in output
    assert "exited with code 1; its output is in" in output
    assert "731592" not in output


async def test_preflight_keeps_the_output_of_each_failed_trainer(tmp_path):
    settings = {"x": {"type": "float", "low": 0, "high": 1}}
    trainers = {
        name: {"command": ["sh", "-c", f"echo {name}; exit 1"], "settings": settings}
        for name in ("first", "second")
    }
    mapping = {"epsilon": 1, "validation_records": 100, "trainers": trainers}
    policy = msgspec.convert(mapping, SitePolicy)

    for name in trainers:
        checks = preflight.check_trainer(policy, TrainerId("default", name), tmp_path, tmp_path)
        assert [result.level async for result in checks] == ["failure"]

    outputs = {path.read_text() for path in (tmp_path / "failed-trainings").iterdir()}
    assert outputs == {"first\n", "second\n"}


@pytest.mark.parametrize(
    ("days", "level", "expected"),
    [(-3, "failure", "set the clock"), (380, "warning", "expires"), (400, "failure", "expired")],
)
def test_preflight_compares_the_certificate_with_the_clock(site_kit, days, level, expected):
    result = preflight.check_certificate(site_kit, datetime.now(UTC) + timedelta(days=days))
    assert result.level == level
    assert expected in result.detail


async def test_preflight_compares_the_clock_with_the_replica(site_kit, replica):
    replica.error_statuses = [400]
    replica.response_headers = {"Date": "Mon, 01 Jan 2024 00:00:00 GMT"}
    endpoint = Endpoint("replica-0", LOOPBACK, replica.port, REPLICA_HOST)
    result = await preflight.check_replica(site_kit, endpoint, ConnectionSettings())
    assert result.level == "warning"
    assert "clock differs" in result.detail


async def test_a_failure_counts_if_the_agent_is_killed_during_the_outage_detection(
    deployment, tmp_path
):
    policy_path = tmp_path / "policy.toml"
    policy_path.write_text("max_failed_trainings = 1" + policy_path.read_text())
    source = """
        import time
        from pathlib import Path
        def train(study_name, **_):
            if study_name:
                Path("failed").touch()
                raise ValueError
            if Path("failed").exists():
                Path("failed").rename("detecting")
                time.sleep(300)
            return 0.5
    """
    (tmp_path / "sample_trainer.py").write_text(textwrap.dedent(source))
    agent = deployment.start_command("run")
    deployment.leader.add_trial()
    await deployment.leader.synchronize()
    await wait_until((tmp_path / "detecting").exists)
    agent.kill()
    await wait_for_output(agent)

    socket_count = len(deployment.leader.replica.sockets)
    deployment.start_command("run")
    await wait_until(lambda: len(deployment.leader.replica.sockets) > socket_count)

    (path,) = (tmp_path / "data/trainer-health").glob("*.json")
    assert json.loads(path.read_text())["failure_count"] == 1
    await wait_until(lambda: "no longer serves it" in str(read_status(tmp_path / "data").alarms))


async def test_an_agent_starts_with_an_alarm_for_a_damaged_health_record(deployment, tmp_path):
    agent, data_directory = deployment.start_command("run"), tmp_path / "data"
    await deployment.leader.synchronize()
    await wait_until(lambda: read_status(data_directory).replicas[0].is_connected)
    agent.kill()
    await wait_for_output(agent)
    assert not read_status(data_directory).alarms
    for path in (*data_directory.glob("trainer-health/*.json"), data_directory / "status.json"):
        path.write_bytes(path.read_bytes().replace(b'":"', b'":"\xff', 1))

    deployment.start_command("run")

    await wait_until(lambda: ".json is damaged" in str(read_status(data_directory).alarms))


async def test_status_omits_the_connections_of_an_earlier_agent(deployment, tmp_path, monkeypatch):
    earlier_agent, data_directory, statuses = deployment.start_command("run"), tmp_path / "data", []
    await deployment.leader.synchronize()
    await wait_until(lambda: read_status(data_directory).replicas[0].is_connected)
    earlier_agent.kill()
    await wait_for_output(earlier_agent)

    def interrupt_restore(file):
        statuses.append(read_status(data_directory))
        raise InterruptedError

    monkeypatch.setattr(store, "restore_ledger_state", interrupt_restore)
    kit, policy = load_site_kit(deployment.kit_directory), create_policy(tmp_path)
    agent, _ = create_agent_with_backend(kit, policy, tmp_path, data_directory)
    with pytest.raises(InterruptedError):
        await agent.run()

    (status,) = statuses
    assert (status.is_running, status.replicas, len(status.budgets)) == (True, [], 1)
