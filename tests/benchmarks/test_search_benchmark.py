import json

REFERENCE_SCRIPT = """
import json
import numpy as np
from benchmarks.search import production
from benchmarks.search.settings import RunSettings
from blindtune.simulation.objectives import SlowStepBowl

production._trace_study = lambda result: result.state.studies[0]
settings = RunSettings(problem="slow", trial_count=9, site_count=24, training_slots=2)
results = production.run_waiting_for_all(settings, SlowStepBowl(24, 0)).get_results()
cohorts = results.unpack_cohorts(*np.nonzero(~np.isnan(results.means)))
print(json.dumps(cohorts.sum(axis=1).tolist()))
"""


def read_report_row(run_python, table, path):
    process = run_python("-m", "benchmarks.search.report", table, path)
    assert process.returncode == 0, process.stderr
    header, _, row = (line.strip("| ").split(" | ") for line in process.stdout.splitlines()[-3:])
    return dict(zip(header, row, strict=True))


def build_result(method, scores_by_rule, interval=None):
    times = {"seconds": [1, 2, 3, 4], "epochs": [39, 78, 156, 234]}
    usage = {"seconds": 4, "epochs": 312, "budget_share": 1, "noise_sd": 0}
    return {
        "settings": {"problem": "network-digits", "method": method},
        "summary": usage | {"interval": interval},
        "curves": {rule: times | {"scores": scores} for rule, scores in scores_by_rule.items()},
        "best_score": 1.0,
    }


def test_product_and_peer_train_networks_within_the_same_budgets(run_python, tmp_path):
    path = tmp_path / "results.jsonl"
    process = run_python(
        *("-m", "benchmarks.search", "noisy", "--output-path", path, "--process-count=1"),
        *("--methods", "blindtune", "random", "--seed-count=1"),
        *("--set", "problem=network-digits", "trial_count=30", "concurrent_trials=8"),
    )
    assert process.returncode == 0, process.stderr
    summaries = [json.loads(line)["summary"] for line in path.read_text().splitlines()]
    assert len(summaries) == 2
    assert all(80 <= item["epochs"] <= 110 and item["budget_share"] <= 1 for item in summaries)


def test_report_takes_a_peers_better_rule_and_the_time_from_which_a_regret_stays(
    run_python, tmp_path
):
    results = [
        build_result("blindtune", {"own": [0.9, 0.5, 0.85, 0.9]}, interval=[0.8, 0.89]),
        build_result("dyhpo", {"worse": [0.5] * 4, "better": [0.8] * 4}),
    ]
    path = tmp_path / "results.jsonl"
    path.write_text("\n".join(map(json.dumps, results)))
    row = read_report_row(run_python, "regret", path)
    assert row["Best peer / blindtune"] == "2.00 +- 0.00"
    assert row["Share of epochs to its regret"] == "0.50"
    assert read_report_row(run_python, "coverage", path)["blindtune"] == "0% of 1, width 90.0"


def test_reference_has_every_site_in_every_release_although_slots_are_scarce(run_python):
    process = run_python("-c", REFERENCE_SCRIPT)
    assert process.returncode == 0, process.stderr
    cohort_sizes = json.loads(process.stdout)
    assert len(cohort_sizes) > 9 and set(cohort_sizes) == {24}
