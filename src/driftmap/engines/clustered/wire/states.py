"""The records in which a robot says how far it has got, and marks which log it has summed."""

from typing import NamedTuple

import numpy as np

from driftmap.engines.clustered.wire.bits import pack, unpack


class Done(NamedTuple):
    """What a robot that has nothing left to do has shared. Whoever holds as much holds all."""

    measurements: int
    digest: int  # Of its raw records.
    awaited: tuple[int, ...]  # The peers, out of its reach, with whom it has closures to agree. Ascending.


class State(NamedTuple):
    life: int
    done: Done | None

    def to_bytes(self) -> bytes:
        done = self.done
        rest = pack([done.measurements], [done.digest], np.diff([0, *done.awaited])) if done else b""
        return self.life.to_bytes(4) + rest

    @classmethod
    def from_bytes(cls, body: bytes) -> "State":
        if len(body) == 4:
            return cls(int.from_bytes(body), None)
        measurements, digest, gaps = unpack(body[4:])
        return cls(
            int.from_bytes(body[:4]), Done(int(measurements[0]), int(digest[0]), (*gaps.cumsum().tolist(),))
        )


def marks_to_bytes(marks: dict[int, int]) -> bytes:
    """Checksums of 16 bits, by ascending seq."""
    return pack(np.diff([0, *marks]), [*marks.values()])


def marks_from_bytes(body: bytes) -> dict[int, int]:
    gaps, checksums = unpack(body)
    return dict(zip(gaps.cumsum().tolist(), checksums.tolist(), strict=True))
