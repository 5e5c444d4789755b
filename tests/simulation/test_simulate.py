"""`blindtune simulate`, end to end with real processes."""

import contextlib
import signal
import subprocess
import time

import numpy as np
import psutil
import pytest

from blindtune.privacy.accounting import compute_rho_budget
from blindtune.simulation.cluster.replicas import reserve_addresses
from blindtune.simulation.scenario import load_scenario
from blindtune.simulation.trace import events
from blindtune.simulation.trace.files import TraceReader
from blindtune.store.archive import iterate_log_entries
from tests.simulation.simulation_support import (
    COMMAND,
    OBJECTIVE_SOURCE,
    create_study_table,
    get_states,
    load_checked_results,
    run_command,
    run_reporting_command,
    run_simulation,
    write_scenario,
)

# Far below the deadline, and below the time from the last fault to the end of the load.
STALL_SECONDS = 20
PRECISE_PRIVACY = {"total_noise": 0.005, "minimum_total_noise": 0, "validation_records": 10**6}


def create_fault(kind, at_seconds, **keys):
    return {"kind": kind, "at_seconds": at_seconds} | keys


def run_faults(tmp_path, faults, end_seconds, later_study_keys=None, **keys):
    """Keep a study running through `faults`, then require that a later one completes."""
    path = write_scenario(
        tmp_path,
        studies=[
            create_study_table("load", trial_count=100_000, seconds_per_epoch=0.3),
            create_study_table("after", arrival_seconds=end_seconds, **later_study_keys or {}),
        ],
        faults=[*faults, create_fault("cancel_study", end_seconds, study="load")],
        privacy=PRECISE_PRIVACY,
        **keys,
    )
    report, rows = run_simulation(path, tmp_path / "output")
    assert get_states(report) == {"load": "cancelled", "after": "completed"}
    assert report["abandoned_count"] == 0
    return report, rows


def list_events(tmp_path, site_index, event_type):
    site_events = TraceReader(tmp_path / "output/run/traces").read_events(site_index)
    return [event for event in site_events if isinstance(event, event_type)]


def wait_until(condition):
    deadline_time = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < deadline_time
        time.sleep(0.1)


def test_site_and_link_faults(tmp_path):
    faults = [
        create_fault("restart_sites", 3, sites=[0, 2]),
        create_fault("wipe_sites", 7, sites=[2, 3], duration_seconds=0.5),
        create_fault("rollback_sites", 10, sites=[3, 4]),
        create_fault("disconnect_sites", 5, sites=[4, 5], duration_seconds=3),
        create_fault("degrade_links", 10, sites=[0, 3], round_trip_ms=1200, duration_seconds=4),
        create_fault("slow_training", 3, sites=[5, 6], cost_factor=5, duration_seconds=4),
        create_fault("set_dropout_probability", 12, dropout_probability=0.02, duration_seconds=2),
    ]
    end_seconds = 36
    _, rows = run_faults(
        tmp_path,
        faults,
        end_seconds,
        # The later study completes only if all four restarted sites have rejoined.
        {"enrolled_sites": [0, 6]},
        sites={"count": 9, "sites_per_process": 9, "training_slots": 10},
        links={"megabits_per_second": 2.0, "round_trip_ms": 600},
        aggregation={"rung_epochs": [1, 3], "deadline_base_seconds": 120, "minimum_cohort_size": 6},
    )
    load_rows = [row for row in rows if row["study"] == "load"]
    release_seconds = sorted(float(row["closed_seconds"]) for row in load_rows if row["mean"])
    assert np.diff([0, *release_seconds, end_seconds]).max() < STALL_SECONDS
    open_seconds = [
        float(row["closed_seconds"]) - float(row["opened_seconds"]) for row in load_rows
    ]
    assert max(open_seconds) < STALL_SECONDS
    starts = [list_events(tmp_path, index, events.Started) for index in range(9)]
    assert list(map(len, starts)) == [2, 2, 2, 2, 1, 1, 1, 1, 1]
    restarted, _, wiped, rolled_back = (site_starts[-1].log_index for site_starts in starts[:4])
    assert wiped == 0 and rolled_back > 0
    # `Hello` is the first batch of messages. A third proves that the write of `Sync` had ended.
    sent_times = {event.time for event in list_events(tmp_path, 0, events.Sent)}
    assert restarted > 0 or sum(sent < starts[0][-1].time for sent in sent_times) < 3
    assert not (tmp_path / "output/run/copies/2/site-3").exists()
    assert len(list_events(tmp_path, 4, events.Connected)) > 1


