import contextlib
import itertools
import json
import re
import shutil

import numpy as np
import pytest
from playwright.sync_api import Error, expect, sync_playwright

from blindtune.deployment.names import join_names
from blindtune.protocol import records
from blindtune.protocol.messages.tracebacks import Traceback
from blindtune.schema.failures import FailureCause
from blindtune.schema.study import (
    EndReason,
    Estimate,
    MissingSites,
    ProvisionalReason,
    Recommendation,
)
from tests.api.campaign import PARAMS, build_spec
from tests.api.names import MARKUP_NAME, SITE_NAMES

expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def browser():
    executable = shutil.which("chromium")
    if executable is None:
        raise RuntimeError("chromium is not on PATH; scripts/test installs it")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=executable)


@pytest.fixture
def page(browser, cluster, monkeypatch):
    """A page that fails the test on a script error or a request to anything but a replica."""
    # A stopped replica refuses connections. A running one must not count as down under CPU load.
    monkeypatch.setattr("blindtune.coordinator.api.peers.HEALTH_TIMEOUT_SECONDS", 60)
    errors, urls = [], []
    viewport = {"width": 1440, "height": 900}
    # The browser does not have the test consortium's CA certificate.
    with browser.new_context(ignore_https_errors=True, viewport=viewport) as context:
        page = context.new_page()
        page.on("pageerror", lambda error: errors.append(error.message))
        page.on("console", lambda entry: "Policy" in entry.text and errors.append(entry.text))
        page.on("request", lambda request: urls.append(request.url))
        yield page
    assert errors == []
    assert all(url.startswith(tuple(f"{origin}/" for origin in cluster.urls)) for url in urls)


def sign_in(page, cluster):
    page.goto(f"{cluster.urls[0]}/#token={cluster.kits['viewer'].token}")


@contextlib.contextmanager
def sign_out(page):
    """On exit, wait for the sign-out window: closing its context while it navigates can hang."""
    with page.expect_popup() as popup:
        page.get_by_role("button", name="Sign out").click()
    yield
    if not popup.value.is_closed():
        popup.value.wait_for_event("close")


def test_study_page_shows_every_view_and_filters_trials(cluster, campaign, client, page):
    best = client.get_study("chest").recommendation
    sign_in(page, cluster)
    page.locator("td a", has_text="chest").click()

    expect(page.locator(".statistics")).to_contain_text(f"{best.estimate:.4f}")
    assert "token" not in page.url
    assert page.locator(".interval").bounding_box()["height"] > 10
    expect(page.get_by_role("region", name="Rung funnel")).to_contain_text("182 trials")
    expect(page.locator(".importance span").first).to_have_text("learning_rate")
    curves = page.get_by_role("img", name="Learning curves")
    expect(curves.locator(".trial")).to_have_count(180)

    page.evaluate("scrollTo(0, document.body.scrollHeight)")
    axis = page.locator(".brush-area").nth(3).bounding_box()
    page.mouse.move(axis["x"] + 12, axis["y"] + 10)
    page.mouse.down()
    page.mouse.move(axis["x"] + 12, axis["y"] + 100)
    page.mouse.up()
    released_params = campaign.params["chest"][:180]
    adam_count = sum(params["optimizer"] == "adam" for params in released_params)
    expect(curves.locator(".excluded")).to_have_count(adam_count)
    expect(page.get_by_role("region", name="Best observed")).not_to_contain_text("adam")

    scroll_offset = page.evaluate("scrollY")
    client.create_study(build_spec("added"))
    expect(page.locator("#study-links a")).to_have_count(3)
    expect(curves.locator(".excluded")).to_have_count(adam_count)
    assert page.evaluate("scrollY") == scroll_offset > 0

    page.locator("#study-links a", has_text="added").click()
    expect(page.get_by_role("region", name="Learning curves")).to_contain_text("No release yet")


def test_names_stay_text_and_markup_injection_is_blocked(cluster, campaign, page):
    sign_in(page, cluster)
    page.locator("td a", has_text="=1+1").click()

    expect(page.locator("h1")).to_have_text(MARKUP_NAME)
    expect(page.get_by_role("region", name="Recommended settings")).to_contain_text(MARKUP_NAME)
    assert page.locator("#x").count() == 0
    with pytest.raises(Error, match="TrustedHTML"):
        page.evaluate("document.body.innerHTML = '<b></b>'")


