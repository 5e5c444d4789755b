"""The dashboard's history, keyboard access and text, in a real browser."""

from playwright.sync_api import expect

from tests.api.campaign import build_spec
from tests.api.test_dashboard import browser, page, sign_in  # noqa: F401


def test_back_restores_the_order_and_the_scroll_position(cluster, campaign, page):  # noqa: F811
    page.set_viewport_size({"width": 1440, "height": 250})
    sign_in(page, cluster)
    page.get_by_role("button", name="Study").click()
    (link := page.locator("td a", has_text="chest")).scroll_into_view_if_needed()
    assert (position := page.evaluate("scrollY")) > 0
    link.dispatch_event("click")
    expect(page.get_by_role("heading", name="chest")).to_be_visible()
    assert page.evaluate("scrollY") == 0

    page.go_back()

    expect(page.locator("th[aria-sort]")).to_have_text("Study")
    assert page.evaluate("scrollY") == position


def test_the_first_tab_stop_skips_the_sidebar(cluster, campaign, page):  # noqa: F811
    sign_in(page, cluster)
    expect(page.locator("td a")).to_have_count(2)
    page.keyboard.press("Tab")
    page.keyboard.press("Enter")
    expect(page.locator("#page")).to_be_focused()


def test_a_narrow_table_shows_whole_names(cluster, campaign, page):  # noqa: F811
    campaign.add_study(build_spec("loss-of-a-rather-long-model-2027.safetensors"), 1, 9)
    page.set_viewport_size({"width": 390, "height": 900})
    sign_in(page, cluster)
    expect(name := page.locator("td .name", has_text="2027")).to_be_visible()
    is_cut = "name => [name, name.firstChild].some(item => item.scrollWidth > item.clientWidth)"
    assert not name.evaluate(is_cut)


def test_text_that_resembles_python_has_quotes_and_notices_have_code(cluster, campaign, page):  # noqa: F811
    space = {"flag": {"type": "categorical", "choices": ["True", "None"]}}
    campaign.add_study(build_spec("typed", search_space=space), 1, 9)
    campaign.add_study(build_spec("idle", sampler="external"), 0, 0, open_count=1)
    sign_in(page, cluster)
    page.locator("td a", has_text="typed").click()
    expect(page.get_by_role("region", name="Recommended settings").locator("dd")).to_contain_text(
        '"'
    )
    page.locator("#study-links a", has_text="idle").click()
    expect(page.locator(".notice code").first).to_have_text("client.evaluate")


def test_the_consortium_page_shows_the_roster_s_warnings(cluster, campaign, page):  # noqa: F811
    def add_warning(route):
        route.fulfill(json=route.fetch().json() | {"roster_warnings": ["Site <b> has no group."]})

    page.route("**/api/v1/status", add_warning)
    sign_in(page, cluster)
    page.get_by_role("link", name="Consortium").click()
    expect(page.locator(".notice")).to_have_text("Site <b> has no group.")
    page.unroute_all(behavior="ignoreErrors")
