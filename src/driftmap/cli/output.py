"""What a command says in passing. Its output may go to a full disk, and that must stop no robot."""

import io
import sys
from typing import Any, TextIO


class _Expendable(io.FileIO):
    def write(self, data: Any, /) -> int:
        try:
            return super().write(data) or len(data)  # None is from a full pipe that does not block.
        except OSError:
            return len(data)


def expendable(stream: TextIO) -> TextIO:
    """The same file, but what can't be written to it is dropped."""
    if stream is None or stream not in (sys.__stdout__, sys.__stderr__):  # Closed, or a caller's own.
        return stream
    raw = _Expendable(stream.fileno(), "w", closefd=False)
    return io.TextIOWrapper(io.BufferedWriter(raw), stream.encoding, stream.errors, line_buffering=True)
