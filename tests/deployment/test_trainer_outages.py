"""Real sites tell an outage of their trainer from the failure of a trial."""

from contextlib import closing
from pathlib import Path

import pytest
from msgspec.structs import replace

from blindtune.schema.study import StudyState
from tests.deployment import live_consortium

TRAINER = """
from pathlib import Path

def train(params, epochs, completed_epochs, checkpoint_directory, study_name):
    if study_name == "tuning" and completed_epochs:
        Path("outage").touch()
    if Path("outage").exists() and not Path("recovered").exists():
        raise OSError("the training data are unavailable")
    return params["x"]
"""


@pytest.mark.parametrize("restarts_sites", [False, True])
def test_a_study_outlasts_a_trainer_outage_at_its_first_promotions(
    run_cli, monkeypatch, restarts_sites
):
    monkeypatch.setattr(live_consortium, "TRAINER", TRAINER)
    with closing(live_consortium.LiveConsortium(run_cli)) as live:
        live.start_consortium("ab", replica_count=1)
        live.client.cancel_study("study")
        fields = {"name": "tuning", "trial_count": 40, "concurrent_trials": 10}
        live.client.create_study(replace(live_consortium.STUDY, **fields))
        for path in (Path("a.log"), Path("b.log")):
            live.wait_until(lambda path=path: "fails its health check" in path.read_text())
        if restarts_sites:
            live.stop_members("a", "b")
        Path("recovered").touch()
        if restarts_sites:
            live.restart_members("a", "b")
        live.wait_until(lambda: live.client.get_study("tuning").state.is_terminal)

        export = live.client.export_study("tuning")
        assert (export.study.state, export.study.finished_trial_count) == (StudyState.COMPLETED, 40)
        assert "abandoned" not in {item.outcome for item in export.evaluations}