def test_consortium_page_follows_failures(cluster, campaign, page):
    cluster.connected_mask[4] = False
    page.goto(cluster.urls[0] + "/#/consortium")
    page.get_by_label("Access token").fill("unknown é")
    page.get_by_role("button", name="Sign in").click()
    expect(page.get_by_role("alert")).to_have_text("This token is not valid.")
    page.get_by_label("Access token").fill(cluster.kits["viewer"].token)
    page.get_by_role("button", name="Sign in").click()

    names = page.get_by_role("region", name="Sites").locator("tbody td:first-child")
    expect(names).to_have_text(SITE_NAMES)
    expect(page.locator("tr", has_text="hospital-4")).to_contain_text("disconnected")
    expect(page.get_by_role("region", name="replica-2")).to_contain_text("leader")
    page.get_by_role("button", name="State").press("Enter")
    expect(page.get_by_role("button", name="State")).to_be_focused()
    expect(names.last).to_have_text("hospital-4")

    page.evaluate("getSelection().selectAllChildren(document.querySelector('h1'))")
    cluster.stop_replica("replica-2")
    expect(page.get_by_role("region", name="replica-2")).to_contain_text("unreachable")
    expect(page.get_by_role("status")).to_contain_text(re.compile(r"is unreachable.* \d+s ago"))
    expect(page.get_by_role("button", name="State")).to_be_focused()


def test_page_of_a_dead_replica_links_to_the_others(cluster, campaign, page):
    sign_in(page, cluster)
    page.locator("td a", has_text="chest").click()
    expect(page.locator("h1")).to_have_text("chest")

    cluster.stop_replica("replica-0")
    page.evaluate("scrollTo(0, document.body.scrollHeight)")
    expect(page.get_by_role("status")).to_contain_text("does not answer")
    expect(page.get_by_role("status")).to_be_in_viewport()
    page.locator("#study-links a", has_text="=1+1").click()
    expect(page.locator("#page")).not_to_contain_text("learning_rate")

    page.get_by_role("link", name="Open replica-1").click()
    expect(page.locator("h1")).to_have_text(MARKUP_NAME)
    assert page.url.startswith(cluster.urls[1]) and "token" not in page.url


def test_pasted_link_signs_in_every_tab_until_one_signs_out(cluster, campaign, page):
    bookmark = cluster.urls[0] + "/#/studies/chest"
    page.goto(bookmark)
    page.get_by_label("Access token").fill(
        f"{cluster.urls[1]}/#token={cluster.kits['viewer'].token}"
    )
    page.keyboard.press("Enter")
    expect(page.locator("h1")).to_have_text("chest")

    new_tab = page.context.new_page()
    new_tab.goto(bookmark)
    expect(new_tab.locator("h1")).to_have_text("chest")
    with sign_out(new_tab):
        expect(page.get_by_label("Access token")).to_be_visible()


def test_narrow_range_keeps_its_digits_and_copies_exactly(cluster, campaign, client, page):
    space = {"beta": {"type": "float", "low": 0.999, "high": 0.9999}}
    campaign.add_study(build_spec("narrow", search_space=space), 1, 9)
    params = client.get_study("narrow").recommendation.params
    page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    sign_in(page, cluster)
    page.locator("td a", has_text="narrow").click()

    settings = page.get_by_role("region", name="Recommended settings")
    expect(settings.locator("dd")).to_have_text(repr(params["beta"]))
    settings.get_by_role("button", name="Copy as JSON").click()
    assert json.loads(page.evaluate("navigator.clipboard.readText()")) == params


def test_result_and_curves_are_reachable_by_mouse_and_keyboard(
    cluster, confirmed_study, client, page
):
    trials = client.get_analysis(confirmed_study).trials
    sign_in(page, cluster)
    expect(page.locator(".statistics")).to_contain_text("Busy slots75%")
    page.locator("td a", has_text=confirmed_study).click()

    expect(page.locator(".statistics")).to_contain_text("Gain over baseline0.1000")
    expect(page.get_by_role("region", name="Confirmation")).to_contain_text(
        re.compile(
            r"lack hospital-9.*dice0.7000 \(90%: 0.\d+ . 0.\d+\)dice, baseline0.6000 \(90%"
            r".*winner0.9000.*baseline0.8000"
        )
    )
    page.locator(".selectable tbody tr").nth(1).click()
    curves = page.get_by_role("region", name="Learning curves")
    expect(curves).to_contain_text(f"Trial {trials[1].trial}: {trials[1].means[0]:.4f}")
    expect(curves.locator(".selected")).to_be_in_viewport()
    curves.get_by_role("img", name="Learning curves").press("ArrowDown")
    expect(page.get_by_role("tooltip")).to_contain_text(f"{trials[2].means[0]:.4f}")
    page.get_by_role("img", name="Best score over time").press("ArrowLeft")
    expect(page.get_by_role("tooltip")).to_contain_text("Estimate0.9000")


