"""A robot's UDP socket, and the timer that drives its exchange.

Waking up costs more than the work does, as the caches have gone cold. So while its exchange naps, a robot
lets packets gather, and then reads them all together. The relay, or else the kernel, stamps each datagram's
arrival, so the exchange still sees true round trips and link rates.

With no relay it also talks to any robot that it hears with the fleet's key, at the address that it was heard
from. So a robot that is added, has moved or has a new id need only name one that is running.
"""

import asyncio
import math
import socket
import struct
import sys
import time
from collections.abc import Callable
from contextlib import suppress

import msgspec

from driftmap.exchange import DamagedArchiveError
from driftmap.model.answers import Status
from driftmap.radio import envelope
from driftmap.robot.addresses import AddressBook
from driftmap.robot.directory import Directory, for_socket, from_socket
from driftmap.robot.front import Front
from driftmap.robot.settings import Address
from driftmap.robot.syncing import Loans
from driftmap.system.clock import Clock

MAX_PACKETS_AT_ONCE = 64  # Then HTTP gets its turn.
_KERNEL_STAMPS = sys.platform == "linux"
_SO_TIMESTAMP = 29  # Linux's, which `socket` does not name.
_TIMEVAL = struct.Struct("ll")
_STAMP_BYTES = socket.CMSG_SPACE(_TIMEVAL.size)


class Radio:
    """Carries the front's datagrams: through the relay that `udp` is connected to, or straight to `peers`."""

    def __init__(
        self,
        front: Front,
        udp: socket.socket,
        peers: Directory | None,
        clock: Clock,
        after_poll: Callable[[], None],
        on_damage: Callable[[Exception], None],
        loans: Loans,
    ) -> None:
        self._front, self._udp, self._peers, self._after_poll = front, udp, peers, after_poll
        self._clock, self._on_damage, self._closed = clock, on_damage, False
        self._loop, self._loans = asyncio.get_running_loop(), loans
        self._timer: asyncio.TimerHandle | None = None
        self._timer_s = math.inf
        self._book = AddressBook(front.robot, peers.found if peers else {})
        self._gathering = False
        self._drained_s = -math.inf
        self._can_gather = peers is None or _KERNEL_STAMPS
        if peers is not None and _KERNEL_STAMPS:
            udp.setsockopt(socket.SOL_SOCKET, _SO_TIMESTAMP, 1)
        self._loop.add_reader(udp, self.pump)

    def close(self) -> None:
        self._closed = True
        self._loop.remove_reader(self._udp)
        if self._timer is not None:
            self._timer.cancel()

    def explained(self, status: Status) -> Status:
        """With whom the robot refuses, and if nothing else is amiss, why it may lack a peer."""
        now_s = self._clock.steady_s
        unlinked = self._peers.trouble(status.robot) if self._peers and not status.peers else ""
        reason = status.reason or "; ".join(filter(None, [self._book.trouble(now_s), unlinked]))
        return msgspec.structs.replace(status, refused=self._book.refused(now_s), reason=reason)

    def pump(self) -> None:
        """Reads what has come, sends what is due, and sets the timer for what is not yet."""
        try:
            if not self._closed:
                self._pump()
        except DamagedArchiveError as error:
            self.close()
            self._on_damage(error)

    def _pump(self) -> None:
        if self._loans.puts_off(self._resume):
            return self._set_gathering(True)
        now_s = self._clock.steady_s
        self._front.read_clocks(now_s, self._clock.wall_s)
        drained = (self._gathering and now_s < self._front.wake_s) or self._drain(now_s)
        if datagrams := self._front.poll(now_s):
            self._send(datagrams, now_s)
        self._set_gathering(self._can_gather and drained and self._front.exchange.napping)
        wake_s = self._front.wake_s
        if wake_s != self._timer_s:
            if self._timer is not None:
                self._timer.cancel()
            self._timer, self._timer_s = self._clock.call_at(wake_s, self._on_timer), wake_s
        self._after_poll()

    def _resume(self) -> None:
        if not self._closed:
            self._set_gathering(False)
            self.pump()

    def _drain(self, now_s: float) -> bool:
        """Returns whether the socket is empty."""
        since_s, self._drained_s = self._drained_s, now_s
        for _ in range(MAX_PACKETS_AT_ONCE):
            try:
                arrivals, address = self._read()
            except OSError:  # Nothing is left, or the other end's port was closed when we last sent.
                return True
            for _, _, datagram, arrived_s in arrivals:
                sender = self._front.receive(
                    datagram, max(since_s, arrived_s) if arrived_s < now_s else now_s
                )
                if address and sender is not None:
                    self._book.hear(sender, address, now_s)
                    if self._book.welcomes(sender):
                        self._send_to(address, self._front.exchange.beacon)
        return False

    def _read(self) -> tuple[list[envelope.Addressed], Address | None]:
        if self._peers is None:
            return envelope.unpack(self._udp.recv(envelope.MAX_PACKET_BYTES)), None
        datagram, stamps, _, address = self._udp.recvmsg(envelope.MAX_PACKET_BYTES, _STAMP_BYTES)
        arrived_s = math.inf
        if stamps:  # By the wall clock.
            seconds, microseconds = _TIMEVAL.unpack(stamps[0][2])
            arrived_s = seconds + microseconds / 1e6 + self._clock.steady_s - time.time()
        return [(0, None, datagram, arrived_s)], from_socket(address)

    def _set_gathering(self, gathering: bool) -> None:
        if gathering and not self._gathering:
            self._loop.remove_reader(self._udp)
        elif self._gathering and not gathering:
            self._loop.add_reader(self._udp, self.pump)
        self._gathering = gathering

    def _on_timer(self) -> None:
        self._timer, self._timer_s = None, math.inf
        self.pump()

    def _send(self, datagrams: list[tuple[int | None, bytes]], now_s: float) -> None:
        """A datagram that can't be sent is lost like any other, and the exchange makes up for it."""
        if self._peers is None:
            for packet in envelope.pack((self._front.robot, *addressed, now_s) for addressed in datagrams):
                with suppress(OSError):
                    self._udp.send(packet)
            return
        for to, datagram in datagrams:
            for address in self._book.destinations(to, datagram, now_s):
                self._send_to(address, datagram)

    def _send_to(self, address: Address, datagram: bytes) -> None:
        failure = None
        try:
            self._udp.sendto(datagram, for_socket(address))
        except OSError as error:
            failure = error
        if self._peers:
            self._peers.note_send(address, failure)
