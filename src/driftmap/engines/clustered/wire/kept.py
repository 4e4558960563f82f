"""Copies of terms, as letters and notes have them: see `recovery/keeping.py`."""

from collections.abc import Sequence
from hashlib import blake2b

import msgspec
import numpy as np

from driftmap.engines.clustered.wire.terms import Addressed
from driftmap.model.messages import SPARE_CHANNEL

CHANNEL = SPARE_CHANNEL


def number_of(body: bytes) -> int:
    """A checksum of 56 bits, which names it."""
    return int.from_bytes(blake2b(body, digest_size=7).digest())


class Copy(msgspec.Struct, array_like=True, tag=0, frozen=True):
    turn: int  # Of its keeper, among those who could flood it.
    owner: int
    first: int  # The least of the owner's seqs that it has or needs, and the greatest.
    last: int
    bodies: list[bytes]  # The parts that add up to the term, each `Addressed` as the term was.

    @classmethod
    def of(cls, turn: int, bodies: Sequence[bytes]) -> "Copy":
        accounts = [Addressed.from_bytes(body).share.account for body in bodies]
        rows = np.vstack([rows for account in accounts for rows in (account.ranges, account.needs)])
        seqs = rows[rows[:, 0] == rows[0, 0], 1:]
        return cls(turn, int(rows[0, 0]), int(seqs.min()), int(seqs.max()), [*bodies])

    @property
    def number(self) -> int:
        return number_of(b"".join(self.bodies))

    def in_turn(self, turn: int) -> "Copy":
        return msgspec.structs.replace(self, turn=turn)


class Acknowledgement(msgspec.Struct, array_like=True, tag=1, frozen=True):
    numbers: list[int]


encode = msgspec.msgpack.encode


def decode(body: bytes) -> Copy | Acknowledgement:
    content: Copy | Acknowledgement = _decoder.decode(body)
    return content


_decoder = msgspec.msgpack.Decoder(Copy | Acknowledgement)
