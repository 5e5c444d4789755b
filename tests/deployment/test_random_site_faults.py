"""Real sites under random kills, divergences, extensions and policy edits.

Every release must match a plaintext training, and every exported model must be the confirmed one.
`SITE_FAULT_SEEDS`, `SITE_FAULT_EXTENSIONS` and `SITE_FAULT_FILE_BYTES` select a longer run.
"""

import json
import os
import random
import signal
import time
from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from blindtune.site.training.model_export import SiteStudies
from tests.deployment import live_consortium

SEEDS = list(map(int, os.environ.get("SITE_FAULT_SEEDS", "0").split()))
EXTENSION_COUNT = int(os.environ.get("SITE_FAULT_EXTENSIONS", "1"))
FILE_BYTES = int(os.environ.get("SITE_FAULT_FILE_BYTES", "50000"))
SITE_NAMES, TRIAL_COUNT, FAULTS_PER_END = "abcd", 6, 4
POLICY = """
epsilon = 1e9
exposure_budget = 1e12
minimum_total_noise = 1e-4
validation_records = 500
consented_group_size = 1

[trainers.linear]
function = "trainer:train"
stop_grace_seconds = 1
settings = { x = { type = "float", low = 0.0, high = 1.0 } }
"""
# Each epoch appends to 16 files, and the score counts their bytes. Site "a" diverges at a high x.
TRAINER = f"""
import json, os

def train(params, epochs, completed_epochs, checkpoint_directory, study_name, trial_number, seed):
    site_name = os.path.relpath(checkpoint_directory).split("/")[0]
    paths = [checkpoint_directory / f"part-{{index}}-{{seed}}" for index in range(16)]
    for epoch in range(completed_epochs, epochs):
        if site_name == "a" and epoch == 1 and params["x"] > 0.6:
            raise FloatingPointError
        for path in paths:
            with path.open("ab") as file:
                file.write(bytes({FILE_BYTES}))
    saved_epochs = sum(path.stat().st_size for path in paths) / 16 / {FILE_BYTES}
    is_local = "scratch" in checkpoint_directory.parts
    model = json.dumps([trial_number, seed, saved_epochs, is_local])
    (checkpoint_directory / "model").write_text(model)
    if study_name:
        with open(f"{{site_name}}.models", "a") as file:
            file.write(model + "\\n")
    return params["x"] * saved_epochs / 3
"""
STUDY = replace(
    live_consortium.STUDY,
    search_space={"x": {"type": "float", "low": 0.4, "high": 1.0}},
    trial_count=TRIAL_COUNT,
    rung_epochs=(1, 2, 3),
    total_noise=0.001,
)


def inject_fault(live, rng):
    """Stop a site just after one of its trainings, and sometimes run it with a narrower policy."""
    path = Path(f"{(name := rng.choice(SITE_NAMES))}.models")
    path.touch()
    size, deadline_time = path.stat().st_size, time.monotonic() + 2
    while path.stat().st_size == size and time.monotonic() < deadline_time:
        time.sleep(0.001)
    time.sleep(rng.uniform(0, 0.1))
    live.processes[name].send_signal(rng.choice([signal.SIGTERM, signal.SIGKILL]))
    live.stop_members(name)
    is_narrow = name == "d" and rng.random() < 0.5
    live.start_member(name, "narrow.toml" if is_narrow else "policy.toml")


def check_releases(live):
    releases = [row for row in live.client.export_study("study").evaluations if row.cohort]
    assert len(releases) >= TRIAL_COUNT
    for row in releases:
        x, cohort = row.params["x"], int(row.cohort, 16)
        diverged_count = cohort & 1 if row.epochs > 1 and x > 0.6 else 0
        expected = x * row.epochs / 3 * (1 - diverged_count / cohort.bit_count())
        assert abs(row.mean - expected) < 7 * row.noise_sd, row


def check_model(live, run_cli, name, recommendation, output_directory):
    numbers = {recommendation.trial} | {
        row.trial
        for row in live.client.export_study("study").evaluations
        if row.is_confirmation and row.cohort and row.params == recommendation.params
    }

    def has_outcome():
        return any(
            summary.winner
            and summary.winner["trial_number"] in numbers
            and (summary.model_path or "diverged" in (summary.problem or ""))
            for summary in SiteStudies(Path(name, "data")).summarize_studies()
        )

    live.wait_until(has_outcome)
    arguments = ("site", "export-model", "study", output_directory, f"--data-directory={name}/data")
    if name == "a" and recommendation.params["x"] > 0.6:
        assert "diverged" in run_cli(*arguments, expected_exit_code=2)
        return None
    run_cli(*arguments)
    parts = list((output_directory / "checkpoint").glob("part-*"))
    assert [path.stat().st_size for path in parts] == [3 * FILE_BYTES] * 16
    for path in parts:
        path.unlink()
    model = json.loads((output_directory / "checkpoint/model").read_text())
    assert model[0] in numbers
    return model


@pytest.mark.parametrize("seed", SEEDS)
def test_releases_and_models_are_right_under_random_site_faults(run_cli, monkeypatch, seed):
    for name, value in {"POLICY": POLICY, "TRAINER": TRAINER, "STUDY": STUDY}.items():
        monkeypatch.setattr(live_consortium, name, value)
    Path("narrow.toml").write_text(POLICY.replace("high = 1.0", "high = 0.99"))
    rng, former_losers = random.Random(seed), set()
    with closing(live_consortium.LiveConsortium(run_cli)) as live:
        live.start_consortium(SITE_NAMES, replica_count=1)
        for index in range(EXTENSION_COUNT + 1):
            if index:
                live.client.extend_study("study", trial_count=TRIAL_COUNT * (index + 1))
            for _ in range(FAULTS_PER_END):
                inject_fault(live, rng)
            live.wait_until(lambda: live.client.get_study("study").state.is_terminal)
            live.restart_members("d")
            check_releases(live)
            winner = live.client.get_study("study").recommendation
            for name in SITE_NAMES:
                if model := check_model(live, run_cli, name, winner, Path(f"{name}-{index}")):
                    number, model_seed, epochs, is_local = model
                    assert model_seed == live.derive_seed(name, number)
                    assert epochs == 3
                    if winner.confirmation_count and winner.trial not in former_losers:
                        assert not is_local or name in winner.missing_sites
            evaluations = live.client.export_study("study").evaluations
            former_losers |= {row.trial for row in evaluations} - {winner.trial}
        assert [live.read_site_status(name).alarms for name in SITE_NAMES] == [[]] * 4