def test_phone_shows_distinct_names_scores_and_accurate_texts(cluster, campaign, client, page):
    names = [f"{'a-very-long-study-name-' * 3}fold-{number}" for number in (1, 2)]
    constant = {"only": {"type": "categorical", "choices": ["value"]}}
    campaign.add_study(build_spec(names[0], search_space=constant, direction="minimize"), 1, 60)
    client.cancel_study(client.create_study(build_spec(names[1])).name)
    page.set_viewport_size({"width": 360, "height": 740})
    sign_in(page, cluster)

    row = page.locator("tr", has_text=names[0])
    row.scroll_into_view_if_needed()
    expect(row.get_by_role("meter")).to_be_in_viewport(ratio=1)
    expect(row.get_by_text("↓")).to_be_in_viewport(ratio=0.99)
    expect(row.locator("a .truncated")).not_to_contain_text("fold-1")
    assert row.locator("a .name").evaluate("name => name.scrollWidth === name.clientWidth")
    row.get_by_role("link").click()
    expect(page.locator(".page-header")).to_contain_text("lower is better")
    expect(page.locator(".statistics").get_by_text("↓")).to_be_in_viewport()
    expect(page.get_by_text("Progress")).to_be_in_viewport()
    expect(page.locator("#page")).to_contain_text("Too little evidence to rank the settings")
    assert page.evaluate("document.documentElement.scrollWidth") == 360

    page.goto(f"{cluster.urls[0]}/#/studies/{names[1]}")
    expect(page.locator("#page")).to_contain_text("ended without a recommendation")
    expect(page.locator("#page")).not_to_contain_text("yet")


def open_study(page, cluster, name):
    page.goto(f"{cluster.urls[0]}/#token={cluster.kits['viewer'].token}&page=%23/studies/{name}")


def test_settings_are_shown_and_copied_with_their_exact_types(cluster, campaign, client, page):
    values = {"max_features": 1.0, "depth": 1, "label": "1", "sizes": [2.0, 2], "flag": True}
    space = {name: {"type": "categorical", "choices": [value]} for name, value in values.items()}
    space["rate"] = {"type": "float", "low": 0.0, "high": 3.0, "step": 1.0}
    campaign.add_study(build_spec("typed", search_space=space), 1, 9)
    params = client.get_study("typed").recommendation.params
    page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    open_study(page, cluster, "typed")

    settings = page.get_by_role("region", name="Recommended settings")
    settings.get_by_role("button", name="Copy as JSON").click()
    copied = json.loads(page.evaluate("navigator.clipboard.readText()"))
    assert repr(copied) == repr(values | {"rate": float(params["rate"])})
    expect(settings.locator("dd")).to_have_text(list(map(json.dumps, params.values())))


@pytest.mark.parametrize("is_replica_down", [False, True])
def test_signing_out_leaves_no_data_for_the_next_user(cluster, campaign, page, is_replica_down):
    open_study(page, cluster, "chest")
    expect(page.locator("h1")).to_have_text("chest")
    if is_replica_down:
        cluster.stop_replica("replica-0")

    with sign_out(page):
        page.get_by_label("Access token").fill("wrong")
        page.keyboard.press("Enter")

    cause = "does not answer" if is_replica_down else "not valid"
    expect(page.get_by_role("alert")).to_contain_text(cause)
    assert not re.search(r"chest|learning_rate|\d\.\d{4}", page.content() + page.url)


def test_a_revoked_token_ends_the_session(cluster, campaign, page, monkeypatch):
    open_study(page, cluster, "chest")
    expect(page.locator("h1")).to_have_text("chest")

    monkeypatch.setattr(type(cluster.replicas[0].kit), "authenticate_token", lambda *_: None)

    expect(page.get_by_role("alert")).to_contain_text("revoked")
    assert "chest" not in page.content()
    assert page.evaluate("localStorage.length") == 0


def test_a_link_with_a_bad_token_signs_no_tab_out(cluster, campaign, client, page):
    sign_in(page, cluster)
    expect(page.locator("#study-links a")).to_have_count(2)

    new_tab = page.context.new_page()
    new_tab.goto(f"{cluster.urls[0]}/#token=wrong")
    expect(new_tab.get_by_role("alert")).to_have_text("This token is not valid.")

    client.create_study(build_spec("added"))
    expect(page.locator("#study-links a").nth(2)).to_be_visible()


def test_banner_names_a_replica_that_is_down_and_links_only_to_live_ones(cluster, campaign, page):
    sign_in(page, cluster)
    cluster.stop_replica("replica-1")
    expect(page.get_by_role("status")).to_contain_text("replica-1 does not answer")

    cluster.stop_replica("replica-0")

    links = page.get_by_role("status").get_by_role("link")
    expect(links).to_have_text(["Open replica-2 (leader)"])


