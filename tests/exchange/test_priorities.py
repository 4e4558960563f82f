"""What goes first when a link is full, and what comes without being asked for."""

import pytest

from driftmap.exchange import MemoryArchive
from driftmap.model.messages import Letter
from tests.exchange.network import Network
from tests.exchange.test_records import measure, record


def chain_with_a_backlog(count):
    network = Network(count)
    network.chain(range(count), loss=0.05)
    network.publish(*(record(0, i, 500) for i in range(1000)))
    network.run(8)
    return network


def test_a_flush_and_an_increment_overtake_a_backlog():
    network = chain_with_a_backlog(3)
    before = len(network.live[2])
    network.append(0, 1, bytes(80))
    network.publish(flush := record(1, 0, 300))
    network.run_until(lambda: flush in network.live[2] and network.sums[2], 60)
    assert len(network.live[2]) - before < 20


def test_a_backlog_waits_for_letters():
    network = chain_with_a_backlog(2)
    before = len(network.live[1])
    for i in range(500):
        network.send(Letter(0, 1, i.to_bytes(100)))
    network.run_until(lambda: len(set(network.letters[1])) == 500, 60)
    assert len(network.live[1]) - before < 20


def test_a_paused_robot_takes_no_records_until_it_resumes_but_gets_letters():
    network = Network(2, all_linked=True)
    network.run(5)
    network.nodes[1].pause_fetching(True)
    network.publish(*(records := [record(0, 0), record(0, 1)]))
    network.send(letter := Letter(0, 1, b"hello"))
    network.run(10)
    assert not network.live[1] and network.letters[1] == [letter]
    network.nodes[1].pause_fetching(False)
    network.run_until(lambda: network.all_hold(records), 5)


@pytest.mark.parametrize("measuring", [False, True])
def test_fresh_records_follow_the_routes_unasked(measuring):
    network = Network(8)
    network.chain([*range(8), 0])
    network.start(3, MemoryArchive())  # An owner's new life is followed too.
    network.run(15)
    records = [record(owner, 0) for owner in range(8)] + [record(3, 1, 1500)]
    asked_s = [peer.asked_s for node in network.nodes.values() for peer in node._peers.values()]
    for one in records:
        network.publish(one)
    measure(network, 5) if measuring else network.run(5)
    assert network.all_hold(records)
    assert [peer.asked_s for node in network.nodes.values() for peer in node._peers.values()] == asked_s


def test_robots_beyond_an_overloaded_link_know_that_they_are_behind_until_it_clears():
    network, records = Network(6), []
    network.chain(range(6))
    for first in range(40):
        for owner in (0, 1):
            network.publish(one := record(owner, first, 6000))
            records.append(one)
        measure(network, 0.5)
    assert [node.behind for node in network.nodes.values()][2:] == [True] * 4
    assert network.nodes[5].lacking_bytes < 25_000  # Its neighbour has little more than it has.
    network.run_until(lambda: network.all_hold(records), 120)
    assert not any(node.behind for node in network.nodes.values())
