import json

import pytest


@pytest.mark.parametrize("seed_options", [(), ("--common-seed",)], ids=["per_site", "common"])
def test_fault_mixtures_keep_their_limits_and_confirm_few_wrong_results(
    run_python, tmp_path, seed_options
):
    """The benchmark itself fails if a study exceeds a limit, or does not end."""
    path = tmp_path / "studies.jsonl"
    options = "--first-seed", 2_000_000, "--count", 48, "--processes", 2, "--output", path
    process = run_python("-m", "benchmarks.result_rule", *options, *seed_options)
    assert process.returncode == 0, process.stderr

    studies = [json.loads(line) for line in path.read_text().splitlines()]
    confirmed = [study for study in studies if study["is_confirmed"]]
    stable = [study for study in confirmed if "no_sporadic_divergence" in study["segments"]]
    assert all(study["is_confirmed"] for study in studies if "no_fault" in study["segments"])
    assert len(confirmed) >= 24 and not any(study["is_untrainable"] for study in confirmed)
    assert sum(study["is_wrong"] for study in stable) <= 2
    assert sum(study["is_wrong"] for study in studies) <= 12
    assert sum(bool(study["is_covered"]) for study in studies) >= 39
