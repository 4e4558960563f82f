"""The rows of an archive on disk, each with a checksum. SQLite checks its structure, but not the values."""

import sqlite3
import zlib

import msgspec

from driftmap.exchange.storage.archive import Source
from driftmap.exchange.wire import encode
from driftmap.model.messages import Record
from driftmap.model.spans import Held

FORMAT_VERSION = 5
FORMATS = 4, FORMAT_VERSION  # The first moves up when it is given sums, so opening it needs no room.
FORMAT_PRAGMAS = "user_version", "application_id"  # The second is a copy, for when the first is damaged.

_Entry = tuple[int, int, int, int, int, bytes, int, int]  # A record, its life and its stop.
_decode_page = msgspec.msgpack.Decoder(tuple[list[_Entry], list[tuple[Source, int]]]).decode


def signed(*row: int | bytes) -> tuple:
    return *row, zlib.crc32(encode(row))


def checked(row: tuple) -> tuple:
    if row != signed(*row[:-1]):
        raise sqlite3.DatabaseError("a row fails its checksum")
    return row[:-1]


def entry_of(held: Held) -> _Entry:
    r = held.record
    return r.owner, r.topic, r.first, r.last, r.revision, r.body, held.life, held.stop


def journal_page(page: bytes) -> tuple[list[Held], list[tuple[Source, int]]]:
    """Its records, and the prefixes that they advance."""
    entries, advanced = _decode_page(page)
    return [Held(Record(*entry[:6]), *entry[6:]) for entry in entries], advanced


def replaced_page(page: bytes) -> list[Record]:
    return [Record(*fields) for fields in msgspec.msgpack.decode(page)]
