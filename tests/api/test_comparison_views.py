"""The dashboard and the CLI show a comparison of shared models, and a joint study's model."""

import numpy as np
import pytest
from playwright.sync_api import expect
from typer.testing import CliRunner

from blindtune.cli.main import app
from blindtune.protocol.records import RosterAdopted, decode_record
from tests.api.cluster import MockCluster
from tests.api.test_dashboard import browser, page, sign_in  # noqa: F401
from tests.shared_models.campaign import SOURCE, JointCampaign
from tests.studies.support import SITE_COUNT


@pytest.fixture
def cluster(tmp_path):
    campaign = JointCampaign()
    campaign.create_joint_study(trial_count=4)
    campaign.run_worker()
    campaign.compute_scores = lambda codes: np.array([0.99, 0.6])
    campaign.create_comparison()
    campaign.run_to_end()
    names = [f"site-{index}" for index in range(SITE_COUNT)]
    with MockCluster(tmp_path / "consortium", names) as cluster:
        for record in map(decode_record, campaign.payloads):
            if not isinstance(record.event, RosterAdopted):
                cluster.append_event(record.event, record.time)
        yield cluster


@pytest.mark.parametrize("width", [390, 1440])
def test_dashboard_shows_the_scores_and_the_model(cluster, client, page, width):  # noqa: F811
    page.set_viewport_size({"width": width, "height": 900})
    sign_in(page, cluster)
    page.locator("td a", has_text="comparison").click()

    card = page.get_by_role("region", name="Comparison")
    expect(card).to_contain_text("a scores better than b.")
    expect(card.locator("tbody tr")).to_contain_text(["0.99", "0.60", "0.39"])
    assert page.evaluate("document.documentElement.scrollWidth") <= width
    page.go_back()
    page.locator("td a", has_text="study").click()
    digest = client.get_study("study").model.digest
    expect(page.get_by_role("region", name="Confirmation")).to_contain_text(digest[:12])


def test_intervals_stay_in_the_range_and_plan_shows_the_noise(cluster, client, tmp_path):
    comparison = client.get_study("comparison").comparison
    first, difference = comparison.scores[0].score, comparison.difference
    margin = first.estimate - first.lower_bound
    assert first.upper_bound == 1 and margin == pytest.approx(
        1.645 * 0.2 / (8 * 7) ** 0.5, rel=0.01
    )
    assert difference.upper_bound == pytest.approx(0.39 + 2**0.5 * margin, abs=1e-4)

    (path := tmp_path / "study.toml").write_text(
        'name = "next"\ntrainer = "joint"\nmetric = "auc"\ntrial_count = 4\n'
        'search_space.x = { type = "float", low = 0, high = 1 }\n'
        f"shared_models.suppliers = {list(SOURCE.suppliers)}\n"
    )
    arguments = ["plan", str(path), "--kit", str(cluster.kits["researcher"].directory)]
    output = CliRunner().invoke(app, arguments, catch_exceptions=False).stdout
    assert "with 8 sites" in output and "No site pays exposure" in output


def test_a_scored_model_counts_as_a_finished_trial(cluster, client):
    study = client.get_study("comparison")
    assert study.finished_trial_count == study.spec.trial_count == 2
