"""The records of an MCAP file, in their order, as far as its recorder got."""

import os
from collections.abc import Iterator
from io import BufferedReader, FileIO
from pathlib import Path

from mcap.exceptions import EndOfFile
from mcap.reader import SeekingReader
from mcap.records import Channel, McapRecord, Schema
from mcap.stream_reader import StreamReader

_MAGIC = b"\x89MCAP0\r\n"  # A finished file begins and ends with it.
_BLOCK_BYTES = 2**20


class _Written(BufferedReader):
    """A file without the zeros at its end, which a power cut leaves in place of what was not yet written."""

    def __init__(self, path: Path) -> None:
        super().__init__(FileIO(path))
        self._end = path.stat().st_size
        while self._end and not (last := self._before_end(_BLOCK_BYTES)).endswith(_MAGIC):
            self._end -= len(last) - (kept := len(last.rstrip(b"\0")))
            if kept:
                break
        self.is_finished = self._end > len(_MAGIC) and self._before_end(len(_MAGIC)) == _MAGIC

    def _before_end(self, count: int) -> bytes:
        return os.pread(self.fileno(), min(count, self._end), max(self._end - count, 0))

    def read(self, size: int | None = -1) -> bytes:
        if not self.is_finished and self.tell() + (size or 0) > self._end:
            raise EndOfFile
        return super().read(size)


def is_finished(path: Path) -> bool:
    with _Written(path) as file:
        return file.is_finished


def records_of(path: Path) -> Iterator[McapRecord]:
    with _Written(path) as file:
        count = 0
        try:
            for count, record in enumerate(StreamReader(file, validate_crcs=True).records, 1):  # noqa: B007
                yield record
        except Exception as error:  # Each kind of compression fails in its own way.
            if file.is_finished or not (count or isinstance(error, EndOfFile)):
                raise


def channels_of(path: Path) -> list[tuple[Channel, Schema | None]]:
    """From its summary or, if that leaves any out, from all of it."""
    with _Written(path) as file:
        summary = SeekingReader(file).get_summary() if file.is_finished else None
    channels, schemas = (summary.channels, summary.schemas) if summary else ({}, {})
    if not channels or {each.schema_id for each in channels.values()} - {0, *schemas}:
        for record in records_of(path):
            if isinstance(record, Channel):
                channels[record.id] = record
            elif isinstance(record, Schema):
                schemas[record.id] = record
    return [(each, schemas.get(each.schema_id)) for each in channels.values()]