def test_an_unknown_study_and_a_filter_without_matches_are_explained(cluster, campaign, page):
    open_study(page, cluster, "absent")
    expect(page.locator("#page")).to_contain_text("no study named 'absent'")
    expect(page.locator("#study-links a")).to_have_count(2)

    page.get_by_label("Filter studies").fill("absent")
    expect(page.locator("#study-links")).to_have_text("No study matches the filter.")


def test_result_lists_every_missing_site_and_the_end_reason(cluster, campaign, client, page):
    result = Recommendation(0, 0.5, 0.4, 0.6, 1, tuple(range(1, 11)))
    client.extend_study("chest", trial_count=200)
    cluster.append_event(records.RecommendationChanged(0, result))
    reason = EndReason.SITE_BUDGETS
    cluster.append_event(records.StudyStateChanged(0, reason.state, "4 budgets are spent", reason))
    open_study(page, cluster, "chest")

    confirmation = page.get_by_role("region", name="Confirmation")
    expect(confirmation).to_contain_text(", ".join(SITE_NAMES[1:]))
    expect(page.locator(".page-header .badge")).to_have_text("budget exhausted")
    expect(page.locator("#page > .notice")).to_contain_text("4 budgets are spent")
    expect(page.locator(".statistics")).to_contain_text(re.compile(r"0.5000 ↑90%: 0.4000 . 0.6000"))


def test_recommended_trial_is_pinned_under_its_original_number(cluster, campaign, client, page):
    metrics = {"metric": "accuracy", "reported_metrics": ("dice",)}
    campaign.add_study(build_spec("pinned", baseline=PARAMS, **metrics), 1, 30, open_count=1)
    trial = client.get_analysis("pinned").trials[-1].trial
    cluster.append_event(records.RecommendationChanged(2, Recommendation(trial, 0.5, 0.4, 0.6)))
    campaign.confirm_study("pinned", [0.9, 0.7], [0.8, 0.6], missing_site=9)
    open_study(page, cluster, "pinned")

    expect(page.get_by_role("region", name="Recommended")).to_contain_text(f"trial {trial} ·")
    expect(page.locator(".selectable td").first).to_have_text(f"{trial} recommended")


@pytest.mark.parametrize("width", [360, 1280])
def test_every_figure_is_readable_without_a_mouse(cluster, campaign, page, width):
    setting = {"type": "float", "low": 0.0, "high": 1.0}
    space = {f"MAXIMUM_WARMUP_MOMENTUM_{index}": setting for index in range(12)}
    name = "a-very-long-study-name-" * 3
    campaign.add_study(build_spec(name, trainer=name, search_space=space), 1, 30, open_count=2)
    page.set_viewport_size({"width": width, "height": 1200})
    sign_in(page, cluster)
    expect(page.get_by_role("button", name="Time left")).to_be_in_viewport(ratio=1)
    assert page.locator(".table").evaluate("table => table.scrollWidth === table.clientWidth")

    page.locator("td a", has_text=name).click()
    expect(page.locator(".funnel > div").first).to_contain_text("10 promoted20 pruned2 open")
    chart = page.get_by_role("img", name="Parallel coordinates").bounding_box()
    titles = [title.bounding_box() for title in page.locator(".axis-title").all()]
    assert len(titles) >= 4
    for left, right in itertools.combinations(titles, 2):
        is_apart = abs(left["y"] - right["y"]) >= left["height"]
        assert is_apart or left["x"] + left["width"] <= right["x"]
    assert all(0 <= box["x"] - chart["x"] <= chart["width"] - box["width"] for box in titles)


def test_sorting_keeps_the_scroll_offsets(cluster, campaign, page):
    page.set_viewport_size({"width": 800, "height": 500})
    sign_in(page, cluster)
    page.get_by_role("link", name="Consortium").click()
    button, table = page.get_by_role("button", name="Exposure spent"), page.locator(".table").last
    button.focus()
    offsets = table.evaluate("table => [table.scrollLeft, scrollY]")

    page.keyboard.press("Enter")

    expect(page.locator("[aria-sort]")).to_have_text("Exposure spent")
    assert table.evaluate("table => [table.scrollLeft, scrollY]") == offsets and all(offsets)


@pytest.mark.parametrize("value", [0.9999, 1.2345e-05])
def test_a_float_setting_is_shown_as_the_cli_prints_it(cluster, campaign, page, monkeypatch, value):
    target = "blindtune.schema.space.SearchSpace.sample_codes"
    monkeypatch.setattr(target, lambda self, rng, count: np.full((count, 1), value))
    space = {"beta": {"type": "float", "low": 0.0, "high": 0.99999}}
    campaign.add_study(build_spec("exact", search_space=space), 1, 9)
    open_study(page, cluster, "exact")

    expect(page.get_by_role("region", name="Recommended").locator("dd")).to_have_text(str(value))
    expect(page.locator(".selectable td:last-child").first).to_have_text(str(value))


