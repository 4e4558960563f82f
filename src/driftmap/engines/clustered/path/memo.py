"""What a robot notes of each stretch that it publishes, so that a restart need not fit it again."""

import zlib
from collections.abc import Mapping, Sequence

import msgspec
import numpy as np

from driftmap.engines.clustered.path.piece import HeldTrack, Piece
from driftmap.engines.clustered.path.store import Path, Stretch
from driftmap.model.messages import Record

_NOTE = b"P"
_Track = tuple[int, list[float], float, list[int]]


class _Entry(msgspec.Struct, array_like=True, gc=False):
    first: int
    last: int
    checksum: int  # Of the record's body.
    samples: memoryview | None  # A view, as the robot keeps the notes that it starts with anyway.
    held: list[_Track] | None


_Mark = tuple[int, int, int, int, float]
_decoder = msgspec.msgpack.Decoder(tuple[_Mark, list[_Entry]])


class Memos:
    def __init__(self, path: Path, notes: Mapping[bytes, bytes]) -> None:
        self.notes: dict[bytes, bytes | None] = {}
        self._path, self._stored = path, notes

    def write(self, stretch: Stretch, pieces: Sequence[Piece]) -> None:
        entries = [
            _Entry(
                piece.first,
                piece.last,
                zlib.crc32(piece.record.body),
                None if piece.samples is None else memoryview(piece.samples),
                None if piece.held is None else list(map(_plain, piece.held)),
            )
            for piece in pieces
        ]
        self.notes[_key(stretch)] = msgspec.msgpack.encode((self._mark(stretch), entries))

    def recall(self, stretch: Stretch, records: Sequence[Record]) -> list[tuple[Record, _Entry]]:
        """Those of the records that an earlier life made from the very measurements now in the stretch."""
        if not (note := self._stored.get(_key(stretch))):
            return []
        mark, entries = _decoder.decode(note)
        if mark != self._mark(stretch):
            return []
        noted = {entry.checksum: entry for entry in entries}
        return [(record, entry) for record in records if (entry := noted.get(zlib.crc32(record.body)))]

    @staticmethod
    def restore(piece: Piece, entry: _Entry) -> Piece:
        piece.samples = entry.samples
        if entry.held is not None:
            piece.held = [
                HeldTrack(i, np.array(at), spread, np.array(seqs)) for i, at, spread, seqs in entry.held
            ]
        return piece

    def _mark(self, stretch: Stretch) -> _Mark:
        """A log that was lost and fed again has other times, even where all else is alike."""
        return (
            stretch.anchor,
            stretch.last,
            stretch.last_seq,
            stretch.version,
            self._path.taken_s(stretch.last_seq),
        )


def _plain(track: HeldTrack) -> _Track:
    return track.landmark, track.point.tolist(), float(track.variance), track.seqs.tolist()


def _key(stretch: Stretch) -> bytes:
    return _NOTE + stretch.number.to_bytes(8)
