"""Predictions, the trial's context, and the winner's model."""

import json

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.schema.errors import InputError
from blindtune.site.policy import DeclaredCounts
from blindtune.site.training.model_export import SiteStudies
from blindtune.site.training.score_file import read_scores
from blindtune.site.training.trainer_process import TrainingError
from tests.site.builders import read_trainer_events
from tests.support.waiting import wait_until


@pytest.fixture
def read_studies(tmp_path):
    return lambda: SiteStudies(tmp_path / "data")


async def test_trainer_gets_the_context_that_it_asks_for(open_backend, tmp_path):
    driver = await open_backend("""
        def train(study_name, trial_number, seed, **_):
            print(study_name, trial_number, seed, file=open("calls", "a"))
            return 0.5
    """)
    for number, rung in ((5, 0), (5, 1), (6, 0)):
        await driver.train_trial(trial_id=number, rung=rung, trial_numbers=number)
    first, second, third = map(str.split, (tmp_path / "calls").read_text().splitlines()[-3:])
    assert (first[:2], third[:2]) == (["study", "5"], ["study", "6"])
    assert first[2] == second[2] != third[2]
    # The plan's digest covers the number. Neither it nor the id alone can repeat a seed.
    for trial_id, number in ((6, 99), (7, 5)):
        await driver.train_trial(trial_id=trial_id, rung=1, trial_numbers=number)
        received_number, seed = (tmp_path / "calls").read_text().split()[-2:]
        assert received_number == str(number) and seed not in (first[2], third[2])


@pytest.mark.parametrize("setup", ["array = list", "from numpy import array"])
async def test_only_a_confirmation_has_the_reported_metrics(open_backend, setup):
    source = f"""
        {setup}
        def train(**_):
            return dict(predictions=array([0.9] * 100), labels=array([1] * 75 + [0] * 25))
    """
    driver = await open_backend(source, metrics=("accuracy", "brier"))
    driver.terms = replace(
        driver.terms, metric="accuracy", reported_metrics=("brier",), reported_noise=(1.0,)
    )
    assert (await driver.train_trial(), driver.reported_scores) == (0.75, {})
    assert await driver.train_trial(trial_id=1, rung=2, is_confirmation=True) == 0.75
    assert driver.reported_scores == {10: pytest.approx([0.21])}


@pytest.mark.parametrize(
    ("predictions", "labels", "expected"),
    [
        ([0.1, 0.2, 0.3, 0.4], [0, 0, 0, 1], "positive_records = 2 is too high"),
        ([-3, 0.2, 0.3, 4], [0, 0, 1, 1], "not probabilities"),
        ([0.1, 0.2, 0.3, 0.4], [1, 1, 2, 2], "not class indices"),
    ],
)
def test_suspicious_values_give_a_score_and_a_warning(tmp_path, predictions, labels, expected):
    (tmp_path / "score").write_text(json.dumps({"predictions": predictions, "labels": labels}))
    scores = read_scores(tmp_path / "score", ("auc", "brier"), DeclaredCounts(4, 2, 2), (0, 1))
    assert np.isfinite(scores.values).all()
    assert expected in scores.problem
    with pytest.raises(TrainingError, match="fewer than validation_records = 5"):
        read_scores(tmp_path / "score", ("auc",), DeclaredCounts(5, 2, 2), (0, 1))


async def test_only_the_confirmed_winner_is_kept_and_exported(open_backend, read_studies, tmp_path):
    driver = await open_backend()
    for trial_id, behavior in enumerate(["succeed", "hang at 3"]):
        await driver.train_trial(behavior, trial_id, 2, is_confirmation=True, trial_numbers=7)
    driver.backend.end_trials(np.array([0, 1]))
    with pytest.raises(InputError, match="it has no winner"):
        read_studies().export_model("study", tmp_path / "model")
    await driver.backend.close()
    driver = await open_backend()
    driver.end_study(trial_number=7)
    await driver.wait_until_reconciled()
    await driver.backend.close()

    read_studies().export_model("study", tmp_path / "model")

    assert (tmp_path / "model/checkpoint/epochs").read_text() == "9"
    description = json.loads((tmp_path / "model/model.json").read_text())
    assert (description["params"], description["trial_number"]) == ({"behavior": "succeed"}, 7)
    assert len(list((tmp_path / "data/studies").rglob("epochs"))) == 1
    (summary,) = read_studies().summarize_studies()
    assert summary.training_count == len(read_trainer_events(tmp_path)) == 2
    assert summary.training_seconds > 0


async def test_missed_winner_is_trained_in_idle_time_also_after_a_restart(
    open_backend, read_studies, tmp_path
):
    driver = await open_backend()
    await driver.train_trial()
    driver.end_study("wait for file", trial_number=7)
    await wait_until(lambda: len(read_trainer_events(tmp_path)) == 2)
    assert await driver.train_trial(trial_id=1) == 0.01
    await driver.backend.close()
    (tmp_path / "proceed").touch()
    driver = await open_backend()
    await wait_until(lambda: read_studies().summarize_studies()[0].model_path)
    assert driver.results == {}
