"""Marks for tests that show an open bug. Such a test fails if it passes, or if it fails in any other way."""

import pytest


def open_bug(violation, reason):
    """`violation` is a pattern for the start of the message of the assertion that is expected to fail."""
    raises = pytest.RaisesExc((AssertionError, pytest.fail.Exception), match=rf"\A(?:{violation})")
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


def open_violation(check, detail, reason):
    """For `require_no_violation`: the check that the schedule fails, and a pattern for what it says."""
    return open_bug(rf"seed \d+ \([^)]*\): {check} at [\d.]+ s: (?:{detail})", reason)
