"""Upgrades three running replicas and eight sites by CHANGELOG.md, with studies in flight.

Usage: run_upgrade.py DIRECTORY PORT PREVIOUS_BLINDTUNE [--no-pause]
It prints each difference across the upgrade. Run `check_history.py DIRECTORY` afterwards.
"""

import json
import signal
import sys
import time

from deployment import BLINDTUNE, Deployment, wait_until

KIT = "--kit", "consortium/kits/users/operator"
RESULT_FIELDS = "trial", "params", "estimate", "lower_bound", "upper_bound", "confirmation_count"
STUDY_KEYS = {"rung_epochs": [1, 3], "concurrent_trials": 4, "sampler": "gaussian_process"}


def read_state(deployment, label):
    """Return the ended study's result, rows and exported models, and the sites' spending."""
    result = deployment.get_study("ended")["recommendation"]
    models = []
    for site in deployment.sites[::3]:
        output = deployment.directory / f"model-{label}-{site}"
        data = "--data-directory", deployment.get_data_directory(site)
        deployment.run_command("site", "export-model", "ended", output, *data)
        description = json.loads((output / "model.json").read_text())
        checkpoint = (output / "checkpoint/model.json").read_text()
        models.append((description["params"], description["seed"], checkpoint))
    return {
        "result": [result[name] for name in RESULT_FIELDS],
        "rows": [(row["trial"], row["mean"]) for row in deployment.list_evaluations("ended")],
        "models": models,
        "spending": [
            item["budget_fraction_spent"] for item in deployment.clients.get_json("/sites")
        ],
    }


def count_releases(deployment, name):
    return sum(row["mean"] is not None for row in deployment.list_evaluations(name))


def upgrade_consortium(deployment, is_paused):
    clients, baseline = deployment.clients, {"x": 0.1, "y": 0.5, "epoch_seconds": 0.25}
    clients.create_study("ended", 0.3, trial_count=4, baseline=baseline, **STUDY_KEYS)
    deployment.wait_until_ended("ended", 120)
    clients.create_study("searching", 0.3, trial_count=24, **STUDY_KEYS)
    clients.create_study("confirming", 0.3, trial_count=4, baseline=baseline, **STUDY_KEYS)
    wait_until(
        lambda: any(row["is_confirmation"] for row in deployment.list_evaluations("confirming")),
        120,
    )
    for name in ("searching", "confirming") * is_paused:
        clients.retry_write("pause", name)
    if is_paused:
        wait_until(lambda: not clients.get_json("/status")["open_evaluation_count"], 120)
        time.sleep(3)
    before = read_state(deployment, "before")
    print(
        {
            item["name"]: (item["state"], count_releases(deployment, item["name"]))
            for item in clients.get_json("/studies")
        }
    )
    deployment.run_command("log", "backup", "data/replica-1", "backup.sqlite")
    deployment.stop_nodes(deployment.replicas, signal.SIGTERM)
    deployment.executable = BLINDTUNE
    deployment.start_nodes(deployment.replicas)
    deployment.wait_until_ready(120)
    deployment.restart_nodes(deployment.sites)
    deployment.wait_until_connected(deployment.sites, 120)
    deployment.run_command("status", *KIT)
    after = read_state(deployment, "after")
    if not is_paused:  # The running studies spend more.
        after["spending"] = list(map(min, before["spending"], after["spending"]))
    differences = [(key, before[key], after[key]) for key in before if before[key] != after[key]]
    for name in ("searching", "confirming") * is_paused:
        clients.retry_write("resume", name)
    clients.create_study("new", 0.3, trial_count=4, warm_start="ended", **STUDY_KEYS)
    clients.retry_write("confirm", "ended", {"repeats": 2})
    for name in ("searching", "confirming", "new", "ended"):
        deployment.wait_until_ended(name, 180)
        study = deployment.get_study(name)
        print(name, study["state"], study["recommendation"]["status"], study["notice"])
    time.sleep(12)
    return differences


if __name__ == "__main__":
    directory, port, previous = sys.argv[1:4]
    with Deployment(directory, int(port), 8, 3, 0.06, executable=previous) as deployment:
        differences = upgrade_consortium(deployment, "--no-pause" not in sys.argv)
    print("differences:", differences)
    sys.exit(bool(differences))
