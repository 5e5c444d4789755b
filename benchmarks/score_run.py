"""Score the output of any commit's `blindtune simulate` by this commit's definitions.

    uv run python -m benchmarks.score_run scenarios/benchmarks/held_out_k160.toml OUTPUT_DIRECTORY

A report estimates the best score from its own recommendations. Here that estimate depends only on
the objective and the seed, so that runs are compared against the same optimum.
"""

import argparse
import csv
import functools
import json
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np

from benchmarks.campaign import Report, format_search
from blindtune.simulation.campaign import SimulatedStudy, build_studies
from blindtune.simulation.layout import RunLayout
from blindtune.simulation.objectives import compute_true_scores, estimate_best_score
from blindtune.simulation.report.slot_time import compute_slow_site_share
from blindtune.simulation.scenario import Scenario, load_scenario

TARGET_FACTORS = (1, 0.5, 2)


def update_regrets(report: Report, scenario: Scenario, studies: list[SimulatedStudy]) -> None:
    site_count, epochs = scenario.sites.count, scenario.aggregation.rung_epochs[-1]
    objectives = {id(study.objective): study.objective for study in studies}
    estimate_score = functools.partial(
        estimate_best_score, site_count=site_count, epochs=epochs, population_count=24
    )
    with ProcessPoolExecutor(len(objectives)) as pool:
        scores = pool.map(estimate_score, objectives.values())
        best_scores = dict(zip(objectives, scores, strict=True))
    for study, row in zip(studies, report["studies"], strict=True):
        if changes := row["recommendations"]:
            codes = study.space.encode_params([change["params"] for change in changes])
            params = study.space.decode_columns(codes)
            true_scores = compute_true_scores(study.objective, site_count, params, epochs)
            sign = 1 if study.objective.direction == "maximize" else -1
            for change, true_score in zip(changes, true_scores, strict=True):
                change["true_regret"] = sign * (best_scores[id(study.objective)] - true_score)
            row["true_regret"] = changes[-1]["true_regret"]


def load_releases(path: Path, site_count: int) -> dict[str, Any]:
    """Return each study's released `cohorts` and `means` in `evaluations.csv`."""
    cohorts, means = defaultdict(list), defaultdict(list)
    with path.open(newline="") as file:
        for row in csv.DictReader(file):
            if row["mean"]:
                bitmap = int(row["cohort"], 16).to_bytes((site_count + 7) // 8, "little")
                cohorts[row["study"]].append(np.frombuffer(bitmap, np.uint8))
                means[row["study"]].append(float(row["mean"]))
    return {
        name: SimpleNamespace(cohorts=np.array(cohorts[name]), means=means[name]) for name in means
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario_path", type=Path)
    parser.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    layout = RunLayout(arguments.output_directory)
    report = json.loads(layout.report_path.read_bytes())
    scenario = load_scenario(arguments.scenario_path, report["seed"])
    studies, rows = build_studies(scenario), report["studies"]
    update_regrets(report, scenario, studies)
    releases = load_releases(layout.evaluations_path, scenario.sites.count)
    widths = np.diff([row["best_score_interval"] for row in rows if row["best_params"]])
    print(
        f"{report['scenario']} seed {report['seed']}: {report['duration_seconds']:.0f} s,"
        f" {sum(row['state'] == 'completed' for row in rows)} completed,"
        f" {sum(len(columns.means) for columns in releases.values())} releases,"
        f" abandoned {report['abandoned_count']}, violations {len(report['promise_violations'])};"
        f" interval width {np.median(widths):.4f};"
        f" slowest tenth {compute_slow_site_share(scenario, studies, releases)}"
    )
    for factor in TARGET_FACTORS:
        report["target_regret"] = factor * scenario.target_regret
        print(f"  {report['target_regret']:g}: {format_search(report)}")


if __name__ == "__main__":
    main()