def test_signing_out_ends_the_session_at_every_replica(cluster, campaign, page):
    for url in cluster.urls:
        page.goto(f"{url}/#token={cluster.kits['viewer'].token}")
        expect(page.locator("#study-links a")).to_have_count(2)

    with sign_out(page):
        expect(page.get_by_label("Access token")).to_be_visible()

    for url in reversed(cluster.urls[:-1]):
        page.go_back()
        expect(page.get_by_label("Access token")).to_be_visible()
        assert page.url.startswith(url) and page.evaluate("localStorage.length") == 0


def test_signing_out_ends_the_session_at_a_replica_that_is_down(cluster, campaign, page):
    for url in cluster.urls[:2]:
        page.goto(f"{url}/#token={cluster.kits['viewer'].token}")
        expect(page.locator("#study-links a")).to_have_count(2)
    cluster.stop_replica("replica-0")

    with sign_out(page):
        expect(page.get_by_label("Access token")).to_be_visible()

    assert not any(origin["localStorage"] for origin in page.context.storage_state()["origins"])


def test_a_session_lasts_until_the_last_page_of_its_replica_closes(cluster, campaign, page):
    sign_in(page, cluster)
    expect(page.locator("#study-links a")).to_have_count(2)
    page.reload()
    expect(page.locator("#study-links a")).to_have_count(2)
    other_page = page.context.new_page()
    other_page.goto(cluster.urls[0])
    expect(other_page.locator("#study-links a")).to_have_count(2)
    other_page.goto(cluster.urls[1])
    page.reload()
    expect(page.locator("#study-links a")).to_have_count(2)
    page.wait_for_function("() => localStorage.length === 2")  # The token and this page's key.

    page.goto(cluster.urls[1])
    page.go_back()
    expect(page.get_by_label("Access token")).to_be_visible()


@pytest.mark.parametrize("has_open_page", [False, True])
def test_a_killed_page_keeps_no_session(cluster, campaign, page, has_open_page):
    sign_in(page, cluster)
    expect(page.locator("#study-links a")).to_have_count(2)
    storage = page.evaluate("({ ...localStorage, 'blindtune-page-killed': '' })")
    if not has_open_page:
        page.goto(f"{cluster.urls[0]}/healthz")
    page.evaluate("storage => Object.assign(localStorage, storage)", storage)

    other_page = page.context.new_page()
    other_page.goto(cluster.urls[0])
    if has_open_page:
        expect(other_page.locator("#study-links a")).to_have_count(2)
        other_page.wait_for_function("() => localStorage.length === 3")
        for tab in (page, other_page):
            tab.goto(cluster.urls[1])
    expect(other_page.get_by_label("Access token")).to_be_visible()

    assert not any(origin["localStorage"] for origin in page.context.storage_state()["origins"])


DOWN_REPLICA = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="no message reaches that tab"
)


@pytest.mark.parametrize("is_down", [False, pytest.param(True, marks=DOWN_REPLICA)])
def test_signing_out_ends_the_session_of_another_replica_s_tab(cluster, campaign, page, is_down):
    for tab, url in zip([page.context.new_page(), page], cluster.urls, strict=False):
        tab.goto(f"{url}/#token={cluster.kits['viewer'].token}")
        expect(tab.locator("#study-links a")).to_have_count(2)
    if is_down:
        cluster.stop_replica("replica-0")

    with sign_out(page):
        expect(page.get_by_label("Access token")).to_be_visible()

    assert not any(origin["localStorage"] for origin in page.context.storage_state()["origins"])


def test_signing_out_names_a_replica_that_it_cannot_reach(cluster, campaign, page):
    sign_in(page, cluster)
    expect(page.locator("#study-links a")).to_have_count(2)
    cluster.stop_replica("replica-0")
    page.get_by_role("link", name="Open replica-1").click()
    expect(page.get_by_role("status")).to_contain_text("replica-0 does not answer")

    with sign_out(page):
        expect(page.get_by_role("alert")).to_contain_text("replica-0")

    assert not any(origin["localStorage"] for origin in page.context.storage_state()["origins"])


@pytest.mark.parametrize("baseline", [{"model.features": 1}, {"model": {"features": 1}}])
def test_confirmations_have_one_winner_and_one_baseline(
    cluster, campaign, page, monkeypatch, baseline
):
    target = "blindtune.schema.space.SearchSpace.sample_codes"
    monkeypatch.setattr(target, lambda self, rng, count: np.ones((count, 1)))
    space = {"model.features": {"type": "categorical", "choices": [1, 1.0]}}
    campaign.add_study(build_spec("roles", search_space=space, baseline=baseline), 1, 9, 1)
    campaign.confirm_study("roles", [0.9], [0.8], missing_site=9)
    open_study(page, cluster, "roles")

    badges = page.get_by_role("region", name="Confirmation").locator("td .badge")
    expect(badges).to_have_text(["winner", "baseline"])


