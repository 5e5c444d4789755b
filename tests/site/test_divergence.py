"""A diverged training's checkpoint is never resumed, and its later rungs look like any others."""

import asyncio
import itertools
import math
import shutil
import textwrap
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.metrics.catalog import count_effective_records, parse_metric
from blindtune.site.training import checkpoints, model_store, training_slot
from tests.site.backend_driver import BackendDriver
from tests.site.builders import create_policy
from tests.support.waiting import wait_until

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


@pytest.mark.parametrize("saving", ["True", "not is_diverging", "False"])
@pytest.mark.parametrize(("class_count", "nan_epochs"), [(2, 1), (2, 3), (3, 1)])
async def test_adjacent_nan_counts_differ_by_at_most_the_charged_sensitivity(
    tmp_path, saving, class_count, nan_epochs
):
    """`trial_number` is the count of NaN rows at `nan_epochs`. Each trained epoch adds 4 hits."""
    source = f"""
        import numpy as np
        def train(epochs, completed_epochs, checkpoint_directory, study_name, trial_number, **_):
            path = checkpoint_directory / "epochs"
            saved_epochs = int(path.read_text()) if path.exists() else 0
            trained_epochs = saved_epochs + epochs - completed_epochs
            is_diverging = bool(study_name) and epochs == {nan_epochs}
            if {saving}:
                path.write_text(str(trained_epochs))
            labels = np.arange(100) % {class_count}
            classes = (labels + (np.arange(100) < 100 - 4 * trained_epochs)) % {class_count}
            rows = np.eye({class_count})[classes]
            rows[: trial_number * is_diverging] = np.nan
            return dict(predictions=rows[:, 1] if {class_count} == 2 else rows, labels=labels)
    """
    metrics = ("accuracy", "log_loss", "brier")
    if class_count == 2:
        metrics = ("balanced_accuracy", "sensitivity", "auc", *metrics)
    (tmp_path / "trainer.py").write_text(textwrap.dedent(source))
    policy = create_policy(tmp_path, function="trainer:train")
    trainers = {"model": replace(policy.trainers["model"], metrics=metrics)}
    policy = replace(policy, trainers=trainers, positive_records=50, negative_records=50)
    driver, scores = BackendDriver(policy, tmp_path), {}
    # A confirmation below the last rung has reported metrics, and one call per rung.
    driver.terms = replace(
        driver.terms,
        metric=metrics[0],
        reported_metrics=metrics[1:],
        reported_noise=(0.5,) * len(metrics[1:]),
        rung_epochs=(1, 3, 9, 27),
        total_noise=(0.5,) * 4,
    )
    await driver.backend.open(driver)
    try:
        for count in (0, 1, 50, 51, 99, 100):
            score = await driver.train_trial(
                trial_id=count, trial_numbers=count, rung=2, is_confirmation=True
            )
            scores[count] = np.array([score, *driver.reported_scores.popitem()[1]])
    finally:
        await driver.backend.close()
    (dataset,) = policy.get_datasets().values()
    for (index, name), count in itertools.product(enumerate(metrics), (0, 50, 99)):
        record_count = count_effective_records(name, dataset.get_record_counts())
        sensitivity = np.ptp(parse_metric(name).score_range) / record_count
        assert abs(scores[count + 1] - scores[count])[index] <= sensitivity + 1e-9, (name, count)


@pytest.mark.parametrize(
    ("saving", "expected"),
    [("False", [0, 1, 3]), ("not completed_epochs", [0, 1, 3]), ("epochs != 3", [0, 1, 0])],
)
async def test_unsaved_epochs_are_completed_only_if_the_trainer_never_updates_a_checkpoint(
    open_backend, saving, expected
):
    source = f"""
        def train(epochs, completed_epochs, checkpoint_directory, **_):
            if {saving}:
                (checkpoint_directory / f"epoch-{{epochs}}").touch()
            return completed_epochs / 100
    """
    for rung, completed_epochs in enumerate(expected):
        driver = await open_backend(source)
        assert await driver.train_trial(rung=rung) == completed_epochs / 100
        await driver.backend.close()


async def test_one_trials_write_does_not_change_the_completed_epochs_of_another(open_backend):
    driver = await open_backend("""
        def train(epochs, completed_epochs, checkpoint_directory, trial_number, **_):
            if trial_number == 1:
                (checkpoint_directory / f"warnings-{epochs}.log").touch()
            return completed_epochs / 100
    """)
    for number in (1, 2):
        assert await driver.train_trial(trial_id=number, trial_numbers=number, rung=2) == 0.03


