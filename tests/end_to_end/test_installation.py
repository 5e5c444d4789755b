"""Installs the package outside the checkout, as a site and as a coordinator."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

REPOSITORY = Path(__file__).parents[2]
COORDINATOR_PACKAGES = {"grpcio", "prometheus-client", "protobuf", "scipy", "threadpoolctl"}
IMPORT_SCRIPT = """
import importlib, pkgutil
for name in ("blindtune.site", "blindtune.audit"):
    for module in pkgutil.walk_packages(importlib.import_module(name).__path__, name + "."):
        importlib.import_module(module.name)
"""


def run_command(directory, *arguments):
    environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    result = subprocess.run(
        arguments, cwd=directory, env=environment, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def install_package(directory, requirement):
    """Return the `bin` directory of a new environment with only `requirement`."""
    run_command(directory, "uv", "venv", "--python", sys.executable, "environment")
    run_command(
        directory,
        "uv",
        "pip",
        "install",
        "--compile-bytecode",
        "--python",
        "environment",
        requirement,
    )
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


@pytest.mark.parametrize("kind", ["wheel", "git"])
def test_installed_package_runs_the_quickstart(requirement_urls, tmp_path, kind):
    programs = install_package(tmp_path, f"blindtune[coordinator] @ {requirement_urls[kind]}")
    scenario = shutil.copy(REPOSITORY / "scenarios/quickstart.toml", tmp_path)
    run_command(tmp_path, programs / "blindtune", "simulate", scenario, "--output-directory", "out")
    report = json.loads((tmp_path / "out/report.json").read_text())
    assert {study["state"] for study in report["studies"]} == {"completed"}
    assert report["promise_violations"] == []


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
