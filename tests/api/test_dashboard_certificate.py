"""The dashboard in a browser profile that has imported the kit's CA, as the guide describes."""

import os
import shutil
import subprocess

import pytest
from playwright.sync_api import Error, expect, sync_playwright

from tests.api.test_dashboard import sign_out


def import_certificate(home, kit):
    (database := home / ".pki/nssdb").mkdir(parents=True)
    certutil = ["certutil", "-d", f"sql:{database}"]
    subprocess.run([*certutil, "-N", "--empty-password"], check=True)
    options = ["-A", "-n", "consortium", "-t", "C,,", "-i", kit.directory / "ca.pem"]
    subprocess.run([*certutil, *options], check=True)


@pytest.fixture
def open_page(cluster, tmp_path, monkeypatch):
    # A stopped replica refuses connections. A running one must not count as down under CPU load.
    monkeypatch.setattr("blindtune.coordinator.api.peers.HEALTH_TIMEOUT_SECONDS", 60)

    def open_page():
        browser = playwright.chromium.launch(
            executable_path=shutil.which("chromium"), env=os.environ | {"HOME": str(tmp_path)}
        )
        page = browser.new_context().new_page()
        page.goto(f"{cluster.urls[0]}/#token={cluster.kits['viewer'].token}")
        return page

    with sync_playwright() as playwright:
        yield open_page


def test_every_replica_is_trusted_only_after_the_import(
    cluster, confirmed_study, tmp_path, open_page
):
    with pytest.raises(Error, match="ERR_CERT_AUTHORITY_INVALID"):
        open_page()
    shutil.rmtree(tmp_path / ".pki", ignore_errors=True)
    import_certificate(tmp_path, kit := cluster.kits["viewer"])

    page = open_page()

    for url in cluster.urls:
        page.goto(f"{url}/#token={kit.token}")
        page.locator("td a", has_text=confirmed_study).click()
        expect(page.locator(".statistics")).to_contain_text("Gain over baseline", timeout=60_000)


def test_signing_out_ends_the_session_at_a_replica_that_is_down(
    cluster, campaign, tmp_path, open_page
):
    import_certificate(tmp_path, kit := cluster.kits["viewer"])
    page = open_page()
    for url in cluster.urls[:2]:
        page.goto(f"{url}/#token={kit.token}")
        expect(page.locator("#study-links a")).to_have_count(2)
    cluster.stop_replica("replica-0")

    with sign_out(page):
        expect(page.get_by_label("Access token")).to_be_visible()

    assert not any(origin["localStorage"] for origin in page.context.storage_state()["origins"])


def test_the_link_to_a_replica_that_is_down_too_ends_no_session(
    cluster, campaign, tmp_path, open_page
):
    import_certificate(tmp_path, cluster.kits["viewer"])
    page = open_page()
    expect(page.locator("#study-links a")).to_have_count(2)
    cluster.stop_replica("replica-0")
    expect(link := page.get_by_role("link", name="Open replica-1")).to_be_visible()
    cluster.stop_replica("replica-1")

    with page.expect_event("requestfailed", lambda request: request.is_navigation_request()):
        link.click()

    origins = page.context.storage_state()["origins"]
    assert [item["origin"] for item in origins if item["localStorage"]] == cluster.urls[:1]
