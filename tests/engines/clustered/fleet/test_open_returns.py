"""What is still wrong with a robot that comes back, or whose link is poor."""

import pytest

from driftmap.model.source import LinkEvent
from tests.engines.clustered.fleet.table import Table, demo
from tests.engines.clustered.fleet.test_mishaps import located

RAW = pytest.mark.xfail(strict=True, raises=AssertionError, reason="path in space is never summed")
ON_OLD_GROUND = {
    "mine.length_m": 40,
    "rates.poses_per_s": 5,
    "rates.speed_m_s": 2,
    "rates.closures_per_min": 0,
}


@pytest.mark.parametrize("dimension", [2, pytest.param(3, marks=RAW)])
def test_catching_up_follows_the_map_and_not_the_time_away(dimension):
    def fetched_after(seconds):
        table = Table(demo(1, duration_s=seconds, dimension=dimension, **ON_OLD_GROUND) | {1: []})
        table.at(30.0, lambda: table.isolate(1))
        before = table.rest().links.traffic()[0, 1].bytes
        table.heal()
        table.run_for(5.0)
        return table.rest().links.traffic()[0, 1].bytes - before

    assert fetched_after(360) < 2 * fetched_after(120)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a session needs a prompt handshake")
@pytest.mark.parametrize("flaw", ["one way", "delay"])
def test_a_poor_link_carries_evidence(flaw):
    link = LinkEvent(0.0, 0, 1, up=True, delay=11.0 * (flaw == "delay"))
    table = Table({0: located(50, 0), 1: []}, [link])
    if flaw == "one way":
        table.cut(1, 0)
    table.run_for(300.0)
    assert 0 in table.included(1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an empty disk waits for its neighbours")
def test_a_robot_on_an_old_disk_catches_up_before_it_answers():
    table = Table({0: located(50, 0), 1: []}).rest()
    backup = table.backup(0)
    table.give(1, located(300, 1))
    held = table.rest().included(0)
    table.kill(0)
    table.restore(0, backup)
    table.restart(0)
    front = table.robot(0).front
    assert front.is_listening(table.now_s) or front.is_fetching_map or table.included(0) == held


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it takes seconds to find its neighbours gone")
def test_a_wiped_robot_that_is_cut_off_while_it_fetches_answers_at_once():
    table = Table({0: located(900, 0), 1: located(50, 1)}, [LinkEvent(0.0, 0, 1, up=True, kbps=10)]).rest()
    table.kill(1)
    table.wipe(1)
    table.restart(1)
    for _ in range(200):
        if table.robot(1).front.is_fetching_map:
            break
        table.run_for(0.02)
    table.isolate(1)
    table.run_for(1.0)
    assert not table.robot(1).front.is_fetching_map