def test_leader_faults(tmp_path):
    faults = [
        create_fault("isolate_leader", 1, duration_seconds=5),
        create_fault("pause_leader", 8, duration_seconds=3),
        create_fault("kill_leader", 13, duration_seconds=1),
        create_fault("kill_replicas", 17, replica_count=2, duration_seconds=0.5),
        create_fault("power_loss_replicas", 23),
    ]
    report, _ = run_faults(tmp_path, faults, 25, replica_count=3)
    assert len(report["failover_seconds"]) == len(faults)
    assert all(seconds > 0 for seconds in report["failover_seconds"])
    assert all(seconds > 0 for seconds in report["failover_release_seconds"])


@pytest.mark.parametrize("kind", ["isolate_leader", "disconnect_leader"])
def test_a_permanently_unreachable_leader_is_replaced(tmp_path, kind):
    run_faults(tmp_path, [create_fault(kind, 1)], 4, replica_count=3)
    received = list_events(tmp_path, 0, events.Received)
    leaders = [event.replica for event in received if event.kind == "Sync"]
    assert leaders[0] != leaders[-1]


@pytest.mark.parametrize("kind", ["wipe_replica", "rollback_replica"])
def test_a_campaign_survives_a_replaced_replica_disk(tmp_path, kind):
    report, _ = run_faults(tmp_path, [create_fault(kind, 2)], 8, replica_count=3)
    assert report["resources"]["replica"]["process_count"] == 4
    logs = [list(iterate_log_entries(path)) for path in tmp_path.glob("output/run/data/replica-*")]
    longest_log = max(logs, key=len)
    assert len(logs) == 3 and all(log == longest_log[: len(log)] for log in logs)


def test_studies_end_without_budget_or_sites(tmp_path):
    overrides = [{"sites": [0, 1], "epsilon": 0}]
    path = write_scenario(
        tmp_path,
        sites={"count": 6, "sites_per_process": 6, "group_size": 2},
        privacy={"total_noise": 0.2, "validation_records": 100, "overrides": overrides},
        studies=[
            create_study_table("costly", trial_count=1000),
            create_study_table("unenrolled", enrolled_sites=[0, 3]),
        ],
    )
    report, rows = run_simulation(path, tmp_path / "output")
    assert get_states(report) == {"costly": "budget_exhausted", "unenrolled": "insufficient_sites"}
    assert [study["best_params"] is None for study in report["studies"]] == [False, True]
    assert report["sites"][0]["budget_fraction_spent"] == 0
    # Cohorts need not have every site, so the study ends once any two more budgets are spent.
    evaluation_fraction = 0.5 / (0.2 * 100) ** 2 / compute_rho_budget(3.0, 1e-6)
    spent_fractions = sorted(site["budget_fraction_spent"] for site in report["sites"])
    assert spent_fractions[-2] > 1 - evaluation_fraction
    assert not any(int(row["cohort"] or "0", 16) & 1 for row in rows)


def test_unequal_slots_and_offline_sites(tmp_path):
    sites = {"count": 8, "sites_per_process": 8, "training_slots": 1, "offline_count": 1}
    sites["overrides"] = [{"sites": [0, 4], "training_slots": 3}]
    path = write_scenario(tmp_path, sites=sites)
    report, rows = run_simulation(path, tmp_path / "output")
    assert get_states(report) == {"main": "completed"}
    assert 0 < report["useful_slot_share"] < 1
    assert {row["is_fallback"] for row in rows if row["mean"]} == {"1"}
    has_traffic = [site["bytes_sent"] > 0 for site in report["sites"]]
    assert np.flatnonzero(has_traffic).tolist() == load_scenario(path).list_online_sites()
    assert 0 < max(site["exposure_fraction_spent"] for site in report["sites"]) <= 1


