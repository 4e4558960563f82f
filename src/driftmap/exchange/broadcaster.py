"""On a shared channel, one transmission reaches every neighbour, so news that several want is sent once.

Nobody acknowledges it. Whoever misses it finds that out from offers, and asks. Answers are sent so that all
can overhear them, and so a robot asks for little at a time: its neighbours are asking for the rest.
"""

import math
from collections.abc import Iterable, Set
from typing import Any

from driftmap.exchange.flooding.streams import Stream, Streams
from driftmap.exchange.links.channel import CRY_BYTES, ROOM_BYTES
from driftmap.exchange.summing.heads import MOST_HEAD_BYTES, Names, Part
from driftmap.exchange.wire import Frame, encode

MOST_BYTES = 600  # Of one piece of news. A larger one goes to each neighbour by itself.


class Broadcaster:
    """News waits a nap for company, and is dropped if all who want it have overheard it meanwhile."""

    def __init__(self, streams: Streams) -> None:
        self._streams = streams
        self._parts: dict[tuple[int, int], tuple[Part, set[int]]] = {}  # By sum and version, with for whom.
        self._growths: dict[Stream, tuple[int, set[int]]] = {}  # The first cell to send, and for whom.
        self._next_s = -math.inf

    @property
    def due_s(self) -> float:
        return self._next_s if self._parts or self._growths else math.inf

    def add_part(self, part: Part, robots: Iterable[int]) -> None:
        self._parts[part.sum, part.stop] = part, set(robots)

    def add_growth(self, stream: Stream, start: int, robots: Iterable[int]) -> None:
        self._growths.setdefault(stream, (start, set()))[1].update(robots)

    def note_parts(self, parts: Iterable[Part], hearers: Set[int]) -> None:
        """Another robot has sent these."""
        for part in parts:
            _strike_off(self._parts, (part.sum, part.stop), hearers)

    def note_run(self, stream: Stream, stop: int, hearers: Set[int]) -> None:
        if stop >= self._streams.have[stream.number]:
            _strike_off(self._growths, stream, hearers)

    def write(self, names: Names, next_s: float) -> bytes:
        """A frame of as much as fits. Unless some is left, the next waits until then."""
        frame, room_bytes = Frame(), ROOM_BYTES - CRY_BYTES
        while self._growths and room_bytes >= MOST_BYTES:
            stream = next(iter(self._growths))
            start, have = self._growths.pop(stream)[0], self._streams.have[stream.number]
            run = self._streams.serve(stream, start, have, room_bytes)
            frame.runs, frame.bodies = (
                frame.runs + (numbers := stream.numbers_of(run)),
                frame.bodies + run.bodies,
            )
            room_bytes -= len(numbers) + len(run.bodies)
        for key, (part, _) in list(self._parts.items()):
            if room_bytes < MOST_HEAD_BYTES + len(part.data):
                break
            head = names.head_of(self._parts.pop(key)[0])
            frame.heads, frame.parts = frame.heads + head, frame.parts + part.data
            room_bytes -= len(head) + len(part.data)
        if not self._parts and not self._growths:
            self._next_s = next_s
        return encode(frame)


def _strike_off(waiting: dict[Any, tuple[Any, set[int]]], key: object, hearers: Set[int]) -> None:
    if key in waiting:
        waiting[key][1].difference_update(hearers)
        if not waiting[key][1]:
            del waiting[key]
