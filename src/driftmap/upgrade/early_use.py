"""Keeps in use what releases up to 0.5 had used, where a robot had heard only part of a peer's change.

Today such a part waits, since the next could put it out of the belief again: see `hanging` and `early_pins`.
But those releases had used it, and the rest may never come. So at its first start a robot names the lives
whose conditionals are waiting, in one record, and every holder of that does without the wait for them.
Those lives have ended, so nothing new is ever used early.
"""

from collections.abc import Mapping

import msgspec

from driftmap.engines.clustered.engine import ClusteredEngine

_NOTE = b"used early"
# Each release has the first once it has solved with a peer's evidence, and only later ones have the others.
_AGES, _OF_LATER_RELEASES = b"ages", {b"ages/held since", b"last words", b"covered words"}


def kept_in_use(engine: ClusteredEngine, notes: Mapping[bytes, bytes]) -> dict[bytes, bytes | None]:
    """Call it once the engine has the archive. Returns notes, by which a later start says the same again."""
    is_due = _AGES in notes and _NOTE not in notes and _OF_LATER_RELEASES.isdisjoint(notes)
    note = msgspec.json.encode(engine.waiting_authors()) if is_due else notes.get(_NOTE, b"[]")
    if authors := msgspec.json.decode(note, type=list[int]):
        engine.use_early(authors)
    return {_NOTE: note} if is_due else {}
