"""What the engines of a traced run sent, and what each robot could have held of it at some moment."""

from collections.abc import Sequence
from functools import cache
from itertools import takewhile
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from driftmap.audit.network import groups_of
from driftmap.engines.clustered.wire.sums import compose
from driftmap.engines.clustered.wire.topics import STATE_TOPIC
from driftmap.exchange import MemoryArchive
from driftmap.exchange.flooding.runs import cells_of
from driftmap.exchange.storage.sums import Difference
from driftmap.formats import open_source
from driftmap.model.messages import Increment, Letter, Record
from driftmap.model.spans import Held

LIFE = 2**31
_MEETING_S = 4.0  # Robots that are in one group at a multiple of this learn all that the others know.


_composed = cache(compose)


def compose_once(earlier: Sequence[bytes], runs: Sequence[Sequence[bytes]]) -> list[bytes]:
    """Hundreds of robots compose the same."""
    return _composed(tuple(earlier), tuple(map(tuple, runs)))


class Sent(NamedTuple):
    """By one step of an engine."""

    at_s: float
    robot: int
    records: list[Record]
    increments: list[Increment]
    letters: list[Letter]


class Tape:
    """Times count from the stop. Those after it are divided by `haste`, as if the engines were quicker."""

    def __init__(self, run: Path, until_s: float, haste: float, last_words: bool) -> None:
        source = open_source(run / "input" / "scenario.json")
        self.robots, self.duration_s = len(source.robots), source.duration_s
        self.links = [msgspec.structs.replace(link, t=link.t - self.duration_s) for link in source.links()]
        stop_s = msgspec.json.decode((run / "run.json").read_bytes())["started_at"] + self.duration_s
        decode = msgspec.json.Decoder(Sent).decode_lines
        taped = (sent for path in (run / "trace").glob("*.tape") for sent in decode(path.read_bytes()))
        timed = (
            sent._replace(at_s=min(t := sent.at_s - stop_s, t / haste))
            for sent in taped
            if sent.at_s < stop_s + until_s
        )
        self.sent = sorted(timed, key=lambda sent: sent[:2])
        if last_words:
            self._drop_earlier_states()

    def _drop_earlier_states(self) -> None:
        """Of those after the stop."""
        spoken = set()
        for sent in takewhile(lambda sent: sent.at_s > 0, reversed(self.sent)):
            if sent.robot in spoken:
                sent.records[:] = [record for record in sent.records if record.topic != STATE_TOPIC]
            elif any(record.topic == STATE_TOPIC for record in sent.records):
                spoken.add(sent.robot)

    def archives(self, at_s: float) -> list[MemoryArchive]:
        """By robot, had the radio taken no time."""
        known, made = self._known(at_s), {}
        for row in np.unique(known, axis=0):
            made[row.tobytes()] = archive = MemoryArchive()
            for sent in self.sent:
                if sent.at_s < row[sent.robot]:
                    _file(sent, archive)
        return [made[row.tobytes()].copy() for row in known]

    def _known(self, at_s: float) -> np.ndarray:
        """By robot and robot: the time up to which the first has what the second sent."""
        known, links, waiting = np.full((self.robots,) * 2, -np.inf), {}, self.links[::-1]
        for now_s in np.arange(at_s, -self.duration_s, -_MEETING_S)[::-1]:
            while waiting and waiting[-1].t <= now_s:
                link = waiting.pop()
                links[link.a, link.b] = link
            np.fill_diagonal(known, now_s)
            for group in groups_of(range(self.robots), links.values()):
                known[group] = known[group].max(axis=0)
        return known


def _file(sent: Sent, archive: MemoryArchive) -> None:
    source, sums = (sent.robot, LIFE), archive.sums
    for record in sent.records:
        stop = archive.prefixes.get(source, 0) + cells_of(len(record.body))
        if archive.put(Held(record, LIFE, stop)):
            archive.advance(source, stop)
    for new in sent.increments:
        sums.add(Difference(new.sum, new.version - 1, new.version, new.body, sums.with_theirs(new.absorbs)))
        sums.thin(new.sum, compose_once)
