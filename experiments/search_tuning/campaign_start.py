"""Compare module constants of the search on the start of a scenario's studies, in virtual time.

    python -m experiments.search_tuning.campaign_start SCENARIO --seeds 0 4 \
        --variants current: wider:tournaments.TOURNAMENT_SIZE=14 >> runs.jsonl

One campaign has one study per table of the scenario. Variants share objectives and initial designs.
"""

import argparse
import ast
import importlib
import json
import time
import tomllib
from pathlib import Path
from unittest import mock

import msgspec

from blindtune.simulation.campaign import build_studies
from blindtune.simulation.model import ModelCampaign
from blindtune.simulation.objectives import compute_true_scores, estimate_best_score
from blindtune.simulation.scenario import Scenario

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("scenario_path", type=Path)
parser.add_argument("--seeds", nargs=2, type=int, required=True)
parser.add_argument("--variants", nargs="+", required=True, metavar="NAME:CONSTANT=VALUE;...")
parser.add_argument("--studies", nargs="+", help="names of the tables to keep")
parser.add_argument("--objectives", nargs="+", help="replace the tables' objectives")
parser.add_argument("--seconds", type=float, default=36)
parser.add_argument("--whole", action="store_true", help="run every study, as the scenario has it")
options = parser.parse_args()


def run_campaign(seed):
    """The omitted studies keep their shares of the privacy budget."""
    fields = tomllib.loads(options.scenario_path.read_text())
    names = options.studies or [table["name"] for table in fields["studies"]]
    fields |= {"seed": seed, "faults": [], "time_limit_seconds": options.seconds}
    if options.whole:
        return ModelCampaign(msgspec.convert(fields, Scenario)).run_campaign()
    for table in fields["studies"]:
        table["arrival_seconds"] = 0
        if options.objectives and table["name"] in names:
            class_name = options.objectives[names.index(table["name"])]
            table["objective"] = f"blindtune.simulation.objectives:{class_name}"
    scenario = msgspec.convert(fields, Scenario)
    kept = {table.list_names()[0] for table in scenario.studies if table.name in names}
    studies = [study for study in build_studies(scenario) if study.spec.name in kept]
    return ModelCampaign(scenario, studies).run_campaign()


for seed in range(*options.seeds):
    best_scores = {}
    for variant in options.variants:
        label, _, assignments = variant.partition(":")
        for assignment in filter(None, assignments.split(";")):
            name, value = assignment.split("=")
            module_name, _, constant = name.rpartition(".")
            module = importlib.import_module(f"blindtune.search.{module_name}")
            mock.patch.object(module, constant, ast.literal_eval(value)).start()
        start_time = time.process_time()
        result = run_campaign(seed)
        mock.patch.stopall()
        for simulated in result.studies:
            study = result.state.studies_by_name[simulated.spec.name]
            objective, created_time = simulated.objective, study.progress.created_time
            name = type(objective).__name__
            site_count = result.scenario.sites.count
            if name not in best_scores:
                best_scores[name] = estimate_best_score(objective, site_count, 27, [], 24, 70)
            times, recommendations = zip(*study.progress.recommendations, strict=True)
            codes = study.get_results().codes[[item.trial for item in recommendations]]
            params = simulated.space.decode_columns(codes)
            regrets = abs(
                best_scores[name] - compute_true_scores(objective, site_count, params, 27)
            )
            row = {
                "label": label,
                "seed": seed,
                "objective": f"{name} {study.spec.name}",
                "seconds": [round(item - created_time, 2) for item in times],
                "regrets": regrets.round(5).tolist(),
                "end_seconds": (study.progress.ended_time or 0) - created_time,
                "cpu_seconds": time.process_time() - start_time,
            }
            print(json.dumps(row), flush=True)
