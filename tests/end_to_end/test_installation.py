"""Installs the package outside the checkout, as a site and as a coordinator."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.simulation.simulation_support import (
    get_states,
    load_checked_results,
    run_reporting_command,
)

REPOSITORY = Path(__file__).parents[2]
COORDINATOR_PACKAGES = {"grpcio", "prometheus-client", "protobuf", "scipy", "threadpoolctl"}
IMPORT_SCRIPT = """
import importlib, pkgutil
for name in ("blindtune.site", "blindtune.audit"):
    for module in pkgutil.walk_packages(importlib.import_module(name).__path__, name + "."):
        importlib.import_module(module.name)
"""


def build_environment():
    # With bytecode files, a module is compiled once and not in every process.
    removed_names = ("PYTHONPATH", "PYTHONDONTWRITEBYTECODE")
    return {name: value for name, value in os.environ.items() if name not in removed_names}


def run_command(directory, *arguments):
    result = subprocess.run(
        arguments, cwd=directory, env=build_environment(), capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def install_package(directory, requirement):
    """Return the `bin` directory of a new environment with only `requirement`."""
    run_command(directory, "uv", "venv", "--python", sys.executable, "environment")
    run_command(directory, "uv", "pip", "install", "--python", "environment", requirement)
    return directory / "environment/bin"


@pytest.fixture(scope="module")
def requirement_urls(tmp_path_factory):
    """A wheel and a git repository of the working tree, including its uncommitted changes."""
    source = tmp_path_factory.mktemp("source")
    shutil.copytree(REPOSITORY / "src", source / "src")
    for name in (".gitignore", "pyproject.toml", "README.md"):
        for path in REPOSITORY.glob(name):
            shutil.copy(path, source)
    run_command(source, "git", "init", "--quiet")
    run_command(source, "git", "add", ".")
    identity = ("-c", "user.name=test", "-c", "user.email=test@example.test")
    run_command(source, "git", *identity, "commit", "--quiet", "--message", "Copy the sources")
    run_command(source, "uv", "build", "--wheel")
    return {"wheel": next(source.glob("dist/*.whl")).as_uri(), "git": f"git+{source.as_uri()}"}


def test_installed_package_runs_the_quickstart_and_reports_every_key(requirement_urls, tmp_path):
    programs = install_package(tmp_path, f"blindtune[coordinator] @ {requirement_urls['wheel']}")
    scenario = shutil.copy(REPOSITORY / "scenarios/quickstart.toml", tmp_path)
    command = [programs / "blindtune", "simulate", scenario, "--output-directory", "out"]
    run_reporting_command(command, tmp_path / "out", cwd=tmp_path, env=build_environment())
    report, rows = load_checked_results(Path(scenario), tmp_path / "out")
    assert set(get_states(report).values()) == {"completed"}
    released_rows = [row for row in rows if row["mean"]]
    assert report["decisions_per_second"] == pytest.approx(
        len(released_rows) / report["duration_seconds"], rel=1e-3
    )
    latency = report["release_latency_seconds"]
    assert 0 < latency["p50"] <= latency["p99"]
    assert report["peak_open_aggregations"] > 1
    assert report["failover_seconds"] == []
    for study in report["studies"]:
        assert study["best_params"] == study["recommendations"][-1]["params"]
        assert study["best_score_estimate"] == pytest.approx(study["true_score"], abs=0.15)
    assert all(site["bytes_sent"] > 0 < site["bytes_received"] for site in report["sites"])
    assert all(site["budget_fraction_spent"] > 0 for site in report["sites"])
    assert report["resources"]["site"]["process_count"] == len(report["sites"])


def test_git_installs_the_same_files_as_the_wheel(requirement_urls, tmp_path):
    contents = {}
    for kind, url in requirement_urls.items():
        run_command(
            tmp_path,
            "uv",
            "pip",
            "install",
            "--no-deps",
            "--python",
            sys.executable,
            "--target",
            kind,
            f"blindtune @ {url}",
        )
        patterns = ("blindtune/**/*.*", "*.dist-info/METADATA", "*.dist-info/entry_points.txt")
        contents[kind] = {
            path.relative_to(tmp_path / kind): path.read_bytes()
            for pattern in patterns
            for path in (tmp_path / kind).glob(pattern)
        }
    assert Path("blindtune/coordinator/api/dashboard/index.html") in contents["git"]
    assert contents["git"] == contents["wheel"]


def test_site_install_has_no_coordinator_dependency(requirement_urls, tmp_path):
    programs = install_package(tmp_path, f"blindtune @ {requirement_urls['wheel']}")
    listing = run_command(tmp_path, "uv", "pip", "list", "--python", "environment", "--format=json")
    assert not COORDINATOR_PACKAGES & {package["name"] for package in json.loads(listing)}
    run_command(tmp_path, programs / "python", "-c", IMPORT_SCRIPT)
    run_command(tmp_path, programs / "blindtune", "kit", "request", "alder", "kit")
    assert "preflight" in run_command(tmp_path, programs / "blindtune", "site", "--help")

    example = REPOSITORY / "examples/digits"
    arguments = ["rehearse", example / "study.toml", "--policy", example / "policy.toml"]
    command = [programs / "blindtune", *arguments]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    assert result.returncode == 2
    assert "needs 'blindtune[coordinator]'" in result.stderr
