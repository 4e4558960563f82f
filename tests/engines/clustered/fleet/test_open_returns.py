"""What is still wrong with a robot that comes back, or whose link is poor."""

import pytest

from driftmap.model.source import LinkEvent
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import located


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a session needs a prompt handshake")
@pytest.mark.parametrize("flaw", ["one way", "delay"])
def test_a_poor_link_carries_evidence(flaw):
    link = LinkEvent(0.0, 0, 1, up=True, delay=11.0 * (flaw == "delay"))
    table = Table({0: located(50, 0), 1: []}, [link])
    if flaw == "one way":
        table.cut(1, 0)
    table.run_for(300.0)
    assert 0 in table.included(1)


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
