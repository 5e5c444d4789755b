"""`blindtune plan` predicts durations from a list of sites."""

import json
import sys

import pytest
from typer.testing import CliRunner

from blindtune.cli.main import app
from blindtune.prediction import schedule
from blindtune.schema.errors import InputError

STUDY = """
name = "chest"
trainer = "chest"
search_space.rate = { type = "float", low = 0, high = 1 }
trial_count = 10
rung_epochs = [1]
seconds_per_epoch = 3600
sampler = "random"
"""
SITES = "name,epsilon,validation_records,relative_speed,training_slots\n" + "".join(
    f"h{index} [b],3,2000,{8 if index else 4},1\n" for index in range(6)
)


@pytest.fixture
def run_plan(tmp_path, monkeypatch):
    monkeypatch.setattr(schedule, "RUN_COUNT", 2)
    monkeypatch.delenv("BLINDTUNE_KIT", raising=False)

    def run_command(*options, sites=SITES, study=""):
        paths = [tmp_path / "sites.csv", tmp_path / "study.toml"]
        paths[0].write_text(sites or "")
        paths[1].write_text(STUDY + study)
        arguments = ["plan", *map(str, paths[sites is None :]), *options]
        return CliRunner().invoke(app, arguments, catch_exceptions=False)

    return run_command


def test_duration_follows_the_speeds_relative_to_the_median(run_plan):
    (study,) = json.loads(run_plan("--json").stdout)["schedule"]["studies"]
    assert study["shortest_seconds"] <= study["duration_seconds"] < study["longest_seconds"]
    assert study["slot_hours"]["h1 [b]"] == pytest.approx(13, rel=0.3)
    assert study["slot_hours"]["h0 [b]"] == pytest.approx(26, rel=0.3)


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        (
            {"sites": SITES.replace("relative_speed,training_slots", "a,b")},
            "neither training_slots",
        ),
        ({"study": "max_epochs = 1"}, "max_epochs = 1 must be at least 2"),
    ],
)
def test_budgets_are_shown_where_no_duration_is(run_plan, monkeypatch, options, expected_text):
    monkeypatch.setattr("os.cpu_count", lambda: 1)
    result = run_plan(**options)
    text = " ".join(result.stdout.split())
    assert (result.exit_code, "sufficient budget" in text, expected_text in text) == (0, True, True)


def test_budgets_are_shown_without_the_coordinator_extra(run_plan, monkeypatch):
    monkeypatch.setitem(sys.modules, "blindtune.prediction", None)
    result = run_plan()
    assert (result.exit_code, "blindtune[coordinator]" in result.stdout) == (0, True)


def test_study_file_alone_needs_a_kit(run_plan):
    with pytest.raises(InputError, match="give a list of sites first, or give --kit"):
        run_plan(sites=None)
