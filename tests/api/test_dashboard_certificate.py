"""The dashboard in a browser profile that has imported the kit's CA, as the guide describes."""

import os
import shutil
import subprocess

import pytest
from playwright.sync_api import Error, expect, sync_playwright


def test_every_replica_is_trusted_only_after_the_import(cluster, confirmed_study, tmp_path):
    kit, database = cluster.kits["viewer"], tmp_path / ".pki/nssdb"

    def open_page(playwright, url):
        environment = os.environ | {"HOME": str(tmp_path)}
        browser = playwright.chromium.launch(
            executable_path=shutil.which("chromium"), env=environment
        )
        page = browser.new_page()
        page.goto(f"{url}/#token={kit.token}")
        return page

    database.mkdir(parents=True)
    certutil = ["certutil", "-d", f"sql:{database}"]
    subprocess.run([*certutil, "-N", "--empty-password"], check=True)
    with sync_playwright() as playwright:
        with pytest.raises(Error, match="ERR_CERT_AUTHORITY_INVALID"):
            open_page(playwright, cluster.urls[0])
        options = ["-A", "-n", "consortium", "-t", "C,,", "-i", kit.directory / "ca.pem"]
        subprocess.run([*certutil, *options], check=True)

        page = open_page(playwright, cluster.urls[0])

        for url in cluster.urls:
            page.goto(f"{url}/#token={kit.token}")
            page.locator("td a", has_text=confirmed_study).click()
            expect(page.locator(".statistics")).to_contain_text(
                "Gain over baseline", timeout=60_000
            )
