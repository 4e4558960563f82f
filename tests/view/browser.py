"""A headless Chromium that reaches nothing but the pages that it is given."""

import contextlib
import os
import shutil

from playwright.sync_api import sync_playwright

from tests.fleet.support import eventually

DRAWN = "live.map.painter?.tally"
QUIET = [
    *("--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"),
    *("--disable-background-networking", "--disable-component-update"),
]


def chromium_path():
    names = os.environ.get("DRIFTMAP_BROWSER", "chromium"), "chromium-browser", "google-chrome"
    return next(filter(None, map(shutil.which, names)), None)


@contextlib.contextmanager
def chromium():
    with (
        sync_playwright() as playwright,
        playwright.chromium.launch(executable_path=chromium_path(), args=QUIET) as browser,
    ):
        yield browser


def until(tab, expression):
    return eventually(lambda: tab.evaluate(expression))


def until_it_says(tab, selector, words):
    eventually(lambda: words in tab.text_content(selector))


def find(tab, text):
    tab.fill("[name=find]", text)
    tab.press("[name=find]", "Enter")
