"""One machine's relay processes, and the link events that drive them."""

import asyncio
import contextlib
import math
import secrets
import socket
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from typing import Concatenate, ParamSpec, TypeVar

from driftmap.fleet.folders.shifts import today
from driftmap.fleet.local.series import Series
from driftmap.fleet.local.worker import Worker
from driftmap.fleet.plan import Layout
from driftmap.fleet.roll import Roll
from driftmap.model.source import LinkEvent, Source
from driftmap.radio.link import Links
from driftmap.radio.relay import Address, Relay, relay_socket
from driftmap.system.clock import Clock
from driftmap.world import Shift

P = ParamSpec("P")
R = TypeVar("R")

_LOOK_S = 0.5
LINK_TICK_S = 0.05  # A large fleet has hundreds of link events a second, and a call wakes two processes.


class Airwaves:
    """Forks its relays at once, so make it before any thread or event loop."""

    def __init__(
        self, source: Source, layout: Layout, index: int, seed: int, clock: Clock, stack: contextlib.ExitStack
    ):
        self.relays: list[Worker[Relay]] = []
        self.uplinks: dict[int, Address] = {}  # Where each robot sends.
        self.links_up: dict[tuple[int, int], LinkEvent] = {}
        self.isolated: set[int] = set()
        self.byte_counts: Series[tuple[float, int]] = Series(1000)
        self._layout, self._index, self._clock = layout, index, clock
        self.earlier_bytes: Counter[tuple[int, int]] = Counter()  # Sent before this start.
        self.end_s = math.inf  # Where `driftmap finish` has ended the input.
        self._day, self._events = today(source), source.links()
        self.all_linked = self._events is None
        self._routes: dict[int, Address] = {}
        self._name = secrets.token_hex(8)
        self._shards = [set(shard) for shard in layout.shards_on(index)]
        for number, shard in enumerate(layout.shards_on(index)):
            links = partial(
                Links,
                source.robots,
                all_linked=self.all_linked,
                senders=shard,
                seed=hash((seed, shard[0])),
                shared_channel=getattr(source, "shared_channel", False),
            )
            self._fork_relay(links, shard, layout.relay_port(number))
            stack.callback(self.relays[-1].close)

    def _fork_relay(self, links: Callable[[], Links], shard: list[int], port: int) -> None:
        with (
            relay_socket("127.0.0.1") as uplink,
            relay_socket(self._layout.listen_address(self._index), port) as trunk,
        ):
            self.relays.append(
                Worker("relay", lambda: Relay(links(), shard, uplink, trunk, self._clock, self._name))
            )
            for robot in shard:
                self.uplinks[robot], self._routes[robot] = uplink.getsockname(), trunk.getsockname()

    async def tell(
        self, method: Callable[Concatenate[Relay, P], R], *args: P.args, **kwargs: P.kwargs
    ) -> list[R]:
        """Call every relay."""
        return await asyncio.gather(*(relay.call(method, *args, **kwargs) for relay in self.relays))

    async def enrol(self, robot: int, near: Sequence[int]) -> None:
        """The first relay takes one more robot, with a lasting link to each of those."""
        mate = min(self._shards[0])
        self._shards[0].add(robot)
        self.uplinks[robot], self._routes[robot] = self.uplinks[mate], self._routes[mate]
        await asyncio.gather(*(x.call(Relay.enrol, robot, x is self.relays[0]) for x in self.relays))
        await self.route_locally()
        await self._apply([LinkEvent(0.0, robot, other, True) for other in near])

    async def route_locally(self) -> None:
        await self.tell(Relay.route, self._routes, False)

    async def find_routes(self, roll: Roll) -> None:
        """Tell the relays where the others are, and keep doing so.

        A machine's name may resolve only once it is up. One that came back may have a new address, which the
        name servers can take a while to learn.
        """
        await self.route_locally()
        known: dict[int, dict[int, Address]] = {}
        others = set(range(len(self._layout.hosts))) - {self._index}
        while others:
            for index in sorted(others - (known.keys() - set(roll.agreement.latecomers))):
                with contextlib.suppress(OSError):
                    if (routes := await self._routes_to(index)) != known.get(index):
                        await self.tell(Relay.route, routes, True)
                        known[index] = routes
            await asyncio.sleep(1.0)

    async def _routes_to(self, index: int) -> dict[int, Address]:
        host = await asyncio.to_thread(socket.gethostbyname, self._layout.hosts[index])
        shards = enumerate(self._layout.shards_on(index))
        return {robot: (host, self._layout.relay_port(number)) for number, shard in shards for robot in shard}

    async def play(self) -> None:
        """Apply the link events as they fall due. Of those that are past, only each link's last counts."""
        due: dict[tuple[int, int], LinkEvent] = {}
        now_s = began_s = min(self._clock.now_s, self.end_s)
        for event in (self._day.links(now_s) if isinstance(self._day, Shift) else self._events) or ():
            if event.t > now_s or (event.t > began_s and event.pair in due):
                await self._apply([*due.values()])
                due.clear()
            if event.t > now_s:
                if not await self.reaches(event.t):
                    return
                await self._clock.sleep_until(now_s + LINK_TICK_S)
                now_s = min(self._clock.now_s, self.end_s)
            due[event.pair] = event
        await self._apply([*due.values()])

    async def reaches(self, t: float) -> bool:
        """Waits for that time of the shift, unless the input is ended before it."""
        await asyncio.sleep(0)
        while wait_s := self._clock.wait_s(min(t, self.end_s)):
            await asyncio.sleep(min(wait_s, _LOOK_S))
        return t <= self.end_s

    async def _apply(self, events: list[LinkEvent]) -> None:
        for event in events:
            if event.up:
                self.links_up[event.pair] = event
            else:
                self.links_up.pop(event.pair, None)
        shares = ([e for e in events if e.a in shard or e.b in shard] for shard in self._shards)
        calls = zip(self.relays, shares, strict=True)
        await asyncio.gather(*(relay.call(Relay.apply, share) for relay, share in calls if share))

    async def isolate(self, robots: Sequence[int]) -> None:
        self.isolated.update(robots)
        await self.tell(Relay.isolate, robots)

    async def heal(self, robots: Sequence[int]) -> None:
        self.isolated.difference_update(robots)
        await self.tell(Relay.heal, robots)

    async def replay(self, recipients: Sequence[int]) -> int:
        return sum(await self.tell(Relay.replay, recipients))

    def cut_off(self, robots: Sequence[int]) -> list[int]:
        """Those of the robots that have no link now."""
        linked = set(robots) if self.all_linked else {robot for pair in self.links_up for robot in pair}
        return [robot for robot in robots if robot in self.isolated or robot not in linked]

    async def sent_bytes(self) -> Counter[tuple[int, int]]:
        shares = await self.tell(Relay.sent_bytes)
        sent = Counter({pair: count for share in shares for pair, count in share.items()})
        sent.update(self.earlier_bytes)
        return sent

    async def total_bytes(self) -> int:
        return sum(await self.tell(Relay.total_bytes)) + self.earlier_bytes.total()

    async def channel_use(self) -> list[float]:
        return [use for share in await self.tell(Relay.channel_use) for use in share]

    async def count_bytes(self) -> None:
        """Sample the traffic. It is also how a relay's death is noticed while the links don't change."""
        while True:
            total = await self.total_bytes()
            self.byte_counts.add((self._clock.now_s, total))
            await asyncio.sleep(1.0)
