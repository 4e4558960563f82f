"""Second copies, in another file, of the notes that no log can bring back.

They are used only by a start that finds no notes. They may lag, as the notes do after a power loss, so a
robot that drives writes them every few seconds, and not in each step.
"""

from collections.abc import Mapping
from math import inf

from driftmap.robot.disk import Disk

_GAP_S = 5.0
_OWNER = b"\xff\xffowner"  # The file stays when `driftmap rename` gives its folder another id.

Notes = Mapping[bytes, bytes | None]


class Spares:
    def __init__(self, robot: int, disk: Disk, prefixes: tuple[bytes, ...], stamp: bytes) -> None:
        """The note with the key `stamp` says how far into the log the others go, and is kept with them."""
        self._disk, self._owner, self._stamp = disk, b"%d" % robot, stamp
        self._prefixes = (*prefixes, stamp)
        self._unwritten: dict[bytes, bytes | None] = {}
        self._due_s = -inf

    def start(self, notes: Mapping[bytes, bytes]) -> dict[bytes, bytes]:
        """It is given the notes that the disk has. Returns those that stand in for them, if it has none."""
        stored = self._disk.spares()
        if not notes and stored.get(_OWNER) == self._owner:
            return {key: note for key, note in stored.items() if key != _OWNER}
        wanted = dict.fromkeys(stored) | self._spared(notes) | {_OWNER: self._owner}
        self._unwritten = {key: note for key, note in wanted.items() if note != stored.get(key)}
        return {}

    def _spared(self, notes: Notes) -> dict[bytes, bytes | None]:
        return {key: note for key, note in notes.items() if key.startswith(self._prefixes)}

    def due(self, notes: Notes, now_s: float, is_at_rest: bool) -> Notes:
        """It is given each step's notes. Returns what is to be written with them."""
        self._unwritten |= self._spared(notes)
        if not (is_at_rest or now_s >= self._due_s) or self._unwritten.keys() <= {self._stamp, _OWNER}:
            return {}
        self._due_s = now_s + _GAP_S
        return self._unwritten.copy()

    def write(self, due: Notes) -> None:
        """What the disk refuses will be due again."""
        if due and self._disk.write_spares(due):
            self._unwritten = {}
