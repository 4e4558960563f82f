"""A bug in the engine costs answers, but no measurement and no link. In any other test it is a crash."""

from functools import partial

import pytest

from driftmap.engines.clustered.answers.answers import Answers
from driftmap.engines.clustered.belief.believing import Believer
from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.mapper import Mapper
from driftmap.engines.clustered.wire.topics import topic_of
from driftmap.model.errors import ENGINE_FAILED
from driftmap.model.messages import Record
from driftmap.model.source import LinkEvent
from driftmap.robot.errors import Refusal
from driftmap.robot.failures import Failures
from driftmap.robot.inline import InlineRobot
from driftmap.robot.queries import MapQuery, NearbyQuery
from driftmap.robot.reckoning import Reckoner
from driftmap.virtual import fleet
from tests.engines.clustered.fleet.table import Table, demo

IN_A_ROW = [LinkEvent(0.0, 0, 1, up=True), LinkEvent(0.0, 1, 2, up=True)]


@pytest.fixture
def as_real_robots(monkeypatch):
    monkeypatch.setattr(fleet, "InlineRobot", lambda *x: InlineRobot(*x, failures=Failures(contains=True)))


@pytest.fixture
def bugs():
    with pytest.MonkeyPatch.context() as patch:
        yield patch


def plant(bugs, owner, method, robot=None):
    """That method then fails, in that robot or in all."""
    sound = getattr(owner, method)

    def buggy(self, *arguments):
        if robot is None or self._robot == robot:
            raise ZeroDivisionError("a planted bug")
        return sound(self, *arguments)

    bugs.setattr(owner, method, buggy)


def three_in_a_row():
    return Table(demo(3, duration_s=5), IN_A_ROW)


def assert_refused(call):
    with pytest.raises(Refusal, match=ENGINE_FAILED) as refused:
        call()
    assert refused.value.status == 500


def assert_has_failed_and_saved_all(table, robot):
    status = table.status(robot)
    assert status.state == "stalled" and ENGINE_FAILED in status.reason and status.failures
    assert status.acknowledged == len(table.logs[robot]) - 1
    assert_refused(partial(table.query, robot, MapQuery()))


@pytest.mark.parametrize(("owner", "method"), [(Believer, "outlook"), (Mapper, "step"), (Mapper, "absorb")])
def test_the_virtual_fleet_contains_nothing(bugs, owner, method):
    plant(bugs, owner, method)
    with pytest.raises(ZeroDivisionError):
        three_in_a_row().rest()


def test_robots_whose_solves_fail_go_on_sharing(as_real_robots, bugs, caplog):
    plant(bugs, Believer, "outlook")
    (table := three_in_a_row()).run_for(20.0)
    table.reboot(1)
    table.run_for(10.0)
    for robot in table.up:
        assert_has_failed_and_saved_all(table, robot)
    assert "a planted bug" in caplog.text
    bugs.undo()
    table.assert_exact()


def test_a_query_that_fails_costs_no_other(as_real_robots, bugs):
    table = three_in_a_row().rest()
    plant(bugs, Answers, "landmarks_from")
    plant(bugs, Reckoner, "at")
    assert_refused(partial(table.query, 0, NearbyQuery(5, 20.0)))
    assert_refused(partial(table.pose, 0))
    assert [table.status(robot).failures for robot in table.up] == [2, 0, 0]
    table.assert_exact()


def test_a_robot_whose_steps_fail_saves_and_relays_and_nobody_says_settled(as_real_robots, bugs):
    (table := three_in_a_row()).run_for(2.0)
    plant(bugs, Mapper, "step", robot=1)
    table.run_for(2.0)
    table.reboot(1)
    table.run_for(40.0)
    assert_has_failed_and_saved_all(table, 1)
    assert_refused(partial(table.pose, 1))
    assert table.included(0)[2] and table.included(2)[0]
    assert not any(table.status(robot).settled for robot in table.up)
    bugs.undo()
    table.reboot(1)
    table.rest().assert_exact()


def test_a_record_that_cannot_be_read_ends_no_process_even_at_a_start(as_real_robots):
    (table := three_in_a_row()).run_for(2.0)
    garbled = Record(0, topic_of(Subject.PIECE, 2), 10**6, 10**6, 1, b"\xff")
    table.robot(0).front.exchange.publish([garbled])
    table.run_for(2.0)
    table.reboot(2)
    table.run_for(10.0)
    for robot in range(3):
        assert_has_failed_and_saved_all(table, robot)
