"""Stores its neighbours' old marks, in case one of them comes back on a copy of its running disk.

Such a log ends in the middle of a life, of which the fleet keeps only the first marks and the newest. A new
drive would not show until it was as long as all that was lost. With a witness it shows within a term.
Its next milestone shows it to every holder too, since the new life marks the same seq.

A robot that has paused floods its newest mark only once it is done. Until then only two neighbours have it.
"""

from collections.abc import Iterator, Mapping
from struct import Struct

from driftmap.engines.clustered.wire.lineage import CHAPTERS, MILESTONE, Attestation, Chapter
from driftmap.engines.clustered.wire.states import LIFE_SPAN, State, life_of
from driftmap.engines.clustered.wire.topics import LINEAGE_TOPIC, STATE_TOPIC
from driftmap.model.messages import Change
from driftmap.system.history import HISTORY, Appender, History

NOTE = HISTORY + b"marks/"
TRAIL_NOTE = HISTORY + b"trail/"
_LIFE, _MARK = (
    Struct(">qq"),
    Struct(">qH"),
)  # In a key: a robot and its life, a seq and its checksum.
_FLOODED = b"1"  # Or else the note is the state that was confided.
_NEAR_HOPS = 1  # So that what it keeps does not grow with the fleet.


class Witness:
    def __init__(self, history: History) -> None:
        self._marks = Appender(history)
        self._returns: list[tuple[int, Chapter]] = []

    def read(self, said: Attestation) -> None:
        """From a letter."""
        if said.trail:
            last = said.trail.first + said.trail.size - 1
            key = TRAIL_NOTE + _LIFE.pack(said.robot, said.life) + last.to_bytes(8)
            self._marks.put(key, Attestation(said.robot, said.life, None, trail=said.trail).to_bytes())
        if said.state:
            self._note(said.robot, said.life, said.state, said.state)

    def hear(self, change: Change, hops: Mapping[int, int]) -> None:
        """A change in other robots' records."""
        for record in change.added:
            if record.topic == LINEAGE_TOPIC and record.first % CHAPTERS <= 1:
                self._returns.append((record.owner, Chapter.from_bytes(record.body)))
        for record in (*change.removed, *change.added):
            is_near = hops.get(record.owner, _NEAR_HOPS + 1) <= _NEAR_HOPS
            if is_near and record.topic == STATE_TOPIC and record.first != LIFE_SPAN:
                self._note(record.owner, life_of(record.first), record.body, _FLOODED)

    def _note(self, robot: int, life: int, state: bytes, note: bytes) -> None:
        for mark in State.from_bytes(state).marks.items():
            if not self._marks.note(key := NOTE + _LIFE.pack(robot, life) + _MARK.pack(*mark)):
                self._marks.put(key, note)

    def take_notes(self) -> dict[bytes, bytes | None]:
        return self._marks.take_notes()

    def take_attestations(self) -> Iterator[Attestation]:
        """For each life that has inherited part of its parent's log, the next old mark."""
        returns, self._returns = self._returns, []
        for robot, first in returns:
            if first.parent is not None and first.inherited is not None:
                trails = self._marks.note_keys(TRAIL_NOTE + _LIFE.pack(robot, first.parent))
                for key in [key for key in trails if int.from_bytes(key[-8:]) > first.inherited][:2]:
                    yield from map(Attestation.from_bytes, filter(None, [self._marks.note(key)]))
                keys = self._marks.note_keys(prefix := NOTE + _LIFE.pack(robot, first.parent))
                known = (_MARK.unpack(key[-_MARK.size :]) for key in keys)
                later = [mark for mark in known if mark[0] > first.inherited]
                common = [mark for mark in later if not mark[0] % MILESTONE]
                for seq, checksum in sorted({*later[:1], *common[:1]}):
                    note = self._marks.note(prefix + _MARK.pack(seq, checksum))
                    state = note if note and note != _FLOODED else b""
                    yield Attestation(robot, first.parent, (seq, checksum), state)
