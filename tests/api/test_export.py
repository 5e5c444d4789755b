import csv
import io
from datetime import datetime

import msgspec
import optuna
import pytest
from optuna.storages.journal import JournalFileBackend, JournalStorage
from optuna.trial import TrialState

from blindtune.client import StudyExport
from tests.api.campaign import build_spec
from tests.api.names import MARKUP_NAME


def test_csv_keeps_text_out_of_formulas_and_numbers_unchanged(campaign, client):
    export = client.export_study(MARKUP_NAME)

    rows = list(csv.DictReader(io.StringIO(export.encode_csv().decode())))

    assert {row["study"] for row in rows} == {"'" + MARKUP_NAME}
    assert {row[f"params_{MARKUP_NAME}"] for row in rows} == {"'" + MARKUP_NAME, "'-1+1", "'@sum"}
    means = [float(row["mean"]) if row["mean"] else None for row in rows]
    assert means == [evaluation.mean for evaluation in export.evaluations]
    assert min(filter(None, means)) < 0
    assert all(
        (row["params_momentum"] == "") == (row["params_optimizer"] == "adam") for row in rows
    )


def test_json_round_trips(campaign, client):
    export = client.export_study(MARKUP_NAME)

    assert msgspec.json.decode(export.encode_json(), type=StudyExport) == export


def test_dataframe_has_typed_columns_and_unescaped_text(campaign, client):
    export = client.export_study(MARKUP_NAME)

    frame = export.build_dataframe()

    assert frame["study"].tolist() == [MARKUP_NAME] * len(export.evaluations)
    assert frame["closed_time"].isna().sum() == frame["mean"].isna().sum() == 5
    assert frame["opened_time"][0].timestamp() == pytest.approx(
        export.evaluations[0].opened_time, abs=1e-3
    )
    assert frame["params_batch_size"].dtype == "int64"


@pytest.mark.filterwarnings("error::UserWarning")
def test_optuna_study_has_the_same_trials(campaign, client):
    export = client.export_study(MARKUP_NAME)

    study = export.build_optuna_study()

    assert [trial.params for trial in study.trials] == campaign.params[MARKUP_NAME]
    released = [row for row in export.evaluations if row.mean is not None]
    assert all(
        study.trials[row.trial].intermediate_values[row.epochs] == row.mean for row in released
    )
    assert study.best_value == min(row.mean for row in released if row.outcome == "completed")
    assert len(study.get_trials(states=[TrialState.RUNNING])) == 5
    assert study.user_attrs["recommended_trial"] == export.study.recommendation.trial


@pytest.mark.parametrize("version", ["4.5.0", "5.1.0"])
def test_optuna_journal_has_time_zones_unless_optuna_4_reads_it(
    campaign, client, monkeypatch, version
):
    monkeypatch.setattr(optuna, "__version__", version)
    export = client.export_study(MARKUP_NAME)

    line = export.encode_optuna_journal().splitlines()[-1]

    start_time = datetime.fromisoformat(msgspec.json.decode(line)["datetime_start"])
    assert (start_time.tzinfo is None) == (version == "4.5.0")
    assert start_time.timestamp() == pytest.approx(export.evaluations[-1].opened_time, abs=1e-3)


def test_optuna_plots_have_data(campaign, client):
    study = client.export_study("chest").build_optuna_study()

    assert len(study.get_trials(states=[TrialState.FAIL])) == 2
    for name in [
        "edf",
        "intermediate_values",
        "optimization_history",
        "parallel_coordinate",
        "param_importances",
        "slice",
        "timeline",
    ]:
        assert getattr(optuna.visualization, f"plot_{name}")(study).data, name
    assert optuna.visualization.plot_contour(study, ["learning_rate", "batch_size"]).data


@pytest.mark.filterwarnings("ignore:Choices for a categorical")
def test_exports_keep_exact_values_and_types(campaign, client, tmp_path):
    space = {
        "fraction": {"type": "float", "low": 0, "high": 1, "step": 1 / 3},
        "shift": {"type": "float", "low": -0.9, "high": 0.9, "step": 0.3},
        "fine": {"type": "float", "low": 1000, "high": 1001, "step": 1e-6},
        "mixed": {"type": "categorical", "choices": [True, 1, 1.0, None, ["é", 2]]},
    }
    campaign.add_study(build_spec("exact", search_space=space), 1, 60, open_count=1)
    export, path = client.export_study("exact"), tmp_path / "journal.log"

    path.write_bytes(export.encode_optuna_journal())

    storage = JournalStorage(JournalFileBackend(str(path)))
    loaded, built = (
        optuna.load_study(study_name="exact", storage=storage),
        export.build_optuna_study(),
    )
    assert (loaded.trials, loaded.user_attrs) == (built.trials, built.user_attrs)
    for study in (loaded, built):
        assert repr([trial.params for trial in study.trials]) == repr(campaign.params["exact"])
    rows = csv.DictReader(io.StringIO(export.encode_csv().decode()))
    assert {row["params_mixed"] for row in rows} == {"True", "1", "1.0", "null", '["é",2]'}


@pytest.mark.parametrize("choices", [[None, 2, 1.0, 1], [1, 0.5], [None, "a"], [True, 0], [3, 4]])
def test_dataframe_keeps_choices_and_marks_inactive_settings(campaign, client, choices):
    condition = {"when": {"branch": ["on"]}}
    space = {
        "branch": {"type": "categorical", "choices": ["on", "off"]},
        "choice": {"type": "categorical", "choices": choices},
        "child": {"type": "categorical", "choices": choices} | condition,
        "depth": {"type": "int", "low": 1, "high": 9} | condition,
    }
    campaign.add_study(build_spec("typed", search_space=space), 1, 60, open_count=1)
    export = client.export_study("typed")

    frame = export.build_dataframe()

    for name in space:
        for cell, row in zip(frame[f"params_{name}"].tolist(), export.evaluations, strict=True):
            expected = [repr(row.params[name])] if name in row.params else ["nan", "<NA>"]
            assert repr(cell) in expected


@pytest.mark.filterwarnings("ignore:Choices for a categorical")
@pytest.mark.parametrize("is_journal", [False, True])
def test_optuna_storage_keeps_choices_that_compare_equal(campaign, client, tmp_path, is_journal):
    space = {"mixed": {"type": "categorical", "choices": [True, 1, 1.0, 0, False, [1], [1.0]]}}
    campaign.add_study(build_spec("exact", search_space=space), 1, 40, open_count=1)
    storage = f"sqlite:///{tmp_path}/optuna.db"
    if is_journal:
        storage = JournalStorage(JournalFileBackend(str(tmp_path / "journal.log")))

    built = client.export_study("exact").build_optuna_study(storage)

    for study in (built, optuna.load_study(study_name="exact", storage=storage)):
        assert repr([trial.params for trial in study.trials]) == repr(campaign.params["exact"])


def test_only_csv_escapes_text(campaign, client):
    export, expected = client.export_study(MARKUP_NAME), {MARKUP_NAME, "-1+1", "@sum"}

    rows = msgspec.json.decode(export.encode_json())["evaluations"]

    assert {row["params"][MARKUP_NAME] for row in rows} == expected
    assert set(export.build_dataframe()[f"params_{MARKUP_NAME}"]) == expected
