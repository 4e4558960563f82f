"""Relays on real sockets, with plain sockets standing in for robots."""

import asyncio
import contextlib
import time

import pytest

from driftmap.model.source import LinkEvent
from driftmap.radio import envelope
from driftmap.radio.link import Links
from driftmap.radio.relay import Relay, relay_socket
from driftmap.system.clock import Clock, Pace


class Bench:
    """Robots 0 and 1 on one relay, and robot 2 on another machine's."""

    def __init__(self, stack):
        self.relays, self.robots, routes = [], {}, []
        self.clock = Clock()
        for shard in ([0, 1], [2]):
            uplink, trunk = (stack.enter_context(relay_socket("127.0.0.1")) for _ in range(2))
            links = Links(range(3), all_linked=False, senders=shard)
            self.relays.append(Relay(links, shard, uplink, trunk, self.clock))
            routes.append(dict.fromkeys(shard, trunk.getsockname()))
            for robot in shard:
                self.robots[robot] = stack.enter_context(relay_socket("127.0.0.1"))
                self.robots[robot].connect(uplink.getsockname())
                self.send(robot, robot, b"so that the relay knows where I am")
        for relay, theirs in zip(self.relays, reversed(routes), strict=True):
            relay.route(theirs, distant=True)

    def link(self, a, b, **state):
        for relay in self.relays:
            relay.apply([LinkEvent(0.0, a, b, True, **state)])

    def send(self, sender, recipient, datagram):
        self.robots[sender].send(*envelope.pack([(sender, recipient, datagram, self.clock.steady_s)]))

    async def heard(self, robot, patience_s=10.0):
        return [arrival[:3] for arrival in await self.arrivals(robot, patience_s)]

    async def arrivals(self, robot, patience_s=10.0):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(patience_s):
                return envelope.unpack(await asyncio.get_running_loop().sock_recv(self.robots[robot], 9000))
        return []


def on_a_bench(story):
    async def main():
        with contextlib.ExitStack() as stack:
            await story(Bench(stack))

    return lambda: asyncio.run(main())


@on_a_bench
async def test_a_broadcast_reaches_only_those_in_range_even_on_another_relay_and_is_counted(bench):
    bench.link(0, 2)
    bench.send(0, None, b"hello")
    assert await bench.heard(2) == [(0, 2, b"hello")]
    assert await bench.heard(1, 0.1) == []
    assert bench.relays[0].sent_bytes() == {(0, 2): 5 + 28}


@on_a_bench
async def test_speed_shortens_the_delay_of_a_datagram_on_the_air(bench):
    bench.clock.start(Pace(1000, slow_t=100_000))
    bench.link(0, 1, delay=1000.0)
    bench.send(0, 1, b"slow")
    assert await bench.heard(1, 0.1) == []
    assert await bench.heard(1) == [(0, 1, b"slow")]


@on_a_bench
async def test_an_isolated_robot_hears_no_machine_that_was_not_told(bench):
    bench.link(0, 2)
    bench.relays[1].isolate([2])
    bench.send(0, 2, b"lost")
    assert await bench.heard(2, 0.1) == []
    bench.relays[1].heal([2])
    bench.send(0, 2, b"found")
    assert await bench.heard(2) == [(0, 2, b"found")]


@on_a_bench
async def test_a_relay_ignores_noise_and_senders_that_are_not_its_own(bench):
    bench.link(2, 1)
    bench.link(0, 1)
    bench.robots[0].send(b"\xff" * 100)
    bench.robots[0].send(*envelope.pack([(2, 1, b"misplaced", 0.0)]))
    bench.send(0, 1, b"mine")
    assert await bench.heard(1) == [(0, 1, b"mine")]


@on_a_bench
async def test_only_a_full_replay_crosses_a_link_that_is_gone(bench):
    bench.link(0, 1)
    bench.send(0, 1, b"old")
    await bench.heard(1)
    bench.relays[0].isolate([1])
    bench.relays[0].replay_in_range([0, 1])
    assert await bench.heard(1, 0.1) == []
    bench.relays[0].replay([1])
    assert set(await bench.heard(1)) == {(0, 1, b"old")}


@on_a_bench
async def test_datagrams_carry_the_times_at_which_the_link_delivered_them(bench):
    bench.link(0, 1)
    bench.robots[0].send(*envelope.pack([(0, 1, bytes(97), time.monotonic())] * 2))
    arrivals = await bench.arrivals(1)
    if len(arrivals) < 2:
        arrivals += await bench.arrivals(1)
    assert arrivals[1][3] - arrivals[0][3] == pytest.approx((97 + 28) / 12_500)
