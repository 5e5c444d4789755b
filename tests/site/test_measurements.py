"""A trainer reports bounded values beside its score, which every evaluation of a study releases."""

import json
import math

import numpy as np
import pytest
from msgspec.structs import replace

from blindtune.metrics.measurements import Measurement
from blindtune.schema.errors import InputError
from blindtune.site.training.score_file import read_scores
from blindtune.site.training.trainer_process import TrainingError
from tests.metrics.test_sensitivity import Counts
from tests.site.builders import create_policy, create_terms

LATENCY = str(Measurement("latency_ms", 200, 0))
POLICY_FIELDS = {"measurements": {"latency_ms": (0, 200)}}
TRACKED_FIELDS = {"tracked_metrics": (LATENCY,), "tracked_noise": ((0.5,) * 3,)}
SOURCE = """
    import math
    def predict(nan_count):
        values = [math.nan] * nan_count + [0.9] * (100 - nan_count)
        return dict(predictions=values, labels=[1] * 100)
    def train(epochs, checkpoint_directory, study_name, **_):
        (checkpoint_directory / "epochs").write_text(str(epochs))
        if study_name and epochs == 1:
            return {first_result}
        return {result}
"""


def read_latency(tmp_path, **result):
    (tmp_path / "score").write_text(json.dumps({"score": 0.5} | result))
    return read_scores(tmp_path / "score", ("score", LATENCY), Counts(4, 0, 0), (0, 1)).values[1]


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        (30, 30),
        ([30], 30),
        (-1, 0),
        (math.inf, 200),
        (math.nan, 200),
        ([0, 40, 1e9, math.nan], 110),
    ],
)
def test_each_value_is_clipped_and_nan_is_the_worst(tmp_path, value, expected):
    assert read_latency(tmp_path, latency_ms=value) == expected


@pytest.mark.parametrize(
    ("result", "message"),
    [
        ({}, "lacks its measurement 'latency_ms'"),
        ({"latency_ms": [1, 2]}, "validation_records = 4"),
        ({"latency_ms": "fast"}, "latency_ms are not a numeric array"),
        ({"latency_ms": 1, "score": [1, 2]}, "'score' must be one number"),
    ],
)
def test_a_wrong_structure_fails_the_training(tmp_path, result, message):
    with pytest.raises(TrainingError, match=message):
        read_latency(tmp_path, **result)


def test_one_record_moves_a_measurement_by_at_most_its_share_of_the_range(tmp_path):
    rng, values = np.random.default_rng(0), [0, 200, 50, -5, 1e300, math.nan, math.inf, -math.inf]
    for others in rng.choice(values, (30, 3)).tolist():
        means = [read_latency(tmp_path, latency_ms=[*others, value]) for value in values]
        assert np.ptp(means) == pytest.approx(200 / 4)


async def test_a_trainer_with_its_own_score_serves_studies_with_and_without_it(open_backend):
    result = "dict(score=0.7, latency_ms=10 * epochs, model=object())"
    driver = await open_backend(SOURCE.format(first_result=result, result=result), **POLICY_FIELDS)
    assert (await driver.train_trial(), driver.reported_scores) == (0.7, {})
    driver.terms = replace(driver.terms, **TRACKED_FIELDS)
    assert [await driver.train_trial(trial_id=1, rung=rung) for rung in (0, 1)] == [0.7, 0.7]
    assert driver.reported_scores == {8: [10], 9: [30]}


async def test_a_trainer_that_omits_its_measurement_is_not_offered(open_backend):
    driver = await open_backend(SOURCE.format(first_result=0.7, result=0.7), **POLICY_FIELDS)
    assert not driver.health.is_offered and "lacks its measurement" in driver.health.error


@pytest.mark.parametrize(("nan_count", "expected"), [(100, 200), (99, 198)])
async def test_nan_predictions_give_the_worst_measurement_instead_of_a_failure(
    open_backend, nan_count, expected
):
    """One finite prediction also changes the next rung by no more than one record's share."""
    source = SOURCE.format(
        first_result=f"predict({nan_count})", result="predict(0) | dict(latency_ms=0)"
    )
    driver = await open_backend(source, metrics=("accuracy",), **POLICY_FIELDS)
    driver.terms = replace(driver.terms, metric="accuracy", **TRACKED_FIELDS)
    driver.health.sample_delay = lambda observation: 0
    for rung in (0, 1):
        assert await driver.train_trial(rung=rung) == pytest.approx(1 - nan_count / 100)
    assert driver.reported_scores == {0: [200], 1: pytest.approx([expected])}


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"tracked_metrics": ("latency_ms:60.0:0.0",)}, "must equal the trainer's"),
        ({"tracked_metrics": ("memory:200.0:0.0",)}, "not among the trainer's measurements"),
        ({"tracked_metrics": ("latency_ms:1:1",)}, "unequal bounds"),
        ({"tracked_metrics": ("auc",)}, "not among the trainer's metrics"),
        ({"metric": LATENCY}, "must be one of"),
    ],
)
def test_a_site_declines_other_values_than_its_policy_declares(tmp_path, fields, message):
    trainer = create_policy(tmp_path, **POLICY_FIELDS).trainers["model"]
    terms = create_terms(search_space=trainer.settings, **TRACKED_FIELDS)
    trainer.get_limits().check_terms(terms)
    with pytest.raises(InputError, match=message):
        trainer.get_limits().check_terms(replace(terms, **fields))
