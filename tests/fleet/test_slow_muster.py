"""A fleet that is short of cores is left to hand over in peace, for as long as it makes headway."""

import asyncio
import math
from types import SimpleNamespace

import pytest

from driftmap.fleet.errors import FleetError
from driftmap.fleet.local import muster
from driftmap.model.answers import EvidenceJson

MEASUREMENTS = 300  # Of robot 1, which retires.


class Scripted(muster.Muster):
    """Robot 0 gets one more of them each second, up to `most`. Each call takes half a second."""

    def __init__(self, most):
        self.most, self.now_s, self.snapshots_s = most, 0.0, []
        self._staying, self._retiring, self._headway, self._headway_s = {0}, {1}, [0, 0, 0], -math.inf
        self.crew = SimpleNamespace(members={x: SimpleNamespace(robot=x, ending="") for x in (0, 1)})

    async def _ask(self, robot, call):
        self.now_s += 0.5
        held = MEASUREMENTS if robot else min(1 + int(self.now_s), self.most)
        if call == "snapshot":
            self.snapshots_s.append(self.now_s)
            return muster._Answer(evidence=EvidenceJson(included={1: [(0, held - 1)]}, rejected=[]))
        status = muster._Answer("settled" if held == MEASUREMENTS else "catching_up", peers=[1 - robot])
        status.engine = {"measurements": held}
        return status

    def hand_over(self, monkeypatch):
        async def sleep(span_s):
            self.now_s += span_s

        monkeypatch.setattr(muster, "time", SimpleNamespace(monotonic=lambda: self.now_s))
        monkeypatch.setattr(muster.asyncio, "sleep", sleep)
        return asyncio.run(self._hand_over())


def test_no_robot_is_asked_to_solve_while_evidence_is_still_coming(monkeypatch):
    fleet = Scripted(MEASUREMENTS)
    assert fleet.hand_over(monkeypatch)[0][1].tolist() == [[0, MEASUREMENTS - 1]]
    assert min(fleet.snapshots_s) >= MEASUREMENTS - 1 and fleet.now_s < MEASUREMENTS + 10


def test_a_fleet_that_gets_no_further_is_refused(monkeypatch):
    fleet = Scripted(100)
    with pytest.raises(FleetError, match="robot 0 can't get 200 measurements of retired robot 1"):
        fleet.hand_over(monkeypatch)
    assert fleet.now_s < 100 + 3 * muster.STUCK_S


class Solving(Scripted):
    """Robot 0 has everything, but its last solve takes minutes, so that a call for its snapshot times out."""

    async def _ask(self, robot, call):
        if robot == 0 and self.now_s < 150:
            if call == "snapshot":
                self.now_s += 300
                return muster._Answer()
            self.now_s += 0.5
            return muster._Answer("catching_up", peers=[1], engine={"measurements": MEASUREMENTS})
        return await super()._ask(robot, call)


def test_a_fleet_that_got_further_while_a_call_timed_out_is_not_refused(monkeypatch):
    assert Solving(MEASUREMENTS).hand_over(monkeypatch)[0][1].tolist() == [[0, MEASUREMENTS - 1]]
