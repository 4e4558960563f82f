"""Letters find their way over many hops, and robots know whom they can reach."""

import math
from itertools import combinations, product

import pytest

from driftmap.exchange import MemoryArchive
from driftmap.exchange.routing import link_cost, listing
from driftmap.model.messages import MAX_LETTER_BYTES, Letter
from tests.exchange.network import Network


def letters(sender, recipient, count, size=40):
    return [Letter(sender, recipient, i.to_bytes(2).ljust(size), channel=i % 2) for i in range(count)]


def ring(count, **quality):
    network = Network(count)
    network.chain([*range(count), 0], **quality)
    network.run_until(lambda: all(len(node.reachable) == count for node in network.nodes.values()), 60)
    network.run(6)
    return network


@pytest.mark.parametrize("loss", [0.05, 0.3])
def test_letters_cross_twenty_lossy_hops_and_arrive_once(loss):
    network = ring(40, loss=loss, duplicate=0.05, reorder=0.05)
    sent = letters(0, 19, 50) + letters(0, 19, 3, MAX_LETTER_BYTES)
    for letter in sent:
        network.send(letter)
    network.run_until(lambda: set(network.letters[19]) == set(sent), 120)
    network.run(5)
    assert len(network.letters[19]) <= 1.1 * len(sent)


def test_letters_wait_out_a_flapping_link_and_the_group_stays_whole():
    network = Network(5)
    network.chain(range(5), loss=0.05)
    network.run(3)
    group, sent = network.nodes[0].reachable, letters(0, 4, 30)
    for turn, letter in enumerate(sent):
        network.link(2, 3, up=turn % 2 == 1, loss=0.05)
        network.send(letter)
        network.run(1.5)
        assert network.nodes[0].reachable is group
    network.run(3)
    assert group == set(range(5))
    assert set(network.letters[4]) == set(sent)


def test_a_letter_turns_back_when_the_way_ahead_is_cut():
    network = ring(12)
    network.link(3, 4, up=False)
    network.send(letter := Letter(0, 4, b"the long way round"))
    network.run_until(lambda: letter in network.letters[4], 15)


def test_a_letter_sent_again_arrives_again():
    network = ring(4)
    for _ in range(3):
        network.send(Letter(0, 2, b"are you there?"))
        network.run(1)
    assert len(network.letters[2]) == 3


def test_a_letter_to_oneself_is_delivered():
    network = Network(1)
    network.send(letter := Letter(0, 0, b"note"))
    assert network.letters[0] == [letter]


def test_reachable_follows_splits_deaths_and_returns():
    network = Network(6)
    network.chain(range(6))
    network.run_until(lambda: network.nodes[0].reachable == set(range(6)), 5)
    network.kill(3)
    network.run_until(
        lambda: (network.nodes[0].reachable, network.nodes[5].reachable) == ({0, 1, 2}, {4, 5}), 15
    )
    network.start(3, MemoryArchive())
    network.run_until(lambda: all(len(node.reachable) == 6 for node in network.nodes.values()), 5)


def test_queues_of_letters_are_bounded():
    network = Network(3)
    network.link(0, 1)
    network.run(2)
    for letter in letters(0, 1, 10_000) + letters(0, 2, 10_000):
        network.send(letter)
    assert network.nodes[0].status(network.now_s)["letters"]["dropped"] > 10_000
    network.run(30)
    assert network.nodes[0].status(network.now_s)["letters"]["waiting"] == 0
    assert len(network.letters[1]) > 2000


def test_letters_that_crowd_a_link_are_sent_the_long_way_round():
    network = ring(7)
    for second in range(30):
        for letter in letters(0, 3, 20, 300):
            network.send(Letter(0, 3, bytes([second]) + letter.body))
        network.run(1)
    network.run(5)
    assert len(set(network.letters[3])) == 600
    assert network.links.traffic()[4, 3].bytes > 50_000


def test_repeats_do_not_pile_up_before_a_slow_link():
    network = Network(2)
    network.link(0, 1, kbps=10)
    network.run(5)
    sent = letters(0, 1, 100, 200)
    for _ in range(8):
        for letter in sent:
            network.send(letter)
        network.run(0.5)
    network.run(150)
    assert set(network.letters[1]) == set(sent)
    assert len(network.letters[1]) < 3 * len(sent)


def test_answers_that_waited_out_a_pause_do_not_hide_a_broken_link():
    network, socket = Network(3, all_linked=True), []
    network.run(10)
    network.send(Letter(0, 1, b"before"))
    network.run(0.06)
    paused, deliver = network.nodes.pop(0), network.deliver
    network.deliver = lambda arrivals: (socket.extend(a for a in arrivals if a[1] == 0), deliver(arrivals))
    network.run(1)
    network.link(0, 1, up=False)
    network.run(8)
    network.nodes[0], network.deliver, network._wake_s[0] = paused, deliver, math.inf
    network.deliver(socket)
    network.send(letter := Letter(0, 1, b"after"))
    network.run_until(lambda: letter in network.letters[1], 10)


def test_a_letter_escapes_robots_that_each_think_another_still_has_a_lost_link(monkeypatch):
    """Robot 0 drives from three others towards 4. Each change leaves a way round, and so is minor."""
    network, three = Network(7), (1, 2, 6)
    for a, b in *product(three, (0, 3)), *combinations(three, 2), (3, 4), (0, 4), (1, 5):
        network.link(a, b)
    network.run(20)
    monkeypatch.setattr(listing, "MINOR_LISTS_PER_S", 0.01)  # As in a large fleet.
    monkeypatch.setattr(link_cost, "MATTERS_SOURCES", 100)
    monkeypatch.setattr(link_cost, "SHAKY_FOR_S", 0)
    network.run(20)
    network.link(0, 3)
    network.run(5)
    for robot in three:
        network.link(0, robot, up=False)
    network.run(30)
    network.send(letter := Letter(5, 0, b"round and round"))
    network.run_until(lambda: letter in network.letters[0], 5)


def test_an_idle_relay_forgets_a_letter_as_its_sender_does():
    network = Network(4)
    network.chain(range(4))
    network.run(5)
    for _ in range(3):
        network.send(Letter(1, 3, b"are you there?"))
        for letter in letters(1, 0, 3):
            network.run(11)
            network.send(letter)
    assert len(network.letters[3]) == 3
