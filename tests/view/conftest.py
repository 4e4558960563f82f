import pytest

from tests.view.browser import chromium, chromium_path


@pytest.fixture(scope="module")
def browser():
    if chromium_path() is None:
        pytest.skip("there is no Chromium here; install it, or set DRIFTMAP_BROWSER")
    with chromium() as started:
        yield started


@pytest.fixture
def tab(browser):
    """A test fails if its page throws, or is refused anything by its own security policy."""
    errors = []
    with browser.new_context(viewport={"width": 1360, "height": 820}) as context:
        context.set_default_timeout(60_000)
        opened = context.new_page()
        opened.on("pageerror", lambda error: errors.append(error.stack))
        opened.on(
            "console", lambda said: errors.append(said.text) if "Security Policy" in said.text else None
        )
        yield opened
    assert not errors
