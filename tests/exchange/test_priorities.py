"""What goes first when a link is full, and what comes without being asked for."""

import pytest

from driftmap.exchange import MemoryArchive, SqliteArchive
from driftmap.model.messages import FIRST_EXPRESS_TOPIC, Letter, Record
from tests.exchange.network import Network
from tests.exchange.test_records import body_bytes_received, measure, record


def express(owner, size, revision=0):
    return Record(owner, FIRST_EXPRESS_TOPIC, 0, 0, revision, bytes([revision]) * size)


def chain_with_a_backlog(count):
    network = Network(count)
    network.chain(range(count), loss=0.05)
    network.publish(*(record(0, i, 500) for i in range(1000)))
    network.run(8)
    return network


def test_an_express_record_overtakes_its_owners_backlog_and_all_but_stops_it():
    network = chain_with_a_backlog(6)
    before = len(network.live[1])
    network.publish(urgent := express(0, 50_000))
    network.run_until(lambda: urgent in network.live[1], 60)
    assert len(network.live[1]) - before < 20
    network.run_until(lambda: urgent in network.live[5], 60)
    assert len(network.live[5]) < 300


def test_a_flush_overtakes_express_records():
    network = chain_with_a_backlog(3)
    network.publish(urgent := express(1, 50_000))
    network.run(0.5)
    network.publish(flush := record(1, 0, 300))
    network.run_until(lambda: flush in network.live[2], 60)
    assert urgent not in network.live[2]


def test_a_backlog_waits_for_letters():
    network = chain_with_a_backlog(2)
    before = len(network.live[1])
    for i in range(500):
        network.send(Letter(0, 1, i.to_bytes(100)))
    network.run_until(lambda: len(set(network.letters[1])) == 500, 60)
    assert len(network.live[1]) - before < 20


def test_express_records_are_kept_on_disk_and_replaced_like_any(tmp_path):
    network = Network(3, archive=lambda robot: SqliteArchive(tmp_path / str(robot)))
    network.link(0, 1)
    network.publish(plain := record(0, 0), urgent := express(0, 5000))
    network.run(3)
    network.link(0, 1, up=False)
    network.archives[1].close()
    network.start(1, SqliteArchive(tmp_path / "1"))
    network.link(1, 2)
    network.run_until(lambda: network.all_hold([plain, urgent]), 10)
    network.link(0, 1)
    network.publish(empty := express(0, 0, revision=1))
    network.run_until(lambda: network.all_hold([plain, empty]), 10)
    assert body_bytes_received(network, 1) < 20  # Only lists of links.


def test_postponed_owners_backlog_comes_last_and_lag_counts_it():
    network = Network(4)
    network.chain(range(3))
    backlogs = [[record(owner, i, 480) for i in range(50)] for owner in range(3)]
    for backlog in backlogs:
        network.publish(*backlog)
    network.publish(express(0, 480))
    network.run(15)
    network.nodes[3].postpone(frozenset([0, 2]))
    network.link(2, 3)
    network.run_until(lambda: network.live[3].issuperset(backlogs[1]), 30, step_s=0.02)
    assert len(network.live[3]) < 56
    assert network.nodes[3].lag() == pytest.approx({0: 24_000, 2: 24_000}, abs=2500)
    network.run_until(lambda: len(network.live[3]) == 151, 30)
    assert network.nodes[3].lag() == {}


def test_a_paused_robot_takes_no_records_until_it_resumes_but_gets_letters():
    network = Network(2, all_linked=True)
    network.run(5)
    network.nodes[1].pause_fetching(True)
    network.publish(*(records := [record(0, 0), express(0, 100)]))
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
    records = [record(owner, 0) for owner in range(8)] + [express(3, 4000)]
    asked_s = [peer.asked_s for node in network.nodes.values() for peer in node._peers.values()]
    for one in records:
        network.publish(one)
    measure(network, 5) if measuring else network.run(5)
    assert network.all_hold(records)
    assert [peer.asked_s for node in network.nodes.values() for peer in node._peers.values()] == asked_s


def test_a_short_backlog_goes_before_express_records_once_the_rest_is_postponed():
    network = Network(3)
    network.link(0, 1)
    network.publish(*(short := [record(0, i, 300) for i in range(10)]))
    network.publish(*(record(1, i, 500) for i in range(200)), urgent := express(1, 200_000))
    network.run(40)
    network.link(1, 2)
    network.run(4)
    network.nodes[2].postpone(frozenset([1]))
    network.run_until(lambda: network.live[2].issuperset(short), 60)
    assert urgent not in network.live[2]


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


def test_a_backlog_that_trickles_in_from_afar_does_not_hold_up_express_records():
    network = Network(12)
    for owner in range(3, 12):
        network.link(0, owner)
        network.publish(*(record(owner, i, 150) for i in range(400)))
    network.run(15)
    network.link(0, 1, kbps=80)
    network.link(1, 2)
    network.run(5)
    before = len(network.live[2])
    network.publish(urgent := express(1, 150_000))
    network.run_until(lambda: urgent in network.live[2], 300)
    assert (len(network.live[2]) - before) * 150 < 25_000


def test_express_records_of_owners_that_were_away_go_first():
    network = Network(4)
    network.chain(range(3))
    network.link(1, 2, kbps=50)
    network.run(70)
    network.publish(near := express(0, 60_000))
    network.publish(far := express(3, 60_000))
    network.link(1, 3)
    network.run_until(lambda: far in network.live[2], 60)
    assert near not in network.live[2]
    network.run_until(lambda: network.all_hold([near, far]), 60)
