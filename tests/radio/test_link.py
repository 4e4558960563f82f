"""The model of radio links."""

import pytest

from driftmap.model.source import LinkEvent
from driftmap.radio.link import MAX_PAYLOAD_BYTES, Links

FULL = bytes(MAX_PAYLOAD_BYTES)


def linked(**quality):
    links = Links([0, 1, 2], all_linked=False)
    links.apply(LinkEvent(0, 0, 1, True, **quality), 0)
    return links


def test_a_full_datagram_takes_96_ms_and_the_delay():
    links = linked(delay=0.01)
    links.send(0, 1, FULL, 0)
    assert links.wake_s == pytest.approx(0.106)
    assert links.deliver(0.1) == []
    assert links.deliver(0.11) == [(0, 1, FULL)]
    assert links.traffic()[0, 1].bytes == 1200


def test_a_full_queue_drops_and_an_oversized_datagram_never_leaves():
    links = linked()
    links.send(0, 1, FULL + b"x", 0)
    for _ in range(20):
        links.send(0, 1, FULL, 0)
    assert links.deliver(9) == [(0, 1, FULL)] * 8
    assert links.traffic()[0, 1].overflowed == 12


def test_a_datagram_on_the_air_is_lost_even_if_the_link_comes_straight_back():
    links = linked()
    links.send(0, 1, FULL, 0)
    links.apply(LinkEvent(0, 1, 0, False), 0.048)
    links.apply(LinkEvent(0, 1, 0, True), 0.05)
    assert links.deliver(9) == []
    assert links.traffic()[0, 1].bytes == pytest.approx(600, abs=1)


def test_loss_duplication_and_reordering_happen_at_their_rates():
    links = linked(loss=0.2, duplicate=0.1, reorder=0.1)
    for number in range(5000):
        links.send(0, 1, number.to_bytes(2), number / 100)
    arrived = [datagram for _, _, datagram in links.deliver(99)]
    assert len(set(arrived)) == pytest.approx(4000, abs=100)
    assert len(arrived) - len(set(arrived)) == pytest.approx(400, abs=60)
    assert list(dict.fromkeys(arrived)) != sorted(set(arrived))


def test_a_broadcast_reaches_those_in_range_less_the_cut_and_the_isolated():
    links = Links(range(4), all_linked=True)
    links.cut(0, 1, 0)
    links.isolate(2, 0)
    links.send(0, None, b"a", 0)
    links.send(1, 0, b"b", 0)
    links.send(2, None, b"c", 0)
    assert sorted(links.deliver(1)) == [(0, 3, b"a"), (1, 0, b"b")]
    links.heal()
    assert links.neighbours(0) == [1, 2, 3]


def test_neighbours_on_a_shared_channel_take_turns():
    links = Links(range(3), all_linked=True, shared_channel=True)
    links.send(0, None, FULL, 0)
    links.send(1, 2, FULL, 0)
    assert len(links.deliver(0.1)) == 2
    assert links.wake_s == pytest.approx(0.192)


def test_replay_holds_a_bounded_sample_of_old_and_new_datagrams():
    links = linked()
    for number in range(1000):
        links.send(0, 1, number.to_bytes(2), number)
    numbers = [int.from_bytes(datagram) for _, _, datagram in links.replay()]
    assert len(numbers) == 64 and min(numbers) < 200 and max(numbers) == 999
    assert links.replay([2]) == []
