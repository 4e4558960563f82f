"""The peers that a robot was started with: their addresses, and why it can't call them.

A vehicle may start out of range of its name server, and a peer may come back at another address. So names are
looked up in the background, again and again. An IPv6 address keeps its interface's number, as in `fe80::2%3`.
"""

import asyncio
import ipaddress
import socket
from collections.abc import Mapping, Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from contextlib import suppress
from typing import Any

from driftmap.model.errors import InputError
from driftmap.robot.settings import Address

LOOK_UP_S = 10.0
_AT_ONCE = 32  # Look-ups. One that no server answers takes seconds.
_MOST_TOLD = 3


class Directory:
    def __init__(self, given: Mapping[int, Sequence[Address]], udp: socket.socket) -> None:
        """Raises `InputError` for what can never be an address."""
        self._given, self._family, self._own_host = given, udp.family, udp.getsockname()[0]
        self._addresses: dict[Address, Address] = {}  # By what was given.
        self._errors: dict[Address, str] = {}  # By what was given or found.
        self._names = [(peer, each) for peer, some in given.items() for each in some if self._is_name(each)]
        self.found = {peer: self._of(peer) for peer in given}  # It changes in place.

    async def follow(self) -> None:
        threads = ThreadPoolExecutor(_AT_ONCE)
        try:
            await asyncio.gather(*(self._follow(peer, name, threads) for peer, name in self._names))
        finally:
            threads.shutdown(wait=False, cancel_futures=True)

    def note_send(self, address: Address, error: OSError | None) -> None:
        if error is None:
            self._errors.pop(address, None)
        elif address in self._addresses.values():
            self._errors[address] = f"sending fails ({error.strerror})"

    def trouble(self, robot: int) -> str:
        """Why that robot, which has no link, may have none to the first few."""
        named = [(peer, each) for peer, some in sorted(self._given.items()) if peer != robot for each in some]
        by_cause: dict[str, list[str]] = {}
        for peer, given in named[:_MOST_TOLD]:
            by_cause.setdefault(self._cause(given), []).append(f"robot {peer} at {text_of(given)}")
        reasons = [f"it has no link to {', '.join(some)}: {cause}" for cause, some in by_cause.items()]
        return "; ".join(reasons + ["nor has it one to the others"] * (len(named) > _MOST_TOLD))

    def _cause(self, given: Address) -> str:
        if (address := self._addresses.get(given)) is None:
            return self._errors.get(given, "its name is being looked up")
        own, its = _ip_of(self._own_host), _ip_of(address[0])
        if own.is_loopback and not its.is_loopback:
            return f"this robot listens on {own}, which reaches no other machine; set --host"
        if its.version == 6 and its.is_link_local and "%" not in address[0]:
            return f"a link-local address needs its interface, as in [{its}%wlan0]"
        unheard = "it may be down or out of range, or have another fleet key or release"
        return self._errors.get(address, unheard)

    def _is_name(self, given: Address) -> bool:
        """A number is found at once, unless its interface is not there yet."""
        with suppress(OSError):
            self._addresses[given] = looked_up(given, self._family, socket.AI_NUMERICHOST)
        if ":" in given[0] and self._family != socket.AF_INET6:
            raise InputError(f"the peer at {text_of(given)} has an IPv6 address, so --host needs one too")
        return given not in self._addresses or "%" in given[0]

    def _of(self, peer: int) -> set[Address]:
        return {self._addresses[each] for each in self._given[peer] if each in self._addresses}

    async def _follow(self, peer: int, name: Address, threads: Executor) -> None:
        while True:
            try:
                address = await asyncio.wrap_future(threads.submit(looked_up, name, self._family))
            except OSError as error:
                self._errors[name] = f"its name can't be looked up ({error.strerror})"
            else:
                self._errors.pop(self._addresses.get(name, name), None)
                self._addresses[name] = address
                self.found[peer] = self._of(peer)
            await asyncio.sleep(LOOK_UP_S)


def looked_up(address: Address, family: int, flags: int = 0) -> Address:
    """A socket of IPv6 reaches IPv4 too. Raises `OSError` for a name that is not known now."""
    host, port = address
    if not 0 < port < 2**16:
        raise InputError(f"the port of {host} must be from 1 to 65535, not {port}")
    try:
        found = socket.getaddrinfo(host, port, family, socket.SOCK_DGRAM, 0, flags | socket.AI_V4MAPPED)
    except UnicodeError as error:
        raise InputError(f"{host} is no name of a machine: {error}") from None
    return from_socket(found[0][4])


def from_socket(address: tuple[Any, ...]) -> Address:
    return (f"{address[0]}%{address[3]}" if any(address[3:]) else address[0]), address[1]


def for_socket(address: Address) -> tuple[Any, ...]:
    """Raises `OSError` if it names an interface that is not there."""
    host, _, zone = address[0].partition("%")
    if not zone:
        return address
    return host, address[1], 0, int(zone) if zone.isdecimal() else socket.if_nametoindex(zone)


def text_of(address: Address) -> str:
    host, port = address
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def _ip_of(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address:
    found = ipaddress.ip_address(host)
    return getattr(found, "ipv4_mapped", None) or found
