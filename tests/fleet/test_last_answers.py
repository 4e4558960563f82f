"""The answers that a run saves at its end."""

import asyncio

import pytest

from driftmap.fleet.auditing.watch import OK, Asker
from driftmap.fleet.folder import RunFolder
from driftmap.robot.front import FETCHING_MAP

QUIET_S = 100.0


class Time:
    now_s = QUIET_S + 1

    async def sleep_until(self, then_s):
        self.now_s = then_s


def last_answer(folder, refusal, until_s):
    class OfARefusingRobot(Asker):
        async def _call(self, robot, path, take):
            if path == "/v1/snapshot" and self.clock.now_s >= QUIET_S + until_s:
                return OK
            take(refusal.encode())
            return 503

    return asyncio.run(OfARefusingRobot(None, RunFolder(folder), Time(), None).last_look(1, 20, QUIET_S))


def test_a_short_run_waits_for_a_wiped_robot_to_fetch_its_map(tmp_path):
    answer = last_answer(tmp_path, FETCHING_MAP, until_s=3.0)
    assert answer.number is not None and answer.asked_s == pytest.approx(QUIET_S + 3, abs=0.2)


def test_but_no_longer_than_promise_4_allows(tmp_path):
    answer = last_answer(tmp_path, FETCHING_MAP, until_s=30.0)
    assert answer.number is None and answer.asked_s < QUIET_S + 30


def test_and_for_no_other_refusal(tmp_path):
    answer = last_answer(tmp_path, "the disk is full", until_s=3.0)
    assert answer.number is None and answer.asked_s == QUIET_S + 1
