"""`site report`: a site's own scores of a study's winner and baseline."""

import contextlib

import pytest
from msgspec.structs import replace

from blindtune.cli.site_tables import format_report
from blindtune.schema.errors import InputError
from blindtune.schema.shared_models import ModelSource
from blindtune.schema.space import SearchSpace
from blindtune.site.policy import load_policy
from blindtune.site.training.local_report import create_report
from blindtune.site.training.model_export import SiteStudies
from blindtune.site.training.study_table import LocalScores, StudyResult, StudyRow, StudyTable
from blindtune.site.training.training import LogTime, StudyId, create_training
from tests.site.backend_driver import BackendDriver
from tests.site.builders import create_terms

POLICY = """
epsilon = 8.0
validation_records = 1000

[trainers.model]
function = "trainer:train"
settings = { x = { type = "float", low = 0.0, high = 1.0 } }
"""
TRAINER = """
def train(params, epochs, completed_epochs, checkpoint_directory, trial_number):
    (checkpoint_directory / "model").write_text(str(epochs))
    return float("nan") if trial_number == 9 else params["x"] / 2 + trial_number / 100
"""
WINNER, BASELINE, RIVAL = {"x": 0.8}, {"x": 0.2}, {"x": 0.7}


@contextlib.asynccontextmanager
async def open_driver(directory):
    (directory / "trainer.py").write_text(TRAINER)
    (directory / "policy.toml").write_text(POLICY)
    driver = BackendDriver(load_policy(directory / "policy.toml"), directory)
    await driver.backend.open(driver)
    try:
        yield driver
    finally:
        await driver.backend.close()


async def confirm_trial(driver, params, number):
    rung = len(driver.terms.rung_epochs) - 1
    await driver.train_trial(params, number, rung, trial_numbers=number, is_confirmation=True)


async def end_study(driver, directory, winner=WINNER, baseline=BASELINE):
    codes = SearchSpace(driver.terms.search_space).encode_params([baseline] * bool(baseline))
    driver.end_study(winner, 1, 1, [1], baseline_codes=codes.ravel())
    await driver.wait_until_reconciled()
    return SiteStudies(directory / "data").create_report(driver.terms.name)


@pytest.mark.parametrize("maximize", [True, False])
async def test_the_scores_outlast_the_baselines_models(tmp_path, maximize):
    async with open_driver(tmp_path) as driver:
        driver.terms = replace(driver.terms, maximize=maximize)
        for params, number in ((WINNER, 1), (BASELINE, 2), (WINNER, 3), (RIVAL, 4), (BASELINE, 9)):
            await confirm_trial(driver, params, number)
        with pytest.raises(InputError, match="has not ended"):
            SiteStudies(tmp_path / "data").create_report(driver.terms.name)
        report = await end_study(driver, tmp_path)

    assert len(list(tmp_path.glob("data/studies/*/*.model.json"))) == 1
    assert report.model_scores == {"score": pytest.approx(0.41)}
    assert report.winner.values == {"score": pytest.approx([0.41, 0.43])}
    assert report.baseline.means == {"score": pytest.approx(0.12)}
    assert report.gains == {"score": pytest.approx(0.3 if maximize else -0.3)}
    text = " ".join(format_report(report).split())
    assert "2 trainings, of which 1 diverged" in text
    assert f"score 0.41 0.42 0.12 {'+' if maximize else '-'}0.3" in text


async def test_a_site_that_missed_the_confirmations_has_its_retrained_winner(tmp_path):
    async with open_driver(tmp_path) as driver:
        report = await end_study(driver, tmp_path)

    assert report.model_scores == report.winner.means == {"score": pytest.approx(0.41)}
    assert (report.baseline.training_count, report.gains) == (0, {})
    assert "{'x': 0.2}; this site has no score of it" in format_report(report)