def test_every_confirmation_is_listed_and_a_winning_baseline_is_pinned(cluster, campaign, page):
    campaign.add_study(build_spec("repeated", baseline=PARAMS), 1, 9, open_count=1)
    for _ in range(7):
        campaign.confirm_study("repeated", [0.7], [0.8], missing_site=9)
    result = Recommendation(11, 0.8, 0.7, 0.9, 7, is_baseline=True)
    cluster.append_event(records.RecommendationChanged(2, result))
    open_study(page, cluster, "repeated")

    expect(page.locator(".selectable td").first).to_have_text("11 recommended")
    expect(page.get_by_role("region", name="Confirmation").locator("tbody tr")).to_have_count(14)


@pytest.mark.parametrize("axis_index", [0, 1], ids=["setting", "score"])
def test_a_filter_finds_the_best_of_all_trials(cluster, campaign, client, page, axis_index):
    space = {"depth": {"type": "int", "low": 0, "high": 2}}
    campaign.add_study(build_spec("large", search_space=space, rung_epochs=(1,)), 1, 900)
    open_study(page, cluster, "large")
    area = page.locator(".brush-area").nth(axis_index)
    expect(area).to_be_visible()
    page.evaluate("scrollTo(0, document.body.scrollHeight)")
    axis = page.evaluate(
        "index => document.querySelectorAll('.brush-area')[index].getBoundingClientRect().toJSON()",
        axis_index,
    )

    # The lowest third of both axes has exactly the trials with a depth of 0.
    page.mouse.move(axis["x"] + 12, axis["y"] + 150)
    page.mouse.down()
    page.mouse.move(axis["x"] + 12, axis["y"] + 230)
    page.mouse.up()

    rows = [row for row in client.export_study("large").evaluations if row.params["depth"] == 0]
    expected = [str(row.trial) for row in sorted(rows, key=lambda row: -row.mean)[:9]]
    expect(page.locator(".selectable tr:not(:first-child) button")).to_have_text(expected)


def test_old_figures_are_stale_while_the_replica_hangs(cluster, campaign, page):
    sign_in(page, cluster)
    expect(page.locator("#connection")).to_have_text("Live")

    page.evaluate("() => { window.fetch = () => new Promise(() => {}); }")
    page.clock.set_system_time(page.evaluate("Date.now()") / 1000 + 600)
    page.evaluate("document.dispatchEvent(new Event('visibilitychange'))")

    expect(page.locator("#connection")).to_have_text("Stale")
    expect(page.get_by_role("status")).to_contain_text(re.compile(r"last confirmed 1\dm"))


def test_a_selected_trial_can_be_copied(cluster, campaign, client, page):
    page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    open_study(page, cluster, "chest")
    page.locator(".selectable tbody tr").nth(3).click()
    trial = int(page.locator("[aria-pressed=true]").inner_text())
    page.get_by_role("button", name="Copy its settings").click()
    copied = json.loads(page.evaluate("navigator.clipboard.readText()"))
    assert copied == campaign.params["chest"][trial]


def test_large_scores_fit_their_axes(cluster, campaign, page):
    campaign.add_study(build_spec("costs", score_range=(-9e6, -1e6)), 1, 30)
    open_study(page, cluster, "costs")
    for name in ("Best score over time", "Learning curves"):
        labels = page.get_by_role("img", name=name).locator("text[text-anchor=end]")
        expect(labels.first).to_contain_text("00000")
        assert min(labels.evaluate_all("labels => labels.map(label => label.getBBox().x)")) >= 0


def test_sites_are_described_as_in_the_cli(cluster, campaign, page, monkeypatch):
    monkeypatch.setattr("blindtune.coordinator.api.site_views.map_group_ids", lambda dataset: {})
    campaign.join_sites(range(len(SITE_NAMES)), trainers={})
    campaign.join_sites([0], trainers={"classifier": ()})
    sign_in(page, cluster)
    page.get_by_role("link", name="Consortium").click()

    expect(page.get_by_role("region", name="Sites")).to_contain_text("default (no group)")
    cell = page.get_by_role("region", name="Trainers").locator("[data-label^=Not]")
    expect(cell).to_have_text(join_names(SITE_NAMES[1:]))
    assert cell.locator("*").evaluate_all("all => all.every(e => e.scrollWidth <= e.clientWidth)")


