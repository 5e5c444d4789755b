"""Starts the Chromium that is on PATH."""

import contextlib
import shutil

from playwright.sync_api import sync_playwright


@contextlib.contextmanager
def open_page(width=1440, height=900, **options):
    executable = shutil.which("chromium")
    if executable is None:
        raise RuntimeError("chromium is not on PATH; scripts/test installs it")
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=executable)
        # The browser does not have the test consortium's CA certificate.
        context = browser.new_context(
            ignore_https_errors=True, viewport={"width": width, "height": height}, **options
        )
        yield context.new_page()
