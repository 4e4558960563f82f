"""What `rename` notes in a robot's folder, so that no copy of the drive is fed to its old id again."""

import zlib
from collections.abc import Iterable
from itertools import islice
from pathlib import Path
from typing import NamedTuple, Self

import msgspec
import numpy as np

from driftmap.model.errors import InputError
from driftmap.model.measurements import Measurement
from driftmap.system.files import sync_path

_FILE = "renamed.json"
_COMPARED = 512  # Measurements. Two drives may begin alike, at one dock or with the same surveys.


class Departure(NamedTuple):
    robot: int  # The old id.
    first: int  # The first of its seqs that has moved.
    end: int  # One more than the last.
    checksums: list[int]  # Of those from the first on.

    @classmethod
    def of(cls, robot: int, first: int, end: int, moved: Iterable[Measurement]) -> Self:
        return cls(robot, first, end, _checksums(moved))

    def is_of(self, drive: Iterable[Measurement]) -> bool:
        """Whether those measurements, from its first seq on, are the ones that have moved."""
        pairs = list(zip(self.checksums, _checksums(drive), strict=False))
        return bool(pairs) and all(moved == given for moved, given in pairs)


def _checksums(drive: Iterable[Measurement]) -> list[int]:
    numbers = (np.array([each.t, *getattr(each, "value", ())], "<f8") for each in islice(drive, _COMPARED))
    return [zlib.crc32(each.tobytes()) for each in numbers]


def departures_in(folder: Path) -> list[Departure]:
    try:
        return msgspec.json.decode((folder / _FILE).read_bytes(), type=list[Departure])
    except (FileNotFoundError, NotADirectoryError):
        return []
    except msgspec.DecodeError as error:
        raise InputError(f"{folder / _FILE} is damaged ({error}); restore it, or delete it") from None


def note_departure(folder: Path, departure: Departure) -> None:
    draft = folder / f"{_FILE}.partial"
    draft.write_bytes(msgspec.json.encode([*departures_in(folder), departure]))
    sync_path(draft)
    draft.replace(folder / _FILE)
    sync_path(folder)
