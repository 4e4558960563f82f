"""A robot that has gone soon counts as gone, however seldom a large fleet lists its minor changes."""

from itertools import combinations

import pytest

from driftmap.exchange.routing import listing
from driftmap.model.messages import Record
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


def test_an_offer_that_arrives_late_from_a_robot_that_has_gone_is_not_waited_for():
    network, late = Network(3, all_linked=True), []
    network.run(10)
    send = network.links.send
    network.links.send = lambda *given: late.append(given) if given[0] == 0 else send(*given)
    network.publish(Record(0, 1, 0, 0, 0, bytes(50_000)))
    network.run(0.5)
    network.kill(0)
    network.run(12)
    network.deliver((0, to, datagram) for _, to, datagram, _ in late if to == 1)
    network.run_until(lambda: network.nodes[1].in_sync and not network.nodes[1].lacking_bytes, 10)


def test_nobody_agrees_on_a_dead_robot_with_a_neighbour_whose_engine_has_yet_to_hear_that_it_has_gone():
    def step(robot):
        network.nodes[robot].begin_step()
        network.nodes[robot].end_step()
        network.run(1)

    network = Network(3, all_linked=True)
    network.publish(Record(0, 1, 0, 0, 0, b"last words"))
    network.run(5)
    step(1), step(2)
    network.kill(0)
    network.run(20)
    step(2)
    assert network.nodes[2].reachable == {1, 2} and network.nodes[2].differs_on_absent
    step(1)
    assert not any(node.differs_on_absent for node in network.nodes.values())
