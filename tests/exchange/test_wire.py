"""Nothing that arrives can crash a robot, and nothing old, foreign or damaged can change it."""

import math
import random

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from driftmap.exchange import Exchange, MemoryArchive, varints, wire
from driftmap.exchange.flooding import runs
from driftmap.exchange.flooding.streams import Streams
from driftmap.exchange.routing.listing import Lists
from driftmap.exchange.wire import Frame
from driftmap.model.messages import Letter, Record
from tests.exchange.network import KEY, Network


def talking_pair():
    """Two robots that have swapped a record and a letter, and every datagram that passed between them."""
    network, heard = Network(2, all_linked=True), []
    network.tamper = lambda datagram: heard.append(datagram) or datagram
    network.publish(Record(0, 0, 0, 0, 0, b"x" * 3000))
    network.send(Letter(0, 1, b"hello"))
    network.run(5)
    network.tamper = lambda datagram: datagram
    return network, heard


def test_damaged_and_random_datagrams_are_refused():
    (network, heard), chance = talking_pair(), random.Random(0)
    stranger = network.nodes[1]
    for _ in range(5000):
        datagram = bytearray(chance.choice(heard))
        datagram[chance.randrange(len(datagram))] ^= 1 << chance.randrange(8)
        stranger.receive(bytes(datagram), network.now_s)
        stranger.receive(chance.randbytes(chance.randrange(40)), network.now_s)
    assert stranger.status(network.now_s)["datagrams"]["refused"] == 10_000


def test_another_fleet_is_not_heard():
    network, _ = talking_pair()
    network.nodes[1] = Exchange(1, 7, MemoryArchive(), b"another key")
    network.run(20)
    assert network.nodes[1].reachable == {1} and network.nodes[0].reachable == {0}
    assert not network.nodes[1].take_change().added


@pytest.mark.parametrize("ahead", [1, 8, 256])
def test_another_version_of_the_wire_is_not_heard(monkeypatch, ahead):
    network = Network(1)
    monkeypatch.setattr(wire, "WIRE_VERSION", wire.WIRE_VERSION + ahead)
    stranger = Exchange(1, 7, MemoryArchive(), KEY)
    greetings = stranger.poll(0.0)
    for _, datagram in greetings:
        network.nodes[0].receive(datagram, 0.0)
    assert network.nodes[0].status(0.0)["datagrams"]["refused"] == len(greetings) > 0


@pytest.mark.parametrize("restarted", [[], [0], [1], [0, 1]])
def test_old_datagrams_change_nothing_and_reset_no_session(restarted):
    network, heard = talking_pair()
    for robot in restarted:
        network.start(robot, network.archives[robot])
    network.run(60)
    sessions, live = [dict(node._neighbours.terms) for node in network.nodes.values()], set(network.live[1])
    for _ in range(3):
        random.Random(0).shuffle(heard)
        network.deliver([(1 - robot, robot, datagram) for datagram in heard for robot in (0, 1)])
        network.run(3)
    assert [node._neighbours.terms for node in network.nodes.values()] == sessions
    assert network.live[1] == live and len(network.letters[1]) == 1


def test_a_clock_that_jumps_either_way_costs_only_time():
    nodes, records = [Exchange(robot, 1, MemoryArchive(), b"") for robot in (0, 1)], []
    for first, start_s in enumerate([1000, 0, 1e6]):
        records.append(Record(0, 0, first, first, 0, b"r"))
        nodes[0].publish(records[-1:])
        for tick in range(300):
            for node, other in (nodes, nodes[::-1]):
                if node.wake_s <= start_s + tick / 100:
                    for _, datagram in node.poll(start_s + tick / 100):
                        other.receive(datagram, start_s + tick / 100)
        assert nodes[1].take_change().added == records[-1:]


numbers = st.one_of(st.integers(0, 5), st.integers(-2, 300), st.sampled_from([2**32 - 1, 2**47, 2**63 - 1]))
blobs = st.binary(max_size=40)
mends = st.one_of(
    st.tuples(st.just(1), *[numbers] * 5, st.booleans()),
    st.tuples(st.just(2), *[numbers] * 3, st.tuples(*[numbers] * 5), numbers, blobs),
)
packed = st.lists(st.one_of(numbers.map(abs), st.just(2**70)), max_size=12).map(varints.write)
fields = {
    "heads": packed,
    "parts": blobs,
    "parcels": st.lists(st.tuples(*[numbers] * 4, blobs), max_size=2),
    "runs": packed,
    "bodies": blobs,
    "queued": numbers,
    "offers": st.one_of(packed, blobs),
    "sum_offers": packed,
    "sum_asks": st.lists(st.tuples(numbers, numbers, packed, st.booleans()), max_size=2),
    "asks": packed,
    "round": numbers,
    "follows": st.tuples(numbers, blobs),
    "names": packed,
    "pace": numbers,
    "mends": st.lists(mends, max_size=2),
}
frames = st.lists(st.sampled_from(sorted(fields)), max_size=4).flatmap(
    lambda names: st.builds(Frame, **{name: fields[name] for name in names})
)


@given(st.lists(st.one_of(frames.map(msgspec.msgpack.encode), blobs, blobs.map(b"\xc1".__add__)), max_size=6))
@settings(max_examples=200, derandomize=True, deadline=None)
def test_nonsense_under_the_right_key_crashes_no_one(bodies):
    network, _ = talking_pair()
    channel = network.nodes[0]._peers[1].channel
    for body in bodies:
        network.deliver([(0, 1, channel.seal(body, None, 0, network.now_s))])
        network.run(0.3)
    assert math.isfinite(network.nodes[1].wake_s)
    assert all(runs.is_sound(*runs.head_of(record)) for record in network.live[1])


@given(st.lists(st.tuples(st.integers(0, 9), st.integers(0, 200)), min_size=1, max_size=12), st.randoms())
@settings(max_examples=200, derandomize=True, deadline=None)
def test_runs_cut_anywhere_and_taken_in_any_order_give_the_same_records(shapes, chance):
    owner, reader = (Streams((robot, 1), MemoryArchive(), Lists()) for robot in (0, 1))
    stream = owner.of((0, 1), 0)
    for revision, (first, size) in enumerate(shapes):
        owner.append(stream, Record(0, first % 2, first, first + 2, revision, chance.randbytes(size)))
    served = []
    for _ in range(2):
        cell = 0
        while cell < owner.have[0]:
            served.append(owner.serve(stream, cell, cell + chance.randint(1, 20), chance.randint(48, 300)))
            cell = served[-1].stop
    chance.shuffle(served)
    for run in served:
        reader.take_in(
            reader.of((0, 1), 0), runs.unpack(0, run.shape, varints.read(run.numbers), 0, run.bodies, 0)
        )
    assert list(reader.archive.live()) == list(owner.archive.live())


def test_a_robot_can_publish_only_its_own_records():
    with pytest.raises(ValueError, match="can't publish"):
        Exchange(0, 1, MemoryArchive(), b"").publish([Record(1, 0, 0, 0, 0, b"")])
