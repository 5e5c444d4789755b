"""A diverged training's checkpoint is never resumed, and its later rungs look like any others."""

import itertools
import math
import textwrap

import numpy as np
import pytest
from msgspec.structs import replace

from tests.site.backend_driver import BackendDriver
from tests.site.builders import create_policy

SOURCE = """
    import math
    LABELS = [1] * 100
    def predict(nan_count):
        return dict(predictions=[math.nan] * nan_count + [0.9] * (100 - nan_count), labels=LABELS)
    def train(epochs, completed_epochs, checkpoint_directory, study_name, **_):
        path = checkpoint_directory / "epochs"
        assert (int(path.read_text()) if path.exists() else 0) == completed_epochs
        for epoch in range(completed_epochs, epochs):
            if study_name and epoch == {epoch}:
                {divergence}
            path.write_text(str(epoch + 1))
        return {result}
"""


@pytest.fixture
def open_with_metric(open_backend):
    async def open_with(source):
        driver = await open_backend(source, metrics=("accuracy",))
        driver.terms = replace(driver.terms, metric="accuracy")
        driver.delayed = []
        driver.health.sample_delay = lambda observation: driver.delayed.append(observation) or 0
        return driver

    return open_with


@pytest.mark.parametrize(("epoch", "first_rung"), [(0, 0), (1, 1), (2, 1)])
@pytest.mark.parametrize(
    "divergence", ["raise FloatingPointError", "return math.nan", "return predict(100)"]
)
async def test_later_rungs_of_a_diverged_trial_have_the_worst_score_and_a_delay(
    open_with_metric, divergence, epoch, first_rung
):
    source = SOURCE.format(epoch=epoch, divergence=divergence, result="predict(0)")
    scores, delayed_epochs = [], []
    for rung in range(3):
        driver = await open_with_metric(source)
        scores.append(await driver.train_trial(rung=rung))
        delayed_epochs += [(item.completed_epochs, item.epochs) for item in driver.delayed]
        assert driver.charged_failures == driver.alarms == []
        await driver.backend.close()
    assert scores[:first_rung] == [1] * first_rung
    assert all(score == 0 or math.isnan(score) for score in scores[first_rung:])
    assert delayed_epochs == [(0, 1), (1, 3), (3, 9)][first_rung:]


@pytest.mark.parametrize(("epoch", "expected"), [(0, [0.4, 0.4, 0.4]), (1, [1, 0.4, 0.4])])
async def test_unsaved_training_with_some_finite_predictions_is_repeated(
    open_with_metric, epoch, expected
):
    source = SOURCE.format(epoch=epoch, divergence="return predict(60)", result="predict(0)")
    driver = await open_with_metric(source)
    assert [await driver.train_trial(rung=rung) for rung in range(3)] == pytest.approx(expected)


@pytest.mark.parametrize("metric", ["accuracy", "log_loss", "auc"])
async def test_one_nan_prediction_moves_no_later_rung_by_more_than_its_charge(tmp_path, metric):
    """The model recovers at rung 1. `trial_number` is the count of NaN predictions at rung 0."""
    source = """
        import numpy as np
        def train(epochs, checkpoint_directory, trial_number, **_):
            (checkpoint_directory / "epochs").write_text(str(epochs))
            labels = np.arange(100) % 2
            predictions = labels.astype(float)
            predictions[: trial_number * (epochs == 1)] = np.nan
            return dict(predictions=predictions, labels=labels)
    """
    (tmp_path / "trainer.py").write_text(textwrap.dedent(source))
    policy = create_policy(tmp_path, function="trainer:train")
    trainers = {"model": replace(policy.trainers["model"], metrics=(metric,))}
    policy = replace(policy, trainers=trainers, positive_records=50, negative_records=50)
    driver, nan_counts, scores = BackendDriver(policy, tmp_path), [0, 1, 50, 51, 99, 100], []
    driver.terms = replace(driver.terms, metric=metric)
    await driver.backend.open(driver)
    try:
        for count, rung in itertools.product(nan_counts, range(3)):
            scores.append(await driver.train_trial(trial_id=count, trial_numbers=count, rung=rung))
    finally:
        await driver.backend.close()
    table = np.reshape(scores, (-1, 3))
    losses = table / 5 if metric == "log_loss" else 1 - table
    for rung in range(metric == "auc", 3):  # At rung 0, an AUC's loss is not linear in the count.
        assert losses[:, rung] == pytest.approx(np.array(nan_counts) / 100, abs=1e-6)


async def test_infinite_predictions_do_not_limit_later_rungs(open_with_metric):
    result = "dict(predictions=[0.9 if completed_epochs else math.inf] * 100, labels=LABELS)"
    result = f"{result} if study_name else predict(0)"
    driver = await open_with_metric(SOURCE.format(epoch=-1, divergence="pass", result=result))
    assert [await driver.train_trial(rung=rung) for rung in range(2)][1] == 1


async def test_first_check_neither_resumes_nor_times_a_diverged_training(open_backend):
    source = """
        def train(completed_epochs, checkpoint_directory, **_):
            if completed_epochs:
                (checkpoint_directory / "model").read_text()
            raise OverflowError
    """
    driver = await open_backend(source, settings={"x": {"type": "float", "low": 0, "high": 1}})
    assert driver.health.is_offered
    assert {item.seconds for item in driver.health._list_successes()} == {0}
    assert math.isnan(await driver.train_trial({"x": 0.5}, rung=2))
