"""Links that are lossy, slow, newly joined or short of air."""

import itertools
import random

import pytest

from driftmap.exchange import MemoryArchive
from driftmap.model.messages import Letter
from tests.exchange.network import Network
from tests.exchange.test_records import measure, record
from tests.exchange.test_sums import agree, tunnel


@pytest.mark.parametrize("seed", range(7))
def test_two_robots_trade_a_few_turns_over_a_slow_link_that_loses_half(seed):
    network = Network(2, seed=seed)
    network.link(0, 1, loss=0.5, delay=0.5, kbps=10, duplicate=0.2, reorder=0.2)
    for turn in range(3):
        network.append(turn % 2, 1, bytes(500))
        network.run_until(lambda: agree(network), 30 - network.now_s)


def test_routes_to_everyone_follow_a_heal_at_about_the_speed_of_the_radio():
    network = Network(60)
    pairs = [(a, b) for a, b in itertools.combinations(range(60), 2) if b - a <= 3]
    for joined in (False, True):
        for a, b in pairs:
            network.link(a, b, up=joined or a // 12 == b // 12, kbps=100, delay=0.005, loss=0.05)
        if not joined:
            network.run(10)
    assert network.run_until(lambda: all(len(n.reachable) == 60 for n in network.nodes.values()), 30) < 5


def test_a_letter_to_a_robot_nearby_is_quick_while_everyone_measures():
    network = tunnel(12)
    measure(network, 5)
    network.send(letter := Letter(0, 9, bytes(300)))
    measure(network, 0.5)
    assert network.letters[9] == [letter]


def test_a_backlog_crosses_two_hops_at_nearly_the_rate_of_one():
    network = Network(3)
    network.publish(*(records := [record(0, i, 200) for i in range(1500)]))
    network.chain(range(3), kbps=100)
    assert network.run_until(lambda: len(network.live[2]) == len(records), 60, step_s=0.5) < 1.25 * 24


def test_a_crowd_on_one_channel_keeps_up_and_goes_quiet():
    network, chance = Network(16, shared_channel=True), random.Random(1)
    for a, b in itertools.combinations(range(16), 2):
        network.link(a, b, up=b - a <= 8, kbps=100, loss=0.05)
    for _ in range(60):
        for robot in chance.sample(range(16), 2):
            network.append(robot, robot, chance.randbytes(80))
        measure(network, 0.5)
    network.run_until(lambda: agree(network), 15)
    network.run(20)
    before_s = network.links.air_s()
    network.run(10)
    assert max(after_s - before_s[robot] for robot, after_s in network.links.air_s().items()) < 4


def test_datagrams_that_are_overtaken_are_not_sent_twice():
    network = Network(2)
    network.link(0, 1, kbps=100, loss=0.05, reorder=0.3)
    network.publish(big := record(0, 0, 200_000))
    network.run_until(lambda: network.all_hold([big]), 22)


def test_letters_that_are_sent_again_and_again_leave_records_most_of_the_link():
    network = Network(2)
    network.link(0, 1, kbps=100)
    network.run(3)
    network.publish(big := record(0, 0, 60_000))
    for _ in range(10):
        for part in range(20):
            network.send(Letter(0, 1, bytes([part]) * 1000))
        network.run(1)
    assert network.all_hold([big])


@pytest.mark.parametrize("delay_s", [2.0, 6.0, 30.0])
def test_a_slow_link_stays_in_the_routes_and_wastes_no_trip(delay_s):
    """A beacon, a hello and its echo open the session. An offer, an ask and the record follow."""
    network = Network(2)
    network.publish(news := record(0, 0, 200))
    network.link(0, 1, delay=delay_s)
    network.run_until(lambda: all(len(x.reachable) == 2 for x in network.nodes.values()), 4 * delay_s)
    while not network.all_hold([news]):
        assert len(network.nodes[1].reachable) == 2
        assert network.now_s < 6 * delay_s + 1.5
        network.run(0.25)


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("dies", [False, True])
def test_a_long_handshake_on_a_quick_link_holds_nothing_up(seed, dies):
    network = Network(2, seed=seed)
    network.publish(news := record(1, 0, 200))
    network.link(0, 1, delay=0.02, loss=0.3)
    (deaf := network.nodes[1]).receive = lambda *_: None
    network.run(100)
    del deaf.receive
    network.run_until(lambda: network.nodes[0].status(network.now_s)["neighbours"], 10, step_s=0.005)
    if dies:
        network.kill(1)
        network.run(8)
        assert network.nodes[0].reachable == {0}
    else:
        network.run_until(lambda: network.all_hold([news]), 8)


@pytest.mark.parametrize(
    "seed", [*range(2), *(pytest.param(x, marks=pytest.mark.long) for x in range(2, 20))]
)
def test_a_large_group_agrees_after_splits_and_lost_disks_though_few_links_carry_offers(seed):
    network, chance, records = Network(32, seed=seed), random.Random(seed), []
    pairs = [(a, b) for a, b in itertools.combinations(range(32), 2) if b - a <= 4]
    for turn in range(12):
        cut = chance.choice([0, 0, 3, 16])
        for a, b in pairs:
            network.link(a, b, up=not a < cut <= b and chance.random() > 0.2, loss=0.1, reorder=0.05)
        if turn % 4 == 3:
            network.start(chance.randrange(16, 32), MemoryArchive())
        for _ in range(4):
            for robot in chance.sample(range(16), 6):
                network.append(robot, robot, chance.randbytes(chance.choice([20, 60, 900])))
                records.append(record(robot, len(records), 60))
                network.publish(records[-1])
            measure(network, 0.5) if turn % 3 else network.run(0.5)
    for a, b in pairs:
        network.link(a, b, loss=0.1)
    network.run_until(lambda: agree(network) and network.all_hold(records), 20)
    network.run_until(lambda: all(x.in_sync and not x.lacking_bytes for x in network.nodes.values()), 5)
