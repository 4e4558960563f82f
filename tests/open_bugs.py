"""Marks for tests that show an open bug. Such a test fails if it passes, or if it fails in any other way."""

import tomllib
from pathlib import Path

import pytest


def open_bug(violation, reason):
    """`violation` is a pattern for the start of the message of the assertion that is expected to fail."""
    raises = pytest.RaisesExc((AssertionError, pytest.fail.Exception), match=rf"\A(?:{violation})")
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


def open_violation(check, detail, reason):
    """For `require_no_violation`: the one check that the schedule fails, and a pattern for what it says."""
    implied = "shrinks" if check == "lost" or "lacks" in detail else ""  # It may have had what it now lacks.
    no_other = rf"(?![\s\S]*\n *also (?!{implied} at ))"
    return open_bug(rf"{no_other}seed \d+ \([^)]*\): {check} at [\d.]+ s: (?:{detail})", reason)


def open_schedules():
    """The marks that `open_schedules.toml` lists, by file and test."""
    bugs = tomllib.loads(Path(__file__).with_name("open_schedules.toml").read_text())["bug"]
    return {name: open_violation(x["check"], x["detail"], x["reason"]) for x in bugs for name in x["tests"]}


def open_bug_with_control(violation, reason):
    """Runs a test with its `trigger`, as an open bug. Under `-m long` it also runs without, and must pass."""
    shown = pytest.param(True, marks=open_bug(violation, reason), id="trigger")
    control = pytest.param(False, marks=pytest.mark.long, id="control")
    return pytest.mark.parametrize("trigger", [shown, control])


# The same for a bug that has been mended.
with_control = pytest.mark.parametrize(
    "trigger", [pytest.param(True, id="trigger"), pytest.param(False, marks=pytest.mark.long, id="control")]
)
