"""A provisional result on real processes: its models, its acceptance, and a failover."""

import json
from contextlib import closing
from pathlib import Path

from blindtune.site.training.model_export import SiteStudies
from tests.deployment import live_consortium
from tests.deployment.live_consortium import STUDY, LiveConsortium

TRAINER = """
def train(params, epochs, completed_epochs, checkpoint_directory):
    (checkpoint_directory / "model").write_text(str(epochs))
    return params["x"]
"""


def test_an_acceptance_outlasts_its_leader_and_reaches_a_site_that_was_down(run_cli, monkeypatch):
    monkeypatch.setattr(live_consortium, "TRAINER", TRAINER)

    def has_model(site_name, is_accepted):
        return any(
            study.model_path and study.winner["is_result_accepted"] == is_accepted
            for study in SiteStudies(Path(site_name, "data")).summarize_studies()
        )

    def export_model(site_name, directory):
        run_cli("site", "export-model", STUDY.name, directory, f"--data-directory={site_name}/data")
        return json.loads(Path(directory, "model.json").read_text())

    with closing(LiveConsortium(run_cli)) as consortium:
        consortium.start_consortium(list("abc"), replica_count=3)
        client = consortium.client
        client.cancel_study(STUDY.name)
        consortium.wait_until(lambda: has_model("a", False) and has_model("c", False))
        before = export_model("c", "before")
        assert (before["result_status"], before["is_result_accepted"]) == ("provisional", False)

        consortium.stop_members("c")
        accepted = client.accept_result(STUDY.name).recommendation
        with consortium.processes.pop(client.get_status().leader_name) as leader:
            leader.kill()
        consortium.start_member("c")

        assert accepted.acceptance.user == "researcher"
        assert client.get_study(STUDY.name).recommendation == accepted
        consortium.wait_until(lambda: has_model("a", True) and has_model("c", True))
        assert export_model("c", "after") == before | {"is_result_accepted": True}
