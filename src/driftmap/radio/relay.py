"""A relay: the only path from a group of robots to any other robot.

A robot hands its datagrams to its own relay, whose model of the robot's outgoing links delays, drops and
counts them. What survives goes to the recipient, through the recipient's relay if that is another one.
"""

import asyncio
import contextlib
import hashlib
import math
import socket
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence

from driftmap.model.source import LinkEvent
from driftmap.radio import envelope
from driftmap.radio.link import Delivery, Links
from driftmap.system.clock import Clock

Address = tuple[str, int]

# A busy relay works in ticks, as waking up costs more than a datagram does. Datagrams keep their true times,
# so the links' rates are exact; each just takes about a tick longer to be noticed.
TICK_S = 0.012
_PACKETS_PER_TICK = 1024
_BUFFER_BYTES = 4 << 20
_TAG_BYTES = 8


def relay_socket(host: str, port: int = 0) -> socket.socket:
    """A bound UDP socket with room for a burst."""
    udp = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    try:
        udp.bind((host, port))
    except OSError:
        udp.close()
        raise
    udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _BUFFER_BYTES)
    udp.setblocking(False)
    return udp


class Relay:
    """Serves `robots` on the loopback socket `uplink`, and meets other relays on `trunk`.

    Make it inside a running event loop. Robots check each datagram's signature, so a relay needn't.
    But the next fleet may have the same key and ports, so a packet between relays begins with a tag of its
    machine's name. Until `admit`, that is `name`, which the relays of one machine share.
    """

    def __init__(
        self,
        links: Links,
        robots: Iterable[int],
        uplink: socket.socket,
        trunk: socket.socket,
        clock: Clock,
        name: str = "",
    ) -> None:
        self._links, self._clock = links, clock
        self._uplink, self._trunk = uplink, trunk
        self._addresses: dict[int, Address | None] = dict.fromkeys(robots)
        self._routes: dict[int, Address] = {}
        self._distant: set[int] = set()
        self._first_name, self._tag = name, _tag_of(name)
        self._admitted = {self._tag}
        self._isolated: set[int] = set()
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self._listening = False
        self._born_s = self._ticked_s = clock.steady_s
        self._tick()

    def route(self, routes: Mapping[int, Address], distant: bool) -> None:
        """Where these robots' relays are, and whether that is on another machine."""
        self._routes.update(routes)
        if distant:
            self._distant.update(routes)

    def enrol(self, robot: int, is_own: bool) -> None:
        """One more robot has joined the fleet, here or at another relay."""
        self._links.enrol(robot, is_own)
        if is_own:
            self._addresses[robot] = None

    def admit(self, own: str, names: Sequence[str]) -> None:
        """This machine's name in its fleet, and those of the machines to be heard."""
        self._tag = _tag_of(own)
        self._admitted = set(map(_tag_of, [self._first_name, own, *names]))

    def apply(self, events: Sequence[LinkEvent]) -> None:
        now_s = self._clock.steady_s
        for event in events:
            self._links.apply(event, now_s)

    def isolate(self, robots: Sequence[int]) -> None:
        self._isolated.update(robots)
        for robot in robots:
            self._links.isolate(robot, self._clock.steady_s)

    def heal(self, robots: Sequence[int]) -> None:
        self._isolated.difference_update(robots)
        for robot in robots:
            self._links.heal(robot)

    def replay(self, recipients: Sequence[int]) -> int:
        """Deliver old datagrams again, shuffled, whatever the links' state, and say how many."""
        old = self._links.replay(recipients)
        self._hand_over_again(old)
        return len(old)

    def replay_in_range(self, senders: Sequence[int]) -> None:
        """Like `replay`, but only from these senders to their present neighbours, so that it brings no news.

        An old datagram may have been lost the first time, and be all that gets across a partition.
        """
        in_range = {sender: set(self._links.neighbours(sender)) for sender in senders}
        self._hand_over_again(old for old in self._links.replay() if old[1] in in_range.get(old[0], ()))

    def sent_bytes(self) -> dict[tuple[int, int], int]:
        """By (sender, recipient), since the start."""
        return {pair: traffic.bytes for pair, traffic in self._links.traffic().items()}

    def channel_use(self) -> list[float]:
        """On a shared channel: for each robot, the share of the time that the air around it was in use."""
        return [air_s / (self._clock.steady_s - self._born_s) for air_s in self._links.air_s().values()]

    def total_bytes(self) -> int:
        return sum(traffic.bytes for traffic in self._links.traffic().values())

    def _tick(self) -> None:
        began_s = self._clock.steady_s
        from_robots, from_relays = list(_waiting_packets(self._uplink)), list(_waiting_packets(self._trunk))
        now_s = self._clock.steady_s
        self._hear_robots(from_robots, now_s)
        arrived = self._links.deliver_timed(now_s)
        self._hand_over([*self._hear_relays(from_relays, now_s), *arrived])
        self._ticked_s = now_s
        busy = bool(from_robots or from_relays)
        self._listen(not busy)
        if self._timer:
            self._timer.cancel()
        due_s = began_s if busy else self._links.wake_s
        if due_s < math.inf:
            self._timer = self._clock.call_at(max(due_s, began_s + TICK_S), self._tick)

    def _listen(self, listening: bool) -> None:
        """Whether a packet wakes the relay at once, or waits for the next tick."""
        if listening != self._listening:
            self._listening = listening
            for udp in (self._uplink, self._trunk):
                if listening:
                    self._loop.add_reader(udp, self._tick)
                else:
                    self._loop.remove_reader(udp)

    def _hear_robots(self, packets: list[tuple[bytes, Address]], now_s: float) -> None:
        for packet, address in packets:
            for sender, recipient, datagram, sent_s in envelope.unpack(packet):
                if sender in self._addresses:
                    self._addresses[sender] = address  # It changes when the robot restarts.
                    sent_s = max(self._ticked_s, sent_s) if sent_s < now_s else now_s
                    self._links.send(sender, recipient, datagram, sent_s)

    def _hear_relays(self, packets: list[tuple[bytes, Address]], now_s: float) -> list[envelope.Addressed]:
        # Only this machine's relays know whom it has isolated, so the others' datagrams are stopped here.
        return [
            (sender, recipient, datagram, now_s if sender in self._distant else arrived_s)
            for packet, _ in packets
            if packet[:_TAG_BYTES] in self._admitted
            for sender, recipient, datagram, arrived_s in envelope.unpack(packet[_TAG_BYTES:])
            if recipient in self._addresses and not (recipient in self._isolated and sender in self._distant)
        ]

    def _hand_over_again(self, deliveries: Iterable[Delivery]) -> None:
        now_s = self._clock.steady_s
        self._hand_over((*delivery, now_s) for delivery in deliveries)

    def _hand_over(self, deliveries: Iterable[envelope.Addressed]) -> None:
        by_recipient: dict[int | None, list[envelope.Addressed]] = defaultdict(list)
        for delivery in deliveries:
            by_recipient[delivery[1]].append(delivery)
        by_relay: dict[Address, list[envelope.Addressed]] = defaultdict(list)
        for recipient, datagrams in by_recipient.items():
            if recipient in self._addresses:
                if address := self._addresses[recipient]:
                    _send(self._uplink, datagrams, address)
            elif recipient in self._routes:
                by_relay[self._routes[recipient]] += datagrams
        for address, datagrams in by_relay.items():
            _send(self._trunk, datagrams, address, self._tag)


def _tag_of(name: str) -> bytes:
    return hashlib.blake2b(name.encode(), digest_size=_TAG_BYTES).digest()


def _waiting_packets(udp: socket.socket) -> Iterator[tuple[bytes, Address]]:
    with contextlib.suppress(OSError):
        for _ in range(_PACKETS_PER_TICK):
            yield udp.recvfrom(_TAG_BYTES + envelope.MAX_PACKET_BYTES)


def _send(
    udp: socket.socket, datagrams: list[envelope.Addressed], address: Address, tag: bytes = b""
) -> None:
    with contextlib.suppress(OSError):  # A full buffer or an unreachable machine is loss, like any other.
        for packet in envelope.pack(datagrams):
            udp.sendto(tag + packet, address)
