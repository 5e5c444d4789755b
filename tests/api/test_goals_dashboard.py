"""The dashboard and the CLI show a real study's constraints and Pareto front."""

import pytest
from playwright.sync_api import expect

from blindtune.protocol.records import RosterAdopted, decode_record
from tests.api.cluster import MockCluster
from tests.api.test_dashboard import browser, page, sign_in  # noqa: F401
from tests.studies.support import SITE_COUNT
from tests.studies.test_goals import LatencyCampaign


@pytest.fixture
def cluster(tmp_path):
    """Its log is that of a scripted campaign with a feasible and an infeasible study."""
    names = [f"site-{index}" for index in range(SITE_COUNT)]
    campaign = LatencyCampaign()
    fields = {"second_objective": "minimize latency_ms", "baseline": {"x": 0.1, "y": 0.1}}
    campaign.run_study(name="fast", constraints=["latency_ms <= 60"], **fields)
    campaign.run_study(name="none", constraints=["latency_ms >= 150"], trial_count=5)
    with MockCluster(tmp_path / "consortium", names) as cluster:
        for record in map(decode_record, campaign.payloads):
            if not isinstance(record.event, RosterAdopted):
                cluster.append_event(record.event, record.time)
        yield cluster


@pytest.mark.parametrize("width", [390, 1440])
def test_study_page_shows_the_constraints_and_the_front(cluster, client, page, width):  # noqa: F811
    best = client.get_study("fast").recommendation
    trials = best.pareto_front.trials
    page.set_viewport_size({"width": width, "height": 900})
    sign_in(page, cluster)
    page.locator("td a", has_text="fast").click()

    constraints = page.get_by_role("region", name="Constraints")
    expect(constraints).to_contain_text("latency_ms <= 60")
    expect(constraints).to_contain_text(f"{best.metrics['latency_ms'].estimate:.2f}")
    expect(page.locator(".pareto-point")).to_have_count(len(trials))
    rows = page.get_by_role("region", name="Best trade-offs").locator("tbody tr")
    expect(rows).to_have_count(len(trials))
    expect(rows.last).to_contain_text(f"{trials[-1].second_objective.estimate:.2f}")
    page.get_by_role("img", name="Pareto front").press("ArrowRight")
    expect(page.locator("#tooltip")).to_contain_text(f"Trial {trials[-1].trial}")
    assert page.evaluate("document.documentElement.scrollWidth") <= width

    page.goto(f"{cluster.urls[0]}/#/studies/none")
    expect(page.get_by_role("region", name="Confirmation")).to_contain_text("no trial meets")
    expect(constraints).to_contain_text("<1%")


def test_show_prints_the_constraints_and_the_front(client, run_command):
    output, best = run_command("study", "show", "fast"), client.get_study("fast").recommendation
    assert "meets the constraints with a probability of" in output
    assert all(f"x = {trial.params['x']}, y" in output for trial in best.pareto_front.trials)
    assert "only come closest" in run_command("study", "show", "none")


def test_an_infeasible_result_is_marked_wherever_it_appears(cluster, client, page, run_command):  # noqa: F811
    client.accept_result("none")
    sign_in(page, cluster)
    expect(page.locator("tr", has_text="none")).to_contain_text("infeasible, provisional, accepted")
    expect(page.locator("tr", has_text="fast")).not_to_contain_text("infeasible")
    page.get_by_role("button", name="Best score").click()
    expect(page.locator("td a")).to_have_text(["none", "fast"])
    page.locator("td a", has_text="none").click()

    expect(page.get_by_role("region", name="Closest settings (infeasible)")).to_be_visible()
    expect(page.locator(".notice")).to_contain_text("with a probability of only <1%")
    expect(page.locator(".statistics")).to_contain_text("infeasible")
    expect(page.locator("td .badge[data-tone=good]")).to_have_count(0)
    badges = page.get_by_role("region", name="Best observed trials").locator("td .badge")
    expect(badges).to_have_text(["closest, infeasible", *["misses a constraint"] * 4])
    assert "infeasible, provisional" in run_command("study", "list")
    assert "Best trial (infeasible)" in run_command("study", "show", "none")


def test_views_name_the_winner_by_one_number(cluster, client, page):  # noqa: F811
    best = client.get_study("fast").recommendation
    sign_in(page, cluster)
    page.locator("td a", has_text="fast").click()

    row = page.get_by_role("region", name="Confirmation").locator("tr", has_text="winner").first
    expect(row).to_contain_text(f"repeats {best.original_trial}")
    expect(page.locator(".confirmation-point")).to_contain_text(f"Confirmation {best.trial}")
    page.get_by_role("img", name="Best score over time").press("ArrowRight")
    expect(page.locator("#tooltip h2")).to_have_text(f"Trial {best.original_trial}")
