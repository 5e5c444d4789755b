"""The exports of a real study have its constraints, second objective and original trials."""

import csv
import io

import optuna
import pytest
from optuna.storages.journal import JournalFileBackend, JournalStorage

from tests.api.test_goals_dashboard import cluster  # noqa: F401


@pytest.fixture(params=["memory", "journal", "sqlite"])
def load_study(request, client, tmp_path):
    def load_study(name):
        export = client.export_study(name)
        if request.param == "memory":
            return export.build_optuna_study()
        if request.param == "sqlite":
            return export.build_optuna_study(f"sqlite:///{tmp_path}/optuna.db")
        (path := tmp_path / "journal.log").write_bytes(export.encode_optuna_journal())
        storage = JournalStorage(JournalFileBackend(str(path)))
        return optuna.load_study(study_name=name, storage=storage)

    return load_study


def test_optuna_front_has_both_objectives_and_only_feasible_trials(load_study):
    study = load_study("fast")

    assert [direction.name for direction in study.directions] == ["MAXIMIZE", "MINIMIZE"]
    assert len(study.best_trials) > 1
    for trial in study.best_trials:
        assert trial.values[1] == trial.user_attrs["metrics"]["latency_ms"] <= 60
    for trial in study.trials:
        latency = trial.user_attrs["metrics"]["latency_ms"]
        assert trial.system_attrs["constraints"] == [pytest.approx(latency - 60)]


def test_optuna_has_no_best_trial_if_none_is_feasible(load_study):
    with pytest.raises(ValueError, match="No feasible trials"):
        _ = load_study("none").best_trial


def test_confirmations_name_their_original_trial(client):
    export = client.export_study("fast")
    best, study = export.study.recommendation, export.build_optuna_study()
    rows = list(csv.DictReader(io.StringIO(export.encode_csv().decode())))

    assert best.trial != best.original_trial
    assert [int(row["original_trial"]) for row in rows if row["result_status"]] == [
        best.original_trial
    ]
    assert study.user_attrs["original_trial"] == best.original_trial
    for trial in study.trials:
        assert study.trials[trial.user_attrs["original_trial"]].params == trial.params
