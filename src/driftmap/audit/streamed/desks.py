"""Where requests go: to desks in this process or in forked ones. A robot always gets the same desk."""

import contextlib
import threading
import traceback
from collections import defaultdict
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Protocol

import msgspec

from driftmap.audit.solving.normal import UnsolvableError
from driftmap.audit.streamed.desk import Desk
from driftmap.audit.streamed.requests import EVERY_ROBOT, Reply, Request, encoded, reply_decoder, request_from
from driftmap.system.cores import Responder

Parcel = tuple[int, bytes]  # A robot, and an encoded request about it.
_DONE, _UNSOLVABLE, _FAILED = b"+", b"?", b"!"  # A reply's first byte.


class DeskError(RuntimeError):
    """A desk could not do what was asked, for a reason other than the mathematics."""


class Desks(Protocol):
    def exchange(self, parcels: Sequence[Parcel]) -> list[bytes]:
        """One reply for each."""


def ask(desks: Desks, requests: Iterable[Request[Reply]]) -> list[Reply]:
    decoders, parcels = [], []
    for request in requests:
        decoders.append(reply_decoder(type(request)))
        parcels.append((request.robot, encoded(request)))
    replies = desks.exchange(parcels)[::-1]
    parcels.clear()
    return [decoder.decode(_opened(replies.pop())) for decoder in decoders]


def _opened(reply: bytes) -> memoryview:
    if reply[:1] == _DONE:
        return memoryview(reply)[1:]
    raise (UnsolvableError if reply[:1] == _UNSOLVABLE else DeskError)(reply[1:].decode(errors="replace"))


def _reply_to(request: bytes, desk: Desk) -> bytes:
    try:
        return _DONE + encoded(desk.handle(request_from(request)))
    except UnsolvableError as error:
        return _UNSOLVABLE + str(error).encode()
    except (msgspec.DecodeError, OSError) as error:
        return _FAILED + str(error).encode()
    except Exception:
        return _FAILED + traceback.format_exc().encode()


def _replies_to(requests: bytes, desk: Desk) -> bytes:
    return msgspec.msgpack.encode(
        [_reply_to(each, desk) for each in msgspec.msgpack.decode(requests, type=list[bytes])]
    )


def dealt(
    parcels: Sequence[Parcel],
    places: Sequence[int],
    place_of: Callable[[int], int],
    deliver: Callable[[int, list[Parcel]], list[bytes]],
) -> list[bytes]:
    """Delivers each place's parcels at the same time as the others', and puts the replies back in order."""
    numbers = defaultdict(list)
    for number, (robot, _) in enumerate(parcels):
        for place in places if robot == EVERY_ROBOT else [place_of(robot)]:
            numbers[place].append(number)
    replies, pool = [_DONE] * len(parcels), ThreadPoolExecutor(max(len(numbers), 1))
    try:
        found = pool.map(lambda place: deliver(place, [parcels[n] for n in numbers[place]]), numbers)
        for some, answers in zip(numbers.values(), found, strict=True):
            for number, reply in zip(some, answers, strict=True):
                if replies[number][:1] == _DONE:  # Of several replies to one request, a failure counts.
                    replies[number] = reply
    finally:
        pool.shutdown(wait=False)
    return replies


class LocalDesks:
    """This machine's. With more than one, they are forked at `start` or at the first request."""

    def __init__(self, desk: Desk, count: int) -> None:
        self._desk, self._count = desk, count
        self._children: list[Responder] = []
        self._places: dict[int, int] = {}
        self._turn = threading.Lock()  # An exchange that its caller gave up on may still be going on.

    def start(self) -> None:
        while self._count > 1 and len(self._children) < self._count:
            self._children.append(Responder(partial(_replies_to, desk=self._desk)))

    def exchange(self, parcels: Sequence[Parcel]) -> list[bytes]:
        with self._turn:
            if self._count <= 1:
                return [_reply_to(request, self._desk) for _, request in parcels]
            self.start()
            return dealt(parcels, range(self._count), self._place_of, self._deliver)

    def close(self) -> None:
        while self._children:
            self._children.pop().close()

    def __del__(self) -> None:
        with contextlib.suppress(OSError):
            self.close()

    def _place_of(self, robot: int) -> int:
        return self._places.setdefault(robot, len(self._places) % self._count)

    def _deliver(self, place: int, parcels: list[Parcel]) -> list[bytes]:
        child, requests = self._children[place], msgspec.msgpack.encode([request for _, request in parcels])
        try:
            return msgspec.msgpack.decode(child.ask(requests), type=list[bytes])
        except (EOFError, OSError):
            return [_FAILED + f"the audit's process {child.pid} ended; was memory short?".encode()] * len(
                parcels
            )