def test_a_provisional_result_shows_its_reasons_sites_and_acceptance(
    cluster, campaign, confirmed_study, client, page
):
    sites = MissingSites(failed=(9,), down_weighted=(6, 7, 8))
    campaign.end_study(
        confirmed_study, reasons=(ProvisionalReason.FAILED_SITES,), missing_sites=sites
    )
    sign_in(page, cluster)
    expect(page.locator("tr", has_text=confirmed_study)).to_contain_text("provisional")
    page.locator("td a", has_text=confirmed_study).click()

    card = page.get_by_role("region", name="Confirmation")
    expect(card).to_contain_text("Failed siteshospital-9Down-weighted siteshospital-6, hospital-7")
    expect(card).not_to_contain_text("Missing sites")
    expect(page.locator(".notice code").first).to_have_text("blindtune study accept confirmed")
    expect(page.locator("#page")).not_to_contain_text("`")

    client.accept_result(confirmed_study)
    expect(page.locator(".statistics .badge")).to_have_text("provisional, accepted")


def test_a_tie_with_the_baseline_is_inconclusive(cluster, campaign, confirmed_study, client, page):
    best = client.get_study(confirmed_study).recommendation
    tie = {"gain": Estimate(-0.014, -0.054, 0.026), "gain_trial": best.trial, "reasons": ()}
    campaign.end_study(confirmed_study, trial=best.trial + 1, is_baseline=True, **tie)
    open_study(page, cluster, confirmed_study)

    gain = rf"Gain of trial {best.original_trial}-0.014090%: -0.0540 . 0.0260inconclusive"
    expect(page.locator(".statistics")).to_contain_text(re.compile(gain))
    expect(page.get_by_role("region", name="Confirmation")).to_contain_text(
        re.compile(rf"dice0.6000.*dice, trial {best.original_trial}0.7000")
    )


def test_the_table_marks_waiting_and_queued_studies(cluster, campaign, page):
    for name in ("behind", "last"):
        campaign.add_study(build_spec(name), 1, 9, open_count=1, is_training=False)
    cluster.append_event(records.StudyQueued(3, True))
    sign_in(page, cluster)

    row = page.locator("tr", has_text="behind")
    expect(row.locator("td").nth(1)).to_have_text("waiting for slots")
    expect(row.locator("td").last).not_to_contain_text("s")
    expect(page.locator("tr", has_text="last").locator("td").nth(1)).to_have_text("queued")


def test_a_phone_clips_no_number(cluster, campaign, page):
    setting = {"type": "float", "low": 1e-7, "high": 1e-5, "log": True}
    space = dict.fromkeys(("rate", "decay", "a_very_long_setting_name_" * 3), setting)
    campaign.add_study(build_spec("small", search_space=space), 1, 30)
    page.set_viewport_size({"width": 390, "height": 844})
    open_study(page, cluster, "small")

    cells = page.locator(".selectable td")
    expect(cells.last).to_contain_text("e-0")
    assert cells.evaluate_all("all => all.every(cell => cell.scrollWidth <= cell.clientWidth)")
    assert cells.evaluate_all("all => all.every(cell => cell.getBoundingClientRect().right < 390)")
    values = page.get_by_role("region", name="Recommended").locator("dd span")
    assert values.evaluate_all("all => all.map(span => span.getClientRects().length)") == [1] * 3
    assert page.evaluate("document.documentElement.scrollWidth") == 390


def test_the_recommended_row_has_the_confirmed_score_and_links_to_it(
    cluster, campaign, client, page
):
    campaign.add_study(build_spec("early", baseline=PARAMS), 1, 30, open_count=1)
    trial = client.get_analysis("early").trials[-1].trial
    cluster.append_event(records.RecommendationChanged(2, Recommendation(trial, 0.5, 0.4, 0.6)))
    campaign.confirm_study("early", [0.9], [0.8], missing_site=9)
    page.set_viewport_size({"width": 390, "height": 844})
    open_study(page, cluster, "early")

    row = page.locator(".selectable tbody tr").first
    expect(row).to_contain_text("recommended0.9000confirmation 3127")
    row.get_by_role("button", name="confirmation 31").click()
    expect(page.get_by_role("region", name="Confirmation")).to_be_in_viewport()


def test_a_reload_keeps_the_selected_trial(cluster, campaign, page):
    open_study(page, cluster, "chest")
    page.locator(".selectable tbody tr").nth(3).click()
    trial = page.locator("[aria-pressed=true]").inner_text()

    page.reload()
    expect(page.locator("[aria-pressed=true]")).to_have_text(trial)

    page.locator("#study-links a", has_text="=1+1").click()
    expect(page.get_by_role("region", name="Learning curves")).to_contain_text("Select a trial")


