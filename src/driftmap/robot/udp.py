"""A robot's UDP socket, and the timer that drives its exchange."""

import asyncio
import math
import socket
import time
from collections.abc import Callable, Mapping
from contextlib import suppress

from driftmap.radio import envelope
from driftmap.robot.front import Front
from driftmap.robot.settings import Address

MAX_PACKETS_AT_ONCE = 32  # Then HTTP gets its turn.
_LARGEST_UDP_BYTES = 65_535


class Radio:
    """Carries the front's datagrams: through the relay that `udp` is connected to, or straight to `peers`."""

    def __init__(
        self,
        front: Front,
        udp: socket.socket,
        peers: Mapping[int, Address] | None,
        after_poll: Callable[[], None],
    ) -> None:
        self._front, self._udp, self._peers, self._after_poll = front, udp, peers, after_poll
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_s = math.inf
        self._loop.add_reader(udp, self._drain)

    def close(self) -> None:
        self._loop.remove_reader(self._udp)
        if self._timer is not None:
            self._timer.cancel()

    def _drain(self) -> None:
        now_s = time.monotonic()
        for _ in range(MAX_PACKETS_AT_ONCE):
            try:
                packet = self._udp.recv(_LARGEST_UDP_BYTES)
            except OSError:  # Nothing is left, or the other end's port was closed when we last sent.
                break
            if self._peers is None:
                for _, _, datagram in envelope.unpack(packet):
                    self._front.receive(datagram, now_s)
            else:
                self._front.receive(packet, now_s)
        self.pump()

    def pump(self) -> None:
        """Sends what is due, and sets the timer for what is not yet."""
        if datagrams := self._front.poll(time.monotonic()):
            self._send(datagrams)
        # A timer that fires early costs less than setting a new one after every packet.
        if (wake_s := self._front.wake_s) < self._timer_s:
            if self._timer is not None:
                self._timer.cancel()
            self._timer, self._timer_s = self._loop.call_at(wake_s, self._on_timer), wake_s
        self._after_poll()

    def _on_timer(self) -> None:
        self._timer, self._timer_s = None, math.inf
        self.pump()

    def _send(self, datagrams: list[tuple[int | None, bytes]]) -> None:
        """A datagram that can't be sent is lost like any other, and the exchange makes up for it."""
        if self._peers is None:
            for packet in envelope.pack((self._front.robot, to, datagram) for to, datagram in datagrams):
                with suppress(OSError):
                    self._udp.send(packet)
            return
        for to, datagram in datagrams:
            for peer in self._peers if to is None else {to} & self._peers.keys():
                with suppress(OSError):
                    self._udp.sendto(datagram, self._peers[peer])
