"""Another robot's record, passed on in one's own name: see `retained_records`."""

import hashlib

import msgspec

from driftmap.model.messages import Record

_decoder = msgspec.msgpack.Decoder(tuple[int, int, int, int, int, bytes])


def to_bytes(record: Record) -> bytes:
    return msgspec.msgpack.encode(msgspec.structs.astuple(record))


def from_bytes(body: bytes) -> Record:
    return Record(*_decoder.decode(body))


def span_of(record: Record) -> int:
    return int.from_bytes(hashlib.blake2b(to_bytes(record), digest_size=7).digest())
