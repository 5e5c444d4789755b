"""Scenario files, and checks of the result files against the objective."""

import csv
import json
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

import numpy as np

from blindtune.simulation.campaign import build_studies
from blindtune.simulation.scenario import load_scenario

SCENARIO_DIRECTORY = Path(__file__).parents[2] / "scenarios"
COMMAND = [sys.executable, "-m", "blindtune"]

OBJECTIVE_SOURCE = """
import numpy as np

class Parabola:
    search_space = {
        "x": {"type": "float", "low": 0.0, "high": 1.0},
        "kind": {"type": "categorical", "choices": ["plain", 'quoted, "text"']},
    }
    direction = "maximize"

    def __init__(self, site_count, seed):
        self.offsets = np.linspace(-0.2, 0.2, site_count)

    def compute_scores(self, site_index, params, epochs):
        scores = 0.75 - (params["x"] - 0.6) ** 2 - 0.1 / epochs + self.offsets[site_index]
        return np.where((params["x"] < 0.1) & (params["kind"] == "plain"), np.nan, scores)

    def compute_epoch_costs(self, site_index, params):
        return np.full(len(params["x"]), 1 + self.offsets[site_index])
"""


def format_value(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {format_value(item)}" for key, item in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(format_value, value)) + "]"
    return json.dumps(value)


def create_study_table(name="main", **keys):
    return {
        "name": name,
        "objective": "outside_objective:Parabola",
        "trial_count": 20,
        "concurrent_trials": 20,
        "seconds_per_epoch": 0.05,
        "sampler": "random",
    } | keys


def write_scenario(directory, **keys):
    """Write a small scenario with its objective beside it. `keys` replace top-level keys."""
    scenario = {
        "time_limit_seconds": 300,
        "sites": {"count": 6, "sites_per_process": 6},
        "aggregation": {"rung_epochs": [1, 3], "deadline_base_seconds": 120},
        "studies": [create_study_table()],
    } | keys
    (directory / "outside_objective.py").write_text(OBJECTIVE_SOURCE)
    path = directory / "scenario.toml"
    path.write_text("".join(f"{key} = {format_value(value)}\n" for key, value in scenario.items()))
    return path


def run_command(*arguments, expected_exit_code=0):
    result = subprocess.run([*COMMAND, *map(str, arguments)], capture_output=True, text=True)
    assert result.returncode == expected_exit_code, result.stdout + result.stderr
    return result


def run_reporting_command(command, output_directory, expected_exit_code=0, **options):
    """A busy machine causes stalls, so only tests in virtual time can require that none occurs."""
    result = subprocess.run(command, capture_output=True, text=True, **options)
    output, report_path = result.stdout + result.stderr, output_directory / "report.json"
    assert f"Results: {report_path}" in result.stdout, output
    report = json.loads(report_path.read_text())
    assert report["is_finished"] == (expected_exit_code == 0), output
    assert result.returncode == (1 if report["stalls"] else expected_exit_code), output


def run_simulation(scenario_path, output_directory, expected_exit_code=0):
    """Return the checked report and the rows of `evaluations.csv`."""
    arguments = ["simulate", scenario_path, "--output-directory", output_directory]
    run_reporting_command([*COMMAND, *arguments], output_directory, expected_exit_code)
    return load_checked_results(scenario_path, output_directory)


def load_checked_results(scenario_path, output_directory):
    report = json.loads((output_directory / "report.json").read_text())
    with (output_directory / "evaluations.csv").open(newline="") as file:
        rows = list(csv.DictReader(file))
    assert report["promise_violations"] == []
    assert report["process_failures"] == []
    scenario = load_scenario(scenario_path)
    assert len(report["sites"]) == scenario.sites.count
    assert all(0 <= site["budget_fraction_spent"] <= 1 for site in report["sites"])
    check_trials(rows, scenario)
    check_releases(rows, scenario)
    return report, rows


def check_trials(rows, scenario):
    rows_by_trial = defaultdict(list)
    for row in rows:
        rows_by_trial[row["study"], row["trial"]].append(row)
    for trial_rows in rows_by_trial.values():
        epochs = tuple(int(row["epochs"]) for row in trial_rows)
        rung_epochs = scenario.aggregation.rung_epochs
        is_confirmation = trial_rows[0]["is_confirmation"] == "1"
        assert epochs == (rung_epochs[-1:] if is_confirmation else rung_epochs[: len(epochs)])
        assert all(row["outcome"] == "promoted" for row in trial_rows[:-1])


def check_releases(rows, scenario):
    """Each mean is the plaintext mean over its cohort, within 7 standard deviations of noise."""
    studies = {study.spec.name: study for study in build_studies(scenario)}
    for row in rows:
        if row["outcome"] in ("abandoned", "cancelled"):
            assert row["cohort"] == row["mean"] == row["noise_sd"] == ""
            continue
        study = studies[row["study"]]
        cohort = [i for i in range(scenario.sites.count) if int(row["cohort"], 16) >> i & 1]
        assert len(cohort) >= scenario.minimum_cohort_size
        assert all(index in study.enrolled_sites for index in cohort)
        params = study.space.decode_columns(study.space.encode_params([json.loads(row["params"])]))
        epochs = np.array([int(row["epochs"])])
        scores = [study.objective.compute_scores(index, params, epochs) for index in cohort]
        worst_score = 0.0 if study.spec.direction == "maximize" else 1.0
        scores = np.nan_to_num(scores, nan=worst_score)
        # The promise checker knows the weights of a release that splits a group.
        low, high = (
            (scores.min(), scores.max()) if row["is_fallback"] == "1" else [scores.mean()] * 2
        )
        tolerance = 7 * float(row["noise_sd"]) + 1e-6
        assert low - tolerance <= float(row["mean"]) <= high + tolerance
        opened, closed = float(row["opened_seconds"]), float(row["closed_seconds"])
        assert 0 <= opened <= closed <= float(row["deadline_seconds"])
        assert float(row["trained_seconds"]) >= opened
        assert opened <= float(row["cohort_trained_seconds"]) <= closed
        if row["decided_seconds"]:
            assert float(row["decided_seconds"]) >= closed


def get_states(report):
    return {study["name"]: study["state"] for study in report["studies"]}