@pytest.mark.parametrize("baseline", [WINNER, None])
async def test_there_is_no_gain_without_another_baseline(tmp_path, baseline):
    async with open_driver(tmp_path) as driver:
        await confirm_trial(driver, WINNER, 1)
        report = await end_study(driver, tmp_path, baseline=baseline)

    assert (report.is_baseline_winner, report.gains) == (baseline is not None, {})
    assert ("the same settings as the winner" in format_report(report)) == (baseline is not None)


def test_each_gain_has_the_direction_of_its_metric_in_the_study():
    terms = create_terms()
    winner = create_training(terms, WINNER, 9, 1, is_confirmation=True)
    result = StudyResult(LogTime(1, 1), winner, terms=terms, baseline_params=BASELINE)
    scores = [
        LocalScores(2, BASELINE, ("auc", "brier", "speed:0.0:9.0"), (0.7, 0.3, 4.0)),
        LocalScores(1, WINNER, ("auc", "brier", "speed:9.0:0.0"), (0.8, 0.1, 5.0)),
    ]

    report = create_report(StudyRow(winner.study_id, result=result, scores=scores), None)

    assert report.gains == pytest.approx({"auc": 0.1, "brier": 0.2, "speed": 1.0})


async def test_site_trains_no_winner_of_a_study_with_shared_models(tmp_path):
    async with open_driver(tmp_path) as driver:
        driver.terms = replace(driver.terms, shared_models=ModelSource())
        driver.end_study(WINNER)
        await driver.wait_until_reconciled()
    studies = SiteStudies(tmp_path / "data")
    assert [(item.winner, item.training_count) for item in studies.summarize_studies()] == [
        (None, 0)
    ]
    with pytest.raises(InputError, match="blindtune model download"):
        studies.export_model("study", tmp_path / "model")


async def test_a_replaced_row_raises_an_alarm_and_keeps_its_file(tmp_path):
    async with open_driver(tmp_path) as driver:
        await confirm_trial(driver, WINNER, 1)
        await end_study(driver, tmp_path)
    (path,) = tmp_path.glob("data/study-table/*.json")
    path.write_bytes(content := path.read_bytes().replace(b"0.41", b"0.51"))
    with StudyTable(tmp_path / "data").update_row(StudyId("study", b"")) as row:
        row.training_count += 1
    async with open_driver(tmp_path) as driver:
        assert [f"{path} is damaged" in alarm for alarm in driver.alarms] == [True]
    assert path.with_suffix(".json.damaged").read_bytes() == content


async def test_a_winner_that_is_trained_later_has_the_metrics_of_its_study(open_backend, tmp_path):
    source = """
        def train(checkpoint_directory, **_):
            (checkpoint_directory / "model").touch()
            return {"predictions": [0.75] * 100, "labels": [1] * 100, "latency": 20}
    """
    metrics = ("accuracy", "log_loss")
    driver = await open_backend(source, metrics=metrics, measurements={"latency": (0, 100)})
    tracked_metrics, noise = ("latency:100.0:0.0", "dropped:1.0:0.0"), ((0.5,) * 3,) * 2
    driver.terms = replace(
        driver.terms, metric="accuracy", tracked_metrics=tracked_metrics, tracked_noise=noise
    )
    StudyTable(tmp_path / "data").add_training_time(StudyId(driver.terms.name, b""), 1.0)
    driver.end_study()
    await driver.wait_until_reconciled()
    report = SiteStudies(tmp_path / "data").create_report(driver.terms.name)
    assert report.model_scores == {"accuracy": 1.0, "latency": pytest.approx(20)}


@pytest.mark.parametrize("choices", [(1.0, 1), (True, 1)])
def test_choices_that_python_calls_equal_are_two_configurations(choices):
    winner, baseline = ({"x": choice} for choice in choices)
    training = create_training(terms := create_terms(), winner, 9, 1, True)
    result = StudyResult(LogTime(1, 1), training, terms=terms, baseline_params=baseline)
    scores = [LocalScores(1, winner, (), (0.9,)), LocalScores(2, baseline, (), (0.6,))]
    report = create_report(StudyRow(training.study_id, result=result, scores=scores), None)
    assert not report.is_baseline_winner and report.gains == {"score": pytest.approx(0.3)}
