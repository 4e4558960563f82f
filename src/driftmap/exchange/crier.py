"""On a shared channel, one transmission reaches every neighbour, so news that several want is sent once.

Nobody acknowledges it. Whoever misses it finds that out from offers, and asks. Answers are sent so that all
can overhear them, and so a robot asks for little at a time: its neighbours are asking for the rest.
"""

import math
from collections import deque

from driftmap.exchange.flooding.streams import Stream, Streams
from driftmap.exchange.links.channel import CRY_BYTES, ROOM_BYTES
from driftmap.exchange.wire import Frame, Part, encode

MOST_BYTES = 600  # Of one piece of news. A larger one goes to each neighbour by itself.


class Crier:
    def __init__(self, streams: Streams) -> None:
        self._streams = streams
        self._parts: deque[Part] = deque()
        self._growths: dict[Stream, int] = {}  # By stream: the first cell to send.
        self._next_s = -math.inf

    @property
    def due_s(self) -> float:
        return self._next_s if self._parts or self._growths else math.inf

    def add_part(self, part: Part) -> None:
        self._parts.append(part)

    def add_growth(self, stream: Stream, start: int) -> None:
        self._growths.setdefault(stream, start)

    def write(self, next_s: float) -> bytes:
        """A frame of as much as fits. Unless some is left, the next waits until then."""
        frame, room_bytes = Frame(), ROOM_BYTES - CRY_BYTES
        while self._growths and room_bytes >= MOST_BYTES:
            stream = next(iter(self._growths))
            have = self._streams.have[stream.number]
            run = self._streams.serve(stream, self._growths.pop(stream), have, room_bytes - len(stream.tag))
            frame.runs, frame.bodies = frame.runs + stream.tag + run.numbers, frame.bodies + run.bodies
            room_bytes -= len(stream.tag) + len(run.numbers) + len(run.bodies)
        while self._parts and (room_bytes := room_bytes - len(encode(self._parts[0]))) >= 0:
            frame.parts.append(self._parts.popleft())
        if not self._parts and not self._growths:
            self._next_s = next_s
        return encode(frame)
