"""Each layout and file gives the right score, or a refusal that names its cause."""

import io
from types import SimpleNamespace

import numpy as np
import pytest
from sklearn import metrics

from blindtune.site.training.runner.child import _write_result
from blindtune.site.training.score_file import read_scores
from blindtune.site.training.trainer_process import TrainingError
from tests.metrics.test_sensitivity import Counts

RNG = np.random.default_rng(0)
COUNTS = Counts(40, 10, 30)
LABELS = (np.arange(40) % 4 == 0).astype(int)
LOGITS = LABELS + RNG.normal(size=40)
PROBABILITIES = 1 / (1 + np.exp(-LOGITS))
COLUMNS = np.c_[1 - PROBABILITIES, PROBABILITIES]
COLUMN_LOGITS = np.log(COLUMNS) + RNG.normal(0, 5, (40, 1))
AUC = metrics.roc_auc_score(LABELS, LOGITS)
MASKS = np.zeros((40, 8, 8), int)
MASKS[:, 2:4, 1:7] = 1
CLASS_MASKS = MASKS * np.arange(8)
ONE_HOT_MASKS = np.eye(7)[CLASS_MASKS]
VOLUMES = np.stack([MASKS] * 6, axis=1)


@pytest.fixture
def score_predictions(tmp_path):
    def write_and_read(metric, predictions, labels, counts=COUNTS):
        with (tmp_path / "score").open("wb") as file:
            np.savez(file, predictions=predictions, labels=labels)
        return read_scores(tmp_path / "score", (metric,), counts, (0, 1))

    return write_and_read


@pytest.mark.parametrize(
    ("metric", "predictions", "labels", "expected"),
    [
        ("auc", COLUMN_LOGITS, LABELS, AUC),
        ("auc", np.log(COLUMNS), LABELS, AUC),
        ("auc", LOGITS, LABELS.astype(bool), AUC),
        ("auc", np.c_[np.ones(40), 1e-30 * PROBABILITIES], LABELS, AUC),
        ("accuracy", COLUMN_LOGITS, LABELS, metrics.accuracy_score(LABELS, LOGITS > 0)),
        ("sensitivity", np.c_[LOGITS, LOGITS + LABELS], LABELS, 1),
        ("brier", 1.000001 * LABELS, LABELS, 0),
        ("log_loss", 1.004 * COLUMNS, LABELS, metrics.log_loss(LABELS, COLUMNS)),
        ("dice", 1.000001 * (CLASS_MASKS > 3), MASKS, 2 / 3),
        ("dice", MASKS[..., None], MASKS[..., None], 1),
        ("dice", VOLUMES[:, None], VOLUMES[:, None], 1),
        ("dice", VOLUMES[:, None, :2], VOLUMES[:, None, :2], 1),
    ],
)
def test_unambiguous_layout_is_scored(score_predictions, metric, predictions, labels, expected):
    scores = score_predictions(metric, predictions, labels)
    assert (scores.values[0], scores.problem) == (pytest.approx(expected), None)


@pytest.mark.parametrize(
    ("metric", "predictions", "labels", "message"),
    [
        ("dice", *[np.stack([1 - MASKS, MASKS], axis=1)] * 2, r"\(40, 2, 8, 8\).*channels"),
        ("dice", *[np.stack([MASKS] * 3, axis=-1)] * 2, r"\(40, 8, 8, 3\).*channels"),
        ("dice", *[np.stack([VOLUMES] * 6, axis=1)] * 2, r"\(40, 6, 6, 8, 8\).*channels"),
        ("dice", VOLUMES, VOLUMES, r"\(40, 6, 8, 8\).*channels"),
        ("dice", *[VOLUMES[..., None]] * 2, r"\(40, 6, 8, 8, 1\).*channels"),
        ("dice", *[VOLUMES[:, :3].reshape(40, 3, 64)] * 2, r"\(40, 3, 64\).*channels"),
        ("dice", ONE_HOT_MASKS, ONE_HOT_MASKS, r"\(40, 8, 8, 7\).*channels"),
        ("dice", VOLUMES, MASKS[:, None], "equal shapes"),
        ("dice", PROBABILITIES, LABELS, "needs masks"),
        ("accuracy", COLUMNS, np.eye(2)[LABELS], r"labels \(40, 2\).*class indices"),
        ("auc", np.ones((40, 3)) / 3, LABELS, r"\(40, 3\).*2 classes"),
        ("accuracy", *[np.resize(LABELS, 43)] * 2, "43 predictions, more than validation_records"),
        ("accuracy", PROBABILITIES, LABELS.astype(str), "labels have dtype <U"),
    ],
)
def test_invalid_shape_or_type_is_refused(score_predictions, metric, predictions, labels, message):
    with pytest.raises(TrainingError, match=message):
        score_predictions(metric, predictions, labels)


