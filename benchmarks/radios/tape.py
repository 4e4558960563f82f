"""What the engines of a traced run sent, and what each robot could have held of it at some moment."""

from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from driftmap.audit.network import groups_of
from driftmap.engines.clustered.wire.sums import compose
from driftmap.exchange import MemoryArchive
from driftmap.exchange.flooding.runs import cells_of
from driftmap.exchange.storage.sums import Difference
from driftmap.formats import open_source
from driftmap.model.messages import Increment, Letter, Record
from driftmap.model.spans import Held

LIFE = 2**31
_MEETING_S = 4.0  # Robots that are in one group at a multiple of this learn all that the others know.


class Sent(NamedTuple):
    """By one step of an engine."""

    at_s: float
    robot: int
    records: list[Record]
    increments: list[Increment]
    letters: list[Letter]


class Tape:
    """Times count from the stop. Those after it are divided by `haste`, as if the engines were quicker."""

    def __init__(self, run: Path, haste: float) -> None:
        source = open_source(run / "input" / "scenario.json")
        self.robots, self.duration_s = len(source.robots), source.duration_s
        self.links = [msgspec.structs.replace(link, t=link.t - self.duration_s) for link in source.links()]
        stop_s = msgspec.json.decode((run / "run.json").read_bytes())["started_at"] + self.duration_s
        decode = msgspec.json.Decoder(Sent).decode_lines
        taped = (sent for path in (run / "trace").glob("*.tape") for sent in decode(path.read_bytes()))
        timed = (sent._replace(at_s=min(t := sent.at_s - stop_s, t / haste)) for sent in taped)
        self.sent = sorted(timed, key=lambda sent: sent[:2])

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
        sums.thin(new.sum, compose)
