"""What is still wrong with a robot that comes back, or whose link is poor."""

import pytest

from driftmap.model.source import LinkEvent
from tests.engines.clustered.fleet.table import Table, demo
from tests.engines.clustered.fleet.test_mishaps import located
from tests.open_bugs import open_bug

ONE_WAY = open_bug("nothing is carried", "a session needs a handshake")


@pytest.mark.parametrize("flaw", [pytest.param("one way", marks=ONE_WAY), "delay"])
def test_a_poor_link_carries_evidence(flaw):
    link = LinkEvent(0.0, 0, 1, up=True, delay=11.0 * (flaw == "delay"))
    table = Table({0: located(50, 0), 1: []}, [link])
    if flaw == "one way":
        table.cut(1, 0)
    table.run_for(300.0)
    assert 0 in table.included(1), "nothing is carried"


@pytest.mark.parametrize("delay_s", [11.0, 30.0])
def test_robots_settle_over_slow_links_and_do_not_fill_them_with_repeats(delay_s):
    links = [LinkEvent(0.0, a, a + 1, up=True, delay=delay_s, loss=0.05) for a in (0, 1)]
    table = Table(demo(3, duration_s=20), links)
    table.run_for(16 * delay_s)
    assert [table.status(robot).settled for robot in table.up] == [True] * 3, "a robot has not settled"
    table.assert_exact()
    assert max(each["bytes_sent"] for each in table.status(1).links["neighbours"]) < 3000 * delay_s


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