def test_site_level_privacy_accepts_any_record_count(score_predictions):
    assert score_predictions("accuracy", LABELS, LABELS, Counts(1, 0, 0)).values == (1,)


@pytest.mark.parametrize(
    ("metric", "predictions", "labels", "worst_score", "message"),
    [
        ("dice", MASKS, 2 * MASKS, 0, "labels must be 0 or 1"),
        ("dice", MASKS, np.where(np.arange(8) == 7, 255, MASKS), 0, "labels must be 0 or 1"),
        ("dice", MASKS, np.where(np.arange(8) == 7, -1, MASKS), 0, "labels must be 0 or 1"),
        ("dice", CLASS_MASKS, MASKS, 0, "not probabilities"),
        ("dice", 8 * MASKS - 4, MASKS, 0, "not probabilities"),
        ("log_loss", np.full((40, 2), 0.99), LABELS, 5, "do not sum to 1"),
        ("log_loss", 8 * LABELS - 4, LABELS, 5, "not probabilities"),
        ("accuracy", 8 * LABELS - 4, LABELS, 0, "not probabilities"),
        ("brier", COLUMNS, LABELS - 100, 1, "class indices from 0 to 1"),
    ],
)
def test_invalid_values_get_the_worst_score_and_a_local_problem_but_no_failure(
    score_predictions, metric, predictions, labels, worst_score, message
):
    scores = score_predictions(metric, predictions, labels)
    assert (scores.values, scores.has_diverged) == ((worst_score,), False)
    assert message in scores.problem


@pytest.mark.parametrize(
    ("metric", "predictions", "labels", "message"),
    [
        ("dice", *[ONE_HOT_MASKS.reshape(40, 64, 7).mT[:, 1:]] * 2, "axis 1 of the labels has one"),
        ("dice", *[ONE_HOT_MASKS.reshape(40, 64, 7)] * 2, "axis 2 of the labels has one"),
        ("auc", COLUMNS * [0.5, 1], LABELS, "do not sum to 1"),
        ("auc", LOGITS, 2 * LABELS - 1, "class indices from 0 to 1"),
    ],
)
def test_ambiguous_values_are_a_problem(score_predictions, metric, predictions, labels, message):
    assert message in score_predictions(metric, predictions, labels).problem


def encode_file(save, *arguments, **arrays):
    save(buffer := io.BytesIO(), *arguments, **arrays)
    return buffer.getvalue()


INVALID_FILES = {
    "wrote no file": None,
    "is empty": b"\n",
    "neither one number nor a JSON object": b"tensor(0.7315)",
    "invalid JSON": b'{"predictions": [0.7315,',
    "no array named 'labels'": encode_file(np.savez, predictions=LABELS, targets=LABELS),
    "predictions are not a numeric array": b'{"predictions": [[0.7315], []], "labels": [0, 1]}',
    "labels are not a numeric array": encode_file(np.savez, predictions=[1], labels=[None]),
    "truncated or corrupt": encode_file(np.savez, predictions=LABELS, labels=LABELS)[:-30],
    "numpy.savez": encode_file(np.save, LABELS),
}


@pytest.mark.parametrize("message", INVALID_FILES)
def test_each_invalid_file_has_its_own_cause_and_is_not_quoted(tmp_path, message):
    if content := INVALID_FILES[message]:
        (tmp_path / "score").write_bytes(content)
    with pytest.raises(TrainingError, match=message) as error:
        read_scores(tmp_path / "score", ("auc",), COUNTS, (0, 1))
    assert "7315" not in str(error.value)


def test_savez_may_append_its_suffix(tmp_path):
    np.savez(tmp_path / "score", predictions=LOGITS, labels=LABELS)
    assert read_scores(tmp_path / "score", ("auc",), COUNTS, (0, 1)).values == pytest.approx([AUC])


def create_bfloat16_tensor(values):
    """Return a mock of a PyTorch tensor, which NumPy can read only after `float()`."""
    tensor = SimpleNamespace(
        float=lambda: np.float32(values), is_floating_point=lambda: True, element_size=lambda: 2
    )
    tensor.detach = tensor.cpu = lambda: tensor
    return tensor


@pytest.mark.parametrize(
    "predictions", [create_bfloat16_tensor(LOGITS), list(map(create_bfloat16_tensor, LOGITS))]
)
def test_bfloat16_tensors_are_accepted(tmp_path, predictions):
    _write_result({"predictions": predictions, "labels": LABELS}, tmp_path / "score")
    assert read_scores(tmp_path / "score", ("auc",), COUNTS, (0, 1)).values == pytest.approx([AUC])
