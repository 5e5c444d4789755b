import json


def test_constrained_results_are_feasible_and_beat_tpe(run_python, tmp_path):
    path = tmp_path / "results.jsonl"
    options = "--methods", "blindtune", "tpe", "--suites", "one-rung", "--seed-count", 2
    process = run_python("-m", "benchmarks.goals", path, *options)
    assert process.returncode == 0, process.stderr

    rows = [json.loads(line) for line in path.read_text().splitlines()]

    def sum_values(method, name):
        return sum(row.get(name, 0) for row in rows if row["method"] == method)

    assert all(row["epochs"] <= 540 for row in rows)
    assert sum_values("blindtune", "feasible_if_confirmed") == 2
    assert sum_values("blindtune", "regret") < sum_values("tpe", "regret")
    assert sum_values("blindtune", "hypervolume") > sum_values("tpe", "hypervolume")
