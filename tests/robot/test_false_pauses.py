"""A post that is only late is no pause. One would cut a piece, and promote the closures at its end."""

import msgspec
import pytest

from driftmap.engines.clustered import ClusteredEngine, engine
from driftmap.formats import open_source
from driftmap.robot.disk import MemoryDisk
from driftmap.robot.inline import InlineRobot


class Vehicle:
    """It posts once a second, on a clock with ticks of 50 ms."""

    def __init__(self):
        self.log = [*open_source("demo", robots=1, overrides={"duration_s": 60}).measurements(0)]
        self.robot, self.now_s, self.pauses = InlineRobot(0, 1, MemoryDisk(), ClusteredEngine), 0.0, 0
        self.robot.front.read_clocks(0.0, 0.0)

    def batch(self):
        due = [m for m in self.log[self.robot.front.stored + 1 :] if m.t <= self.now_s]
        return msgspec.json.encode(due), self.now_s

    def wait(self, seconds):
        for _ in range(round(20 * seconds)):
            was_paused, self.now_s = self.is_paused, self.now_s + 0.05
            self.robot.poll(self.now_s)
            self.pauses += self.is_paused > was_paused

    @property
    def is_paused(self):
        return bool((mapper := self.robot.engine._mapper) and mapper.is_paused)

    def drive(self, posts):
        for _ in range(posts):
            self.robot.post(*self.batch())
            self.wait(1.0)


@pytest.fixture(params=["small fleet", "large fleet"])
def vehicle(request, monkeypatch):
    if request.param == "large fleet":
        monkeypatch.setattr(engine, "LARGE_FLEET", -1)
    (vehicle := Vehicle()).drive(32)
    assert not vehicle.pauses
    return vehicle


def test_a_client_that_has_been_a_little_late_may_be_later(vehicle):
    for late_s in 0.35, 0.9:
        vehicle.wait(late_s)
        vehicle.drive(8)
    assert not vehicle.pauses
    vehicle.wait(3.5)
    assert vehicle.is_paused


def test_a_machine_that_was_frozen_waits_for_the_client_that_froze_with_it(vehicle):
    vehicle.now_s += 7.0
    vehicle.wait(0.3)
    vehicle.drive(2)
    assert not vehicle.pauses
    vehicle.wait(2.0)
    assert vehicle.is_paused


def test_a_batch_that_is_on_its_way_to_a_slow_disk_is_not_silence(vehicle):
    with vehicle.robot.front.posting(*vehicle.batch()) as store:
        vehicle.wait(2.5)
        store()
    vehicle.wait(0.5)
    vehicle.drive(2)
    assert not vehicle.pauses
