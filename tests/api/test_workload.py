"""`POST /workload` describes what planned studies would meet, and changes nothing."""

import re

import pytest

from blindtune.prediction import schedule
from blindtune.schema.errors import InputError
from blindtune.schema.files import load_toml_file
from blindtune.schema.study import StudySpec
from tests.api.campaign import CampaignWriter, build_spec
from tests.api.names import MARKUP_NAME, SITE_NAMES


def test_workload_lists_the_sites_and_the_other_running_studies(cluster, campaign, client):
    client.create_study(build_spec("replaced"))
    cluster.site_timing.relative_epoch_times[1] = 2.0
    entry_count = len(cluster.entries)
    workload = client.get_workload([build_spec("new"), build_spec("replaced")])

    assert [site.name for site in workload.sites] == list(SITE_NAMES)
    assert [site.relative_epoch_time for site in workload.sites[:2]] == [None, 2.0]
    assert workload.minimum_cohort_size == cluster.roster.minimum_cohort_size
    studies = [(study.spec.name, study.is_planned) for study in workload.studies]
    assert studies == [(MARKUP_NAME, False), ("new", True), ("replaced", True)]
    assert workload.studies[0].spec.trial_count < client.get_study(MARKUP_NAME).spec.trial_count
    assert len(cluster.entries) == entry_count


def test_paused_study_does_not_compete(campaign, client):
    client.pause_study(MARKUP_NAME)
    names = [study.spec.name for study in client.get_workload([build_spec("new")]).studies]
    assert names == ["new"]


@pytest.mark.parametrize(
    ("specs", "message"),
    [
        ([], "length >= 1"),
        ([build_spec("twice")] * 2, "2 studies have name = 'twice'"),
        ([build_spec("new", dataset="missing")], "dataset is 'missing'"),
    ],
)
def test_invalid_request_names_its_cause(campaign, client, specs, message):
    with pytest.raises(InputError, match=message):
        client.get_workload(specs)


def test_plan_command_prints_the_duration_beside_a_running_study(
    client, run_command, tmp_path, monkeypatch
):
    monkeypatch.setattr(schedule, "RUN_COUNT", 1)
    monkeypatch.setattr("os.cpu_count", lambda: 1)
    fields = {"trial_count": 5, "rung_epochs": (1,), "sampler": "random"}
    client.create_study(build_spec("running", **fields))
    (path := tmp_path / "study.toml").write_text(
        'name = "new"\ntrainer = "chest"\ntrial_count = 5\nrung_epochs = [1]\n'
        'total_noise = 0.2\ntrainer_version = "any"\n'
        'search_space.rate = { type = "float", low = 0, high = 1 }'
    )
    text = " ".join(run_command("plan", path).split())
    assert re.search(r"new 60 \d+ min \d+ to \d+ min", text)
    assert "running studies (1)" in text
    assert f"speed of {len(SITE_NAMES)} of {len(SITE_NAMES)} sites is unknown" in text


def test_plan_command_prints_the_noise_without_a_list_of_sites(
    campaign, client, run_command, tmp_path
):
    (path := tmp_path / "study.toml").write_text(
        'name = "new"\ntrainer = "chest"\ntrainer_version = "any"\n'
        'search_space.rate = { type = "float", low = 0, high = 1 }'
    )

    text = run_command("plan", path, "--no-duration")

    forecast = client.forecast_noise(load_toml_file(path, StudySpec))
    assert f"a noise of {forecast.lowest_mean_noise:.2g} to {forecast.mean_noise:.2g}" in text
    assert "No site pays exposure" not in text and "Duration" not in text
    assert "new" not in [study.spec.name for study in client.list_studies()]


def test_plan_command_prints_the_margin_of_a_constraint(campaign, client, run_command, tmp_path):
    (path := tmp_path / "study.toml").write_text(
        'name = "new"\ntrainer = "chest"\ntrainer_version = "any"\n'
        'constraints = ["latency_ms <= 50"]\nmeasurements.latency_ms = [0, 200]\n'
        'search_space.rate = { type = "float", low = 0, high = 1 }'
    )

    text = run_command("plan", path, "--no-duration")

    noise = 200 * client.forecast_noise(load_toml_file(path, StudySpec)).lowest_mean_noise
    assert f"latency_ms has a noise of {noise:.2g}." in text
    assert f"latency_ms <= 50 needs a margin of {1.2816 * noise:.2g}." in text


@pytest.mark.parametrize(
    ("fractions", "exit_code"), [((0.3, 0.2), 0), ((0.3, 0.21), 1), ((0.51,), 1)]
)
def test_plan_command_fails_if_the_shares_exceed_the_free_budget(
    cluster, client, run_command, tmp_path, fractions, exit_code
):
    CampaignWriter(cluster)
    client.create_study(build_spec("running", total_noise=None, budget_fraction=0.5))
    paths = [tmp_path / f"new-{index}.toml" for index in range(len(fractions))]
    for path, fraction in zip(paths, fractions, strict=True):
        path.write_text(
            f'name = "{path.stem}"\ntrainer = "chest"\ntrainer_version = "any"\n'
            f"budget_fraction = {fraction}\n"
            'search_space.rate = { type = "float", low = 0, high = 1 }'
        )
    run_command("plan", *paths, "--no-duration", expected_exit_code=exit_code)
