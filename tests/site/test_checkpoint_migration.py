"""A checkpoint of an earlier release is resumed only if the ledger shows that it is whole."""

import math

import numpy as np
import pytest

from blindtune.metrics.catalog import parse_metric
from blindtune.metrics.predictions import Predictions
from blindtune.protocol.messages import NO_BYTES, NO_IDS, LogPosition, Update
from blindtune.protocol.trial_table import convert_trial_ids
from blindtune.site.ledger.entries import ScoresStored, UpdateReceived
from blindtune.site.ledger.store import create_ledger_owner, open_ledger
from blindtune.site.policy import DeclaredCounts
from blindtune.site.training.checkpoint_migration import _excludes_divergence
from tests.site.builders import BEHAVIOR_SPACE, create_terms, read_trainer_events

# What 0.3.0 computes for the trainer "model" with the behavior "succeed".
KEY = "07628db0bcf6bd19"
RESUMED, RETRAINED = [3], [0, 1, 3]


@pytest.mark.parametrize(
    ("file_names", "scores", "roster_version", "expected"),
    [
        pytest.param([f"{KEY}-3/epochs"], {0: 0.01, 1: 0.03}, 1, RESUMED, id="whole"),
        pytest.param(
            [f"{KEY}-3/epochs", f"{KEY}-3/flipped"],
            {0: 0.01, 1: 0.03},
            1,
            RETRAINED,
            id="damaged after the upgrade",
        ),
        pytest.param([f"{KEY}-3/epochs"], {0: 0.01}, 1, RETRAINED, id="interrupted"),
        pytest.param([f"{KEY}-3/epochs"], {1: 0.03}, 1, RETRAINED, id="interrupted earlier"),
        pytest.param([f"{KEY}-3/epochs"], {0: 0.01, 1: 0.0}, 1, RETRAINED, id="worst score"),
        pytest.param([f"{KEY}-3/epochs"], {0: math.nan, 1: 0.03}, 1, RETRAINED, id="diverged"),
        pytest.param(
            [f"{KEY}-3/epochs", f"{KEY}-1/epochs"], {0: 0.01, 1: 0.03}, 1, RETRAINED, id="two"
        ),
        pytest.param([f"{'0' * 16}-3/epochs"], {0: 0.01, 1: 0.03}, 1, RETRAINED, id="foreign"),
        pytest.param([f"{KEY}-3/epochs"], {0: 0.01, 1: 0.03}, 2, RETRAINED, id="seed of 0.2.0"),
    ],
)
async def test_only_a_whole_checkpoint_is_migrated(
    open_backend, site_kit, tmp_path, file_names, scores, roster_version, expected
):
    trial_id, terms = (
        convert_trial_ids(5, roster_version),
        create_terms(search_space=BEHAVIOR_SPACE),
    )
    for name in file_names:
        path = tmp_path / f"data/checkpoints/{trial_id}" / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("3")
    position = LogPosition(1, bytes(32), roster_version)
    trials = np.array([trial_id * 8 + 2]), np.array([0]), np.zeros(1)
    update = Update(
        position, trial_id + 1, [terms], NO_IDS, NO_BYTES, *trials, [], trial_numbers=np.array([5])
    )
    stored = ScoresStored(trial_id * 8 + np.array(list(scores)), np.array(list(scores.values())))
    async with open_ledger(tmp_path / "data", create_ledger_owner(site_kit.roster, 0)) as ledger:
        ledger.state.apply_entry(UpdateReceived(update))
        await ledger.append_entries([stored], True)
        driver = await open_backend()
        driver.backend.migrate_checkpoints(ledger.state)

    for path in tmp_path.glob("data/checkpoints/*/*/flipped"):
        path.write_text("2")
    stable_id = convert_trial_ids(trial_id, 1)
    assert await driver.train_trial(trial_id=stable_id, rung=2, trial_numbers=5) == 0.09
    assert [event["saved_epochs"] for event in read_trainer_events(tmp_path)] == expected


@pytest.mark.parametrize(
    "name", ["accuracy", "log_loss", "auc", "balanced_accuracy", "sensitivity"]
)
@pytest.mark.parametrize("nan_count", [0, 60, 100])
def test_a_padded_score_of_nan_predictions_is_doubtful(name, nan_count):
    labels, metric = np.arange(100) % 2, parse_metric(name)
    predictions = Predictions(np.where(np.arange(100) < nan_count, np.nan, labels), labels)
    score = metric.compute_score(predictions, DeclaredCounts(100, 51, 49))
    terms = create_terms(metric=name, score_range=metric.score_range, maximize=metric.maximize)
    assert _excludes_divergence(terms, score) == (not nan_count)
