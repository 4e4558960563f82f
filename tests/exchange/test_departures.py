"""A robot that has gone soon counts as gone, however seldom a large fleet lists its minor changes."""

from itertools import combinations

import pytest

from driftmap.exchange.routing import listing
from tests.exchange.network import Network


@pytest.mark.parametrize("gone", [0, 3, 6])
def test_neighbours_do_not_keep_a_dead_robot_in_reach_for_each_other(monkeypatch, gone):
    network = Network(7)
    for a, b in combinations(range(7), 2):
        network.link(a, b)
    network.run(20)
    monkeypatch.setattr(listing, "MINOR_LISTS_PER_S", listing.MINOR_LISTS_PER_S * 7 / 400)
    network.run(20)
    network.kill(gone)
    living = set(network.nodes)
    network.run_until(lambda: all(x.reachable == living and not x.behind for x in network.nodes.values()), 25)
