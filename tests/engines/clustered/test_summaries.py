"""Catching up by summaries, on links too thin for the records themselves."""

import pytest

from driftmap.audit.auditor import Auditor
from driftmap.audit.sameness import same_belief
from driftmap.engines.clustered.summaries import asking
from driftmap.formats import open_source
from driftmap.model.source import LinkEvent
from driftmap.virtual import VirtualFleet

ROBOTS = 8


@pytest.fixture(autouse=True)
def small_fleets_ask(monkeypatch):
    monkeypatch.setattr(asking, "LEAST_NEED_BYTES", 1000)
    monkeypatch.setattr(asking, "LEAST_FLEET_LAG_BYTES", 1000)


class Rejoined:
    """Two groups that were apart from second 30, and meet as the measurements stop, over one thin link."""

    def __init__(self, scenario="shift", side=(0, 1, 2), duration_s=240, kbps=3, **overrides):
        settings = {"duration_s": duration_s, "rates.poses_per_s": 10, **overrides}
        source = open_source(scenario, robots=ROBOTS, overrides=settings)
        self.logs = {robot: list(source.measurements(robot)) for robot in source.robots}
        self.auditor = Auditor(self.logs.get)
        self.fleet = fleet = VirtualFleet(source, "clustered", 0)
        fleet.run_until(30)
        fleet.partition(side)
        fleet.run_shift()
        fleet.run_for(0.1)
        for a in range(ROBOTS):
            for b in range(a + 1, ROBOTS):
                fleet.set_link(LinkEvent(0, a, b, (a in side) == (b in side)))
        fleet.set_link(LinkEvent(0, side[0], ROBOTS - 1, True, kbps=kbps))
        fleet.heal()

    def summarised(self, robot):
        return self.fleet.status(robot).engine["robots_summarised"]

    def lacking(self, robot):
        return sum(map(len, self.logs.values())) - self.fleet.status(robot).engine["measurements"]

    def run_until(self, is_done, limit_s=120):
        for waited_s in range(limit_s):
            if is_done():
                return waited_s
            self.fleet.run_for(1)
        raise AssertionError([(self.summarised(r), self.lacking(r)) for r in self.fleet.up])

    def assert_right(self, robot, within_m):
        finding = self.auditor.examine(self.fleet.snapshot(robot))
        assert finding.faults == []
        assert finding.worst_m < within_m
        assert 1 <= finding.smallest_ratio <= finding.median_ratio < 1.1