@pytest.mark.parametrize("writes_in_checks", [False, True])
async def test_a_write_in_a_health_check_repeats_no_epoch_of_external_state(
    open_backend, writes_in_checks
):
    driver = await open_backend(f"""
        from pathlib import Path
        def train(epochs, completed_epochs, checkpoint_directory, study_name, **_):
            path = Path(__file__).with_name("external-state")
            if not completed_epochs:
                (checkpoint_directory / "job-id").touch()
                path.write_text("0")
            elif {writes_in_checks} and not study_name:
                (checkpoint_directory / "warnings.log").touch()
            path.write_text(str(int(path.read_text()) + epochs - completed_epochs))
            return int(path.read_text()) / 100
    """)
    assert [await driver.train_trial(rung=rung) for rung in range(3)] == [0.01, 0.03, 0.09]


@pytest.mark.parametrize(
    ("saving", "has_outage", "expected_epochs"),
    [
        ("not study_name", False, 0),
        ("not study_name", True, 0),
        ("False", False, 1),
        ("False", True, 1),
    ],
)
async def test_a_skipped_save_is_detected_after_a_start_without_save_markers(
    open_backend, tmp_path, monkeypatch, saving, has_outage, expected_epochs
):
    """A data directory of 0.3.0 has a trainer's health record, but no markers."""
    monkeypatch.setattr("blindtune.site.training.trainer_health.MIN_SUSPENSION_SECONDS", 0.1)
    source = f"""
        from pathlib import Path
        def train(epochs, completed_epochs, checkpoint_directory, study_name, **_):
            assert study_name or not Path(__file__).with_name("outage").exists()
            if {saving}:
                (checkpoint_directory / f"epoch-{{epochs}}").touch()
            return completed_epochs / 100
    """
    await (await open_backend(source)).backend.close()
    shutil.rmtree(tmp_path / "data/save-markers", ignore_errors=True)
    if has_outage:
        (tmp_path / "outage").touch()
    driver = await open_backend(source)
    (tmp_path / "outage").unlink(missing_ok=True)
    await wait_until(lambda: not driver.backend.is_suspended(driver.terms))
    assert await driver.train_trial(rung=1) == expected_epochs / 100


async def test_a_blocked_check_for_save_markers_suspends_only_its_trainer(
    open_backend, tmp_path, monkeypatch
):
    name = "blindtune.site.training.subprocess_backend.MARKER_CHECK_WAIT_SECONDS"
    monkeypatch.setattr(name, 0.1)
    source = """
        import time
        from pathlib import Path
        def train(completed_epochs, checkpoint_directory, **_):
            while Path(__file__).with_name("queue-is-full").exists():
                time.sleep(0.01)
            return completed_epochs / 100
    """
    await (await open_backend(source)).backend.close()
    shutil.rmtree(tmp_path / "data/save-markers")
    (tmp_path / "queue-is-full").touch()
    driver = await asyncio.wait_for(open_backend(source), 5)
    assert driver.backend.is_suspended(driver.terms)
    assert "saves checkpoints" in driver.health.list_problems()[0]
    (tmp_path / "queue-is-full").unlink()
    await wait_until(lambda: not driver.backend.is_suspended(driver.terms))
    assert await driver.train_trial(rung=1) == 0.01
    assert not driver.health.list_problems()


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


@pytest.mark.parametrize("is_confirmation", [False, True])
@pytest.mark.parametrize("nan_count", [0, 60, 100])
async def test_the_delay_of_a_divergence_accounts_for_every_hash(
    open_with_metric, monkeypatch, nan_count, is_confirmation
):
    """Each hash takes 1 s on the slot's clock. Any outside `seconds` would show a divergence."""
    result = f"predict({nan_count} * bool(study_name))"
    driver = await open_with_metric(SOURCE.format(epoch=-1, divergence="pass", result=result))
    compute_digest = Mock(wraps=checkpoints.compute_content_digest)
    for module in (checkpoints, model_store):
        monkeypatch.setattr(module, "compute_content_digest", compute_digest)
    clock = SimpleNamespace(monotonic=lambda: float(compute_digest.call_count))
    monkeypatch.setattr(training_slot, "time", clock)

    for rung in [2] if is_confirmation else range(3):
        start_time = clock.monotonic()
        await driver.train_trial(rung=rung, is_confirmation=is_confirmation)
        observations = driver.delayed if nan_count else driver.health._record.successes
        assert observations[-1].seconds == clock.monotonic() - start_time > 0


async def test_a_divergence_with_an_unreadable_checkpoint_is_no_failure(open_with_metric):
    divergence = "checkpoint_directory.rmdir(); checkpoint_directory.touch(); return predict(100)"
    source = SOURCE.format(epoch=0, divergence=divergence, result="predict(0)")
    driver = await open_with_metric(source)
    assert (await driver.train_trial(), driver.charged_failures) == (0, [])
