"""Real sites keep their checkpoints through a roster change, and the model of a cancelled study."""

import json
from contextlib import closing
from pathlib import Path

from blindtune.site.training.model_export import SiteStudies
from tests.deployment import live_consortium

TRAINER = """
import os

def train(params, epochs, completed_epochs, checkpoint_directory, study_name, trial_number, seed):
    if study_name:
        site_name = os.path.relpath(checkpoint_directory).split("/")[0]
        with open(f"{site_name}.trainings", "a") as file:
            print(trial_number, completed_epochs, epochs, seed, file=file)
    # Earlier trials score higher, so the search resumes one whatever the releases' noise.
    return 0.9 + 0.1 * params["x"] if trial_number < 20 else 0.0
"""


def read_trainings(site_name="a"):
    lines = Path(f"{site_name}.trainings").read_text().splitlines()
    return [tuple(map(int, line.split())) for line in lines]


def test_checkpoints_survive_a_roster_change_and_the_model_a_cancellation(run_cli, monkeypatch):
    monkeypatch.setattr(live_consortium, "TRAINER", TRAINER)
    with closing(live_consortium.LiveConsortium(run_cli)) as live:
        live.start_consortium("ab", replica_count=1)
        live.wait_for_releases(release_count=8)
        live.client.pause_study("study")
        live.wait_until(lambda: not live.client.get_study("study").open_trial_count)
        earlier_trainings = read_trainings()
        seeds = {number: seed for number, _, _, seed in earlier_trainings}

        run_cli("consortium", "add-site", "out", live.create_request("c"))
        live.restart_members("replica-1")
        live.wait_until(lambda: "version 2" in str(live.read_site_status("a").replicas))
        live.restart_members(*"abc")
        live.wait_until(lambda: live.client.get_status().connected_site_count == 3)
        live.client.resume_study("study")

        def list_resumed():
            return [row for row in read_trainings()[len(earlier_trainings) :] if row[0] in seeds]

        assert live.client.get_study("study").waiting_trial_count
        live.wait_until(list_resumed)
        for number, *training in list_resumed():
            assert training == [1, 3, seeds[number]]
        assert [live.read_site_status(name).alarms for name in "ab"] == [[], []]

        recommendation = live.client.cancel_study("study").recommendation
        live.wait_until(lambda: SiteStudies(Path("a/data")).summarize_studies()[0].model_path)
        live.stop_members("a")
        run_cli("site", "export-model", "study", "model", "--data-directory=a/data")
        model = json.loads(Path("model/model.json").read_text())
        assert model["params"] == recommendation.params
        assert model["seed"] == live.derive_seed("a", recommendation.trial)
        calls = {
            (path.stem, seed)
            for path in Path().glob("*.trainings")
            for number, _, _, seed in read_trainings(path.stem)
            if number == recommendation.trial
        }
        assert calls and all(
            seed == live.derive_seed(name, recommendation.trial) for name, seed in calls
        )