def test_the_keyboard_filters_an_axis(cluster, campaign, page):
    open_study(page, cluster, "chest")
    excluded = page.get_by_role("img", name="Learning curves").locator(".excluded")
    adam_count = sum(params["optimizer"] == "adam" for params in campaign.params["chest"][:180])
    page.get_by_label("Filter by optimizer").focus()

    for key, count, expected in (
        ("ArrowUp", 6, adam_count),
        ("Shift+ArrowDown", 4, 0),
        ("ArrowDown", 5, 180 - adam_count),
        ("Escape", 1, 0),
    ):
        for _ in range(count):
            page.keyboard.press(key)
        expect(excluded).to_have_count(expected)


def test_a_duration_omits_the_time_between_an_end_and_an_extension(cluster, campaign, client, page):
    open_study(page, cluster, "chest")
    duration = page.locator(".statistics .card", has_text="Duration").locator("dd").first
    expect(duration).to_have_text(re.compile(r"^1m"))

    client.extend_study("chest", trial_count=200)  # The study ended a day ago.
    client.pause_study("chest")

    expect(page.locator(".page-header .badge")).to_have_text("paused")
    expect(duration).to_have_text(re.compile(r"^\dm"))


def test_signing_out_names_a_dead_replica_without_waiting_for_it(cluster, campaign, page):
    cluster.stop_replica("replica-1")
    sign_in(page, cluster)
    expect(page.get_by_role("status")).to_contain_text("replica-1 does not answer")

    with page.expect_popup() as popup:
        warning = page.evaluate(
            "() => { logout.click(); return document.getElementById('login-error').textContent; }"
        )

    assert "replica-1" in warning and "replica-2" not in warning
    popup.value.wait_for_event("close")


def test_a_table_that_is_too_wide_for_a_desktop_cuts_no_number(cluster, campaign, page):
    space = {f"setting_{index}": {"type": "float", "low": 0, "high": 1} for index in range(12)}
    campaign.add_study(build_spec("wide", search_space=space), 1, 30)
    open_study(page, cluster, "wide")

    for _ in range(2):  # A selection creates the table again.
        expect(page.locator(".selectable td").last).to_contain_text("0.")
        table = page.locator(".selectable .table")
        assert table.evaluate("table => table.scrollWidth <= table.clientWidth")
        page.locator(".selectable tbody tr").nth(3).get_by_role("button").click()


def test_the_recommended_line_ends_at_its_confirmed_score(cluster, campaign, client, page):
    campaign.add_study(build_spec("early", baseline=PARAMS), 1, 30, open_count=1)
    trial = client.get_analysis("early").trials[-1].trial
    cluster.append_event(records.RecommendationChanged(2, Recommendation(trial, 0.5, 0.4, 0.6)))
    campaign.confirm_study("early", [0.99], [0.8], missing_site=9)
    open_study(page, cluster, "early")

    lines = page.get_by_role("img", name="Parallel coordinates").locator(".trial")
    expect(lines.last).to_have_class(re.compile("recommended"))
    *others, recommended = lines.evaluate_all(
        "lines => lines.map(line => line.getPointAtLength(line.getTotalLength()).y)"
    )
    assert recommended < min(others)


def test_an_interval_that_spans_the_score_range_is_not_drawn(cluster, campaign, page):
    campaign.add_study(build_spec("early"), 0, 0, open_count=1)
    cluster.append_event(records.RecommendationChanged(2, Recommendation(0, 0.5, 0.0, 1.0)))
    open_study(page, cluster, "early")

    band = page.get_by_role("img", name="Best score over time").locator(".interval")
    assert band.evaluate("band => band.getBBox().height") == 0


def test_a_study_shows_its_failures_and_the_consortium_its_quotas(cluster, campaign, client, page):
    client.create_study(build_spec("planned", total_noise=None, budget_fraction=0.25))
    cause = FailureCause.TRAINER_FAILURE
    cluster.append_event(records.FailuresRecorded(0, cause, *np.array([[9], [17], [1]])))
    cluster.append_event(records.StudiesDeclined(3, {0: [FailureCause.BUDGET]}, [bytes(16)]))
    cluster.replicas[0].shared_tracebacks[9] = [Traceback("chest", b"", 17, 3, MARKUP_NAME)]

    page.goto(f"{cluster.urls[0]}/#token={cluster.kits['operator'].token}")
    page.locator("#study-links a", has_text="chest").click()

    expect(page.get_by_role("region", name="Failures")).to_contain_text(f"budget{SITE_NAMES[3]}")
    batch_size = campaign.params["chest"][17]["batch_size"]
    expect(page.get_by_role("region", name="Failed evaluations")).to_contain_text(
        re.compile(f"173trainer failure{SITE_NAMES[9]}.*batch_size = {batch_size},")
    )
    expect(page.locator("pre")).to_have_text(MARKUP_NAME)
    page.get_by_role("link", name="Consortium").click()
    expect(page.get_by_role("region", name="Quotas")).to_contain_text(
        "researcherplanned (running, 25.0%)25.0%100.0%100"
    )
