"""A robot that refuses the caller is not one that has stopped."""

from contextlib import suppress

import pytest

import driftmap
from driftmap.fleet.results import results_in
from tests.robot.toy import drive


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/bug-export-hides-a-401.md")
def test_a_robot_that_wants_the_key_is_not_said_to_have_stopped(monkeypatch):
    def refuse(_):
        raise driftmap.RobotError("send 'Authorization: Bearer TOKEN'", 401)

    with driftmap.Fleet(robots=1) as fleet, suppress(driftmap.InputError):
        fleet.robot(0).post(drive(3))
        monkeypatch.setattr(driftmap.RobotClient, "snapshot", refuse)
        assert "not running" not in " ".join(results_in(fleet.folder, None, "").notes)
