"""Every robot of a connected group comes to hold the same records, and cheaply."""

import random

import pytest

from driftmap.exchange import MemoryArchive, SqliteArchive
from driftmap.model.messages import Record
from driftmap.model.spans import Spans
from tests.exchange.network import Network


def record(owner, first, size=100, revision=0, width=0):
    body = random.Random(f"{owner} {first} {revision}").randbytes(size)
    return Record(owner, 0, first, first + width, revision, body)


def body_bytes_received(network, robot):
    return sum(network.nodes[robot].status(network.now_s)["record_bytes"].values())


@pytest.mark.parametrize("loss", [0.0, 0.05, 0.5])
def test_records_of_any_size_cross_bad_links(loss):
    network = Network(4)
    network.chain(range(4), loss=loss, duplicate=0.1, reorder=0.1, delay=0.02)
    records = [record(0, i, size) for i, size in enumerate([0, 1, 15, 16, 17, 1100, 1200, 256_000, 32])]
    records.append(Record(0, 15, 2**63 - 5, 2**63 - 1, 2**62, b"far out"))
    network.publish(*records)
    network.run_until(lambda: network.all_hold(records), 600)


def test_many_small_records_arrive_in_order_with_little_overhead():
    network, arrived = Network(2), []
    network.take_change = lambda robot, change: arrived.extend(change.added if robot == 1 else [])
    network.link(0, 1, loss=0.05, reorder=0.05)
    records = [record(0, i, 25) for i in range(20_000)]
    network.publish(*records)
    network.run_until(lambda: len(arrived) == len(records), 600)
    assert arrived == records
    assert network.links.traffic()[0, 1].bytes < 34 * len(records)


def test_a_record_reaches_each_robot_about_once_however_many_neighbours_it_has():
    network = Network(12, all_linked=True)
    records = [record(owner, i, 300) for owner in range(12) for i in range(20)]
    for one in records:
        network.publish(one)
    network.run_until(lambda: network.all_hold(records), 60)
    assert body_bytes_received(network, 0) < 1.05 * 11 * 20 * 300


def test_a_returning_robot_takes_different_parts_from_each_neighbour():
    network = Network(4)
    network.chain(range(3))
    records = [record(0, i, 500) for i in range(300)]
    network.publish(*records)
    network.run(30)
    for neighbour in range(3):
        network.link(neighbour, 3)
    network.run_until(lambda: network.nodes[3].behind, 5)
    network.run_until(lambda: network.all_hold(records), 60)
    assert not network.nodes[3].behind
    assert all(35_000 < network.links.traffic()[neighbour, 3].bytes < 75_000 for neighbour in range(3))


def test_a_link_that_comes_back_carries_the_newest_state_and_not_a_queue():
    network = Network(2)
    network.link(0, 1)
    network.run(2)
    network.link(0, 1, up=False)
    for revision in range(200):
        network.publish(newest := record(0, 0, 500, revision, width=revision))
        network.run(0.1)
    network.link(0, 1)
    network.run_until(lambda: network.all_hold([newest]), 10)
    assert body_bytes_received(network, 1) < 600


def test_a_fresh_record_overtakes_a_backlog():
    network = Network(3)
    network.chain(range(3))
    network.publish(*(record(0, i, 500) for i in range(1000)))
    network.run(5)
    network.publish(fresh := record(1, 0))
    network.run_until(lambda: fresh in network.live[2], 60)
    assert len(network.live[2]) < 200


def test_a_transfer_resumes_across_flaps():
    network, big = Network(2), record(0, 0, 100_000)
    network.publish(big)
    for _ in range(40):
        network.link(0, 1, loss=0.05)
        network.run(1)
        network.link(0, 1, up=False)
        network.run(1)
    assert network.all_hold([big])
    assert body_bytes_received(network, 1) < 125_000


def test_a_robot_carries_records_between_fragments():
    network, left, right = Network(3), record(0, 0), record(2, 0)
    network.publish(left)
    network.publish(right)
    for other in (0, 2, 0):
        network.link(1, other)
        network.run(3)
        network.link(1, other, up=False)
        network.run(40)
    assert network.all_hold([left, right])


@pytest.mark.parametrize("disk", ["empty", "old"])
def test_a_robot_that_lost_its_disk_gets_its_own_records_back(disk):
    network = Network(3, all_linked=True)
    network.publish(first := record(0, 0))
    old = network.archives[0].copy()
    network.publish(second := record(0, 1))
    network.run(3)
    network.start(0, old if disk == "old" else MemoryArchive())
    network.publish(third := record(0, 2))
    network.run_until(lambda: network.all_hold([first, second, third]), 10)


@pytest.mark.parametrize("size", [100, 5000])
def test_a_record_skipped_for_a_successor_that_never_came_is_mended(size):
    network = Network(3)
    network.chain([0, 1])
    older = [record(0, i, size if i == 7 else 100) for i in range(40)]
    network.publish(*older)
    network.run(5)
    network.link(0, 1, up=False)
    network.publish(record(0, 99, 200_000), record(0, 7, revision=1))
    network.link(0, 2)
    network.run_until(lambda: older[-1] in network.live[2], 10)
    network.kill(0)
    assert older[7] not in network.live[2]
    network.link(1, 2, loss=0.2)
    network.run_until(lambda: network.all_hold(older), 120)


