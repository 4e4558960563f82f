"""Remembers which records a robot has reviewed, so that it doesn't solve again for nothing."""

from collections.abc import Mapping

from driftmap.engines.clustered.ledger.ledger import Ledger

_NOTE, _STRETCHES_NOTE = b"r", b"v"
_FEW_CHANGES = 400


class ReviewMark:
    def __init__(self, ledger: Ledger, notes: Mapping[bytes, bytes]) -> None:
        self.notes: dict[bytes, bytes | None] = {}
        self._ledger = ledger
        self._version = self._passed_measurements = -1
        self._passed = notes.get(_NOTE)
        # Stretches checked in earlier lives.
        self.inherited = int.from_bytes(notes.get(_STRETCHES_NOTE, b""))

    @property
    def is_current(self) -> bool:
        return self._version == self._ledger.version

    @property
    def passed_before(self) -> bool:
        """Whether these very records passed, perhaps in an earlier life. A restart must not move the map."""
        return self._passed == self._ledger.digest.to_bytes(8)

    def begin(self) -> None:
        self._version, self._passed_measurements = self._ledger.version, -1

    def end(self) -> None:
        """The review is passed if it changed nothing."""
        if self.is_current:
            self._passed_measurements = self._ledger.measurements
            self.notes[_NOTE] = self._passed = self._ledger.digest.to_bytes(8)

    def note_checked(self, stretches: int) -> None:
        """The review has seen that many. The last two may yet change."""
        self.notes[_STRETCHES_NOTE] = max(stretches - 2, 0).to_bytes(4)

    def spoil(self) -> None:
        """The last pass counts for nothing, though the records are the same."""
        self._version = self._passed_measurements = -1
        self.notes[_NOTE] = self._passed = None

    def waive(self) -> None:
        """Pass without a review if all that has come since the last pass is a few revisions."""
        ledger = self._ledger
        few = self._version < ledger.version < ledger.solved_version + _FEW_CHANGES
        if few and ledger.measurements == self._passed_measurements:
            self.begin()
            self.end()