def test_the_time_limit_fails_the_run_and_keeps_partial_results(tmp_path):
    path = write_scenario(
        tmp_path,
        time_limit_seconds=2,
        studies=[create_study_table(), create_study_table("late", arrival_seconds=1000)],
        faults=[create_fault("kill_leader", 1)],
    )
    report, _ = run_simulation(path, tmp_path / "output", expected_exit_code=1)
    assert not report["is_finished"]
    assert get_states(report)["late"] == "not_created"


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_no_process_outlives_the_harness(tmp_path, signal_number):
    path = write_scenario(
        tmp_path,
        replica_count=3 if signal_number == signal.SIGKILL else 1,
        studies=[create_study_table(trial_count=100_000)],
        faults=[create_fault("pause_leader", 0)],
    )
    command = [*COMMAND, "simulate", path, "--output-directory", tmp_path / "output"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as harness:
        assert any("pause_leader" in line for line in harness.stdout)
        children = psutil.Process(harness.pid).children(recursive=True)
        harness.send_signal(signal_number)
        assert harness.wait() != 0

    def is_running(process):
        with contextlib.suppress(psutil.NoSuchProcess):
            return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
        return False

    assert len(children) >= 4
    wait_until(lambda: not any(map(is_running, children)))


def test_the_steps_run_as_separate_commands(tmp_path):
    path, output_directory = write_scenario(tmp_path), tmp_path / "output"
    arguments = [path, "--output-directory", output_directory]
    with reserve_addresses(1) as (address,), contextlib.ExitStack() as stack:

        def start_command(*command):
            process = stack.enter_context(subprocess.Popen([*COMMAND, *command]))
            stack.callback(process.terminate)

        replica = f"{address.host}:{','.join(map(str, address.ports))}"
        run_command("simulation", "provision", *arguments, "--replica", replica)
        kit_directory = output_directory / "run/consortium/kits/replicas/replica-0"
        start_command("coordinator", kit_directory, "--data-directory", tmp_path / "replica")
        start_command("simulation", "sites", *arguments, "--sites", "0", "2")
        start_command("simulation", "sites", *arguments, "--sites", "2", "6")
        run_command("simulation", "drive", *arguments)
    run_reporting_command([*COMMAND, "simulation", "report", *arguments], output_directory)
    report, _ = load_checked_results(path, output_directory)
    assert get_states(report) == {"main": "completed"}
    assert all(site["bytes_sent"] > 0 for site in report["sites"])


def test_an_invalid_scenario_starts_nothing(tmp_path):
    path = write_scenario(tmp_path, sites={"count": 6, "dropout_probability": 5})
    arguments = ["simulate", path, "--output-directory", tmp_path / "output"]
    result = run_command(*arguments, expected_exit_code=2)
    assert "sites.dropout_probability = 5" in result.stderr
    assert not (tmp_path / "output").exists()


def test_a_missing_etcd_is_explained(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    path = write_scenario(tmp_path, replica_count=3)
    arguments = ["simulate", path, "--output-directory", tmp_path / "output"]
    assert "etcd-server" in run_command(*arguments, expected_exit_code=2).stderr
    assert not (tmp_path / "output").exists()


def test_an_outage_of_the_sites_uses_up_no_trials(tmp_path):
    """Only virtual time can require a deadline of seconds: see virtual/test_slow_trainings.py."""
    path = write_scenario(
        tmp_path,
        aggregation={"rung_epochs": [1, 3, 9], "deadline_base_seconds": 25},
        studies=[create_study_table(trial_count=60, concurrent_trials=60, seconds_per_epoch=0.2)],
        faults=[create_fault("slow_training", 0, cost_factor=1000, duration_seconds=20)],
    )
    report, _ = run_simulation(path, tmp_path / "output")
    assert get_states(report) == {"main": "completed"}
    assert report["abandoned_count"] > 0
    assert report["studies"][0]["finished_trial_count"] == 60


def test_an_objective_that_fails_in_the_sites_ends_the_run_with_its_error(tmp_path):
    path = write_scenario(tmp_path)
    source = OBJECTIVE_SOURCE.replace("0.1 / epochs", "{1: 0.1}[int(epochs.max())]")
    (tmp_path / "outside_objective.py").write_text(source)
    arguments = ["simulate", path, "--output-directory", tmp_path / "output"]
    assert "KeyError: 3" in run_command(*arguments, expected_exit_code=2).stderr