def test_a_one_way_link_does_not_hold_up_a_way_round():
    network = Network(3, all_linked=True)
    network.run(2)
    network.links.cut(2, 0, network.now_s)
    records = [record(0, 0, 20_000), record(2, 0, 20_000)]
    for one in records:
        network.publish(one)
    network.run_until(lambda: network.all_hold(records), 30)


@pytest.mark.parametrize("kbps", [10, 1000])
def test_the_rate_of_a_link_is_found_without_being_told(kbps):
    network, big = Network(2), record(0, 0, 256_000)
    network.link(0, 1, kbps=kbps, loss=0.05, delay=0.05)
    network.publish(big)
    network.run_until(lambda: network.all_hold([big]), 900)
    assert network.nodes[0].status(network.now_s)["neighbours"][0]["kbps"] == pytest.approx(kbps, rel=0.2)


def test_in_a_crowd_each_robot_talks_to_a_few_and_all_still_hear_everything():
    network = Network(60, all_linked=True)
    records = [record(owner, 0) for owner in range(60)]
    for one in records:
        network.publish(one)
    network.run_until(lambda: network.all_hold(records), 30)
    assert max(len(node.status(network.now_s)["neighbours"]) for node in network.nodes.values()) < 30


def test_two_crowds_find_the_one_link_between_them():
    network = Network(40)
    for a in range(40):
        for b in range(a // 20 * 20, a):
            network.link(a, b)
    network.run(5)
    network.link(3, 33)
    network.publish(one := record(0, 0))
    network.run_until(lambda: network.all_hold([one]), 15)


@pytest.mark.parametrize("seed", [*range(25), 448])
def test_a_group_agrees_after_any_storm(seed, tmp_path):
    chance, count = random.Random(seed), 6
    network = Network(count, seed=seed, archive=lambda robot: SqliteArchive(tmp_path / str(robot)))
    old_disks = {robot: MemoryArchive() for robot in range(count)}

    def damage(datagram):
        place = chance.randrange(len(datagram))
        return datagram if chance.random() < 0.97 else datagram[:place] + b"\xff" + datagram[place + 1 :]

    network.tamper = damage
    for _ in range(150):
        (a, b), draw = chance.sample(range(count), 2), chance.random()
        if draw < 0.45:
            size = chance.choice([0, 20, 300, 300, 4000])
            network.publish(record(a, chance.randrange(30), size, chance.randrange(4), chance.randrange(5)))
        elif draw < 0.8:
            loss = chance.choice([0, 0.05, 0.3])
            network.link(a, b, chance.random() < 0.4, loss=loss, duplicate=0.1, reorder=0.1)
        elif draw < 0.85:
            network.deliver(network.links.replay())
        elif draw < 0.88:
            network.links.cut(a, b, network.now_s)
        elif draw < 0.93:
            old_disks[a] = network.archives[a].copy()
        else:
            network.start(a, chance.choice([network.archives[a], old_disks[a].copy(), MemoryArchive()]))
        network.run(chance.choice([0.01, 0.1, 1]))

    def stored():
        return [h.record for a in network.archives.values() for s in a.digests for h in a.read(s, 0)]

    # A record may be in no archive just now and still arrive: its sender lost its disk with it on the way.
    survivors = stored()
    network.links.heal()
    network.chain(range(count), loss=0.05)
    network.run_until(lambda: network.all_hold(Spans(survivors + stored()).live()), 120, step_s=0.5)
    network.run_until(lambda: all(len(node.reachable) == count for node in network.nodes.values()), 30)


def measure(network, duration_s):
    for _ in range(round(2 * duration_s)):
        for node in network.nodes.values():
            node.economise(network.now_s)
        network.run(0.5)


@pytest.mark.parametrize("loss", [0.0, 0.3])
def test_robots_that_are_measuring_get_each_record_about_once(loss):
    network, records = Network(6), []
    for a in range(6):
        for b in range(max(a - 2, 0), a):
            network.link(a, b, loss=loss)
    for i in range(120):
        network.publish(one := record(i % 6, i, 200))
        records.append(one)
        measure(network, 0.5)
    measure(network, 30)
    assert network.all_hold(records)
    assert body_bytes_received(network, 5) < 1.05 * 100 * 200 / (1 - loss)  # Loss brings copies.


@pytest.mark.parametrize("fault", ["dies", "is cut off from the owner"])
def test_a_stream_is_fetched_elsewhere_when_its_feeder_fails(fault):
    network, records = Network(4), [record(0, i) for i in range(6)]
    network.chain([0, 1, 3])
    for one in records[:3]:
        network.publish(one)
        measure(network, 3)
    network.chain([0, 2, 3])
    measure(network, 5)
    if fault == "dies":
        network.kill(1)
    else:
        network.link(0, 1, up=False)
    for one in records[3:]:
        network.publish(one)
        measure(network, 3)
    measure(network, 5)
    assert network.all_hold(records)


def test_a_backlog_of_small_records_that_are_alike_takes_fewer_bytes_than_their_bodies():
    network = Network(2)
    records = [Record(0, 0, i, i, 0, i.to_bytes(4) + b"much the same in each") for i in range(2000)]
    network.publish(*records)
    network.link(0, 1, loss=0.05)
    network.run_until(lambda: network.all_hold(records), 30)
    assert network.bytes_sent() < sum(len(each.body) for each in records)
