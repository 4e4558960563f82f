"""What this machine has seen of the shift so far, on its disk, so that a resumed run is audited as a whole.

An entry is added every few seconds, and as the fleet stops. A kill or a power cut takes the rest. That leaves
a gap between two observations, and makes none of them false.
"""

import contextlib
import os
import threading
import zlib
from collections import Counter

import msgspec

from driftmap.audit.observed import Usage
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.record import Cut, Sample
from driftmap.fleet.roll import Harm
from driftmap.fleet.timeline import Minute
from driftmap.system.files import sync_path

_FIELD_BYTES = 4  # An entry's length, and then its checksum.


class Entry(msgspec.Struct, omit_defaults=True):
    """Down to `usage` it is how things stand, and from there on what is new."""

    at_s: float = 0.0
    noted_at: float | None = None  # By the wall clock.
    owed: dict[int, int] = {}  # The last `seq` that each robot's disk must hold.
    harm: Harm = Harm()
    refusals: list[str] = []
    usage: dict[int, Usage] = {}
    acknowledgements: dict[int, bytes] = {}  # As in a `MachineRecord`.
    sent_bytes: list[tuple[int, int, int]] = []
    timed: list[Sample] = []
    cuts: list[Cut] = []
    minutes: list[Minute] = []
    fast_s: tuple[float, float] = (0.0, 0.0)  # Seconds of the shift before real time, and the real ones.


class Logbook:
    """`earlier` has the entries of this machine's earlier starts."""

    def __init__(self, folder: RunFolder) -> None:
        self._folder, self._writing = folder, threading.Lock()
        self.earlier: list[Entry] = []
        self._size, self._unwritten = 0, b""
        with contextlib.suppress(OSError, msgspec.DecodeError), folder.logbook.open("rb") as file:
            while size := int.from_bytes(file.read(_FIELD_BYTES)):
                checksum = int.from_bytes(file.read(_FIELD_BYTES))
                if size > os.fstat(file.fileno()).st_size or zlib.crc32(body := file.read(size)) != checksum:
                    break
                self.earlier.append(msgspec.msgpack.decode(body, type=Entry))
                self._size = file.tell()
        self.last = self.earlier[-1] if self.earlier else Entry()

    def sent_bytes(self) -> Counter[tuple[int, int]]:
        sent: Counter[tuple[int, int]] = Counter()
        for a, b, count in (each for entry in self.earlier for each in entry.sent_bytes):
            sent[a, b] += count
        return sent

    def add(self, entry: Entry) -> None:
        """It waits for the disk. If that is full, the entry goes with the next."""
        body = msgspec.msgpack.encode(entry)
        with self._writing, contextlib.suppress(OSError):
            self._unwritten += (
                len(body).to_bytes(_FIELD_BYTES) + zlib.crc32(body).to_bytes(_FIELD_BYTES) + body
            )
            for sample in entry.timed:
                sync_path(self._folder.sample(sample.robot, sample.number or 0))
                sync_path(self._folder.samples)
            with open(os.open(self._folder.logbook, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:
                file.seek(self._size)
                file.write(self._unwritten)
                file.truncate()
                os.fsync(file.fileno())
            if not self._size:
                sync_path(self._folder.path)
            self._size, self._unwritten = self._size + len(self._unwritten), b""
