"""The `t` of the measurement that introduced each pose, kept so that no answer has to read the log for it."""

import zlib
from array import array
from collections.abc import Iterable, Mapping
from dataclasses import replace

import msgspec
import numpy as np

from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import Estimates
from driftmap.model.measurements import Measurement, Odometry, PosePrior, Start, own_poses
from driftmap.robot.log import Log

TIMES_NOTE = b"\xff\xfftimes"
PAGE_POSES = 2048


def pack_series(values: Ints | Floats) -> bytes:
    """Without loss. The bits of a steady clock's times have second differences of about one."""
    bends = np.diff(values.view(np.int64), n=2, prepend=[0, 0]).astype(np.int64)
    folded = (bends << 1 ^ bends >> 63).astype("<i8")
    return zlib.compress(folded.view(np.uint8).reshape(-1, 8).T.tobytes())


def unpack_series(packed: bytes) -> Ints:
    """The bits of the values."""
    folded = np.frombuffer(zlib.decompress(packed), np.uint8).reshape(8, -1).T.copy().view("<u8").ravel()
    return ((folded >> 1).view(np.int64) ^ -(folded & 1).view(np.int64)).cumsum().cumsum()


class _Page(msgspec.Struct, array_like=True, order=True):
    last_seq: int
    last_pose: int
    poses: bytes
    times: bytes


class PoseTimes:
    """Full pages are notes. The rest is read from the log when it is first needed."""

    def __init__(self, robot: int, log: Log, notes: Mapping[bytes, bytes]) -> None:
        self._log, self._robot = log, robot
        self._pages = sorted(msgspec.msgpack.decode(note, type=_Page) for note in notes.values())
        self._noted = len(self._pages)
        last = max(self._pages, default=_Page(-1, -1, b"", b""))
        self._seq, self._newest = last.last_seq, last.last_pose
        self._poses, self._times = array("q"), array("d")
        self.logged = -1  # The last seq that answers may be about.
        self.ends_page_at = -1  # A seq.

    def add(self, batch: Iterable[Measurement]) -> None:
        """The next of the log. They are skipped if earlier ones have yet to be read."""
        for m in batch:
            if m.seq != self._seq + 1:
                continue
            self._seq = m.seq
            if self._newest < 0 or isinstance(m, Odometry | PosePrior | Start):
                self._introduce(m)
            if len(self._poses) >= PAGE_POSES or m.seq == self.ends_page_at:
                self._end_page()

    def newest(self) -> int | None:
        self._catch_up()
        return self._newest if self._newest >= 0 else None

    def of(self, poses: Ints) -> Floats:
        """Of poses that the log has."""
        self._catch_up()
        times = np.empty(len(poses))
        pages = np.searchsorted(np.array([page.last_pose for page in self._pages], np.int64), poses)
        for at in np.unique(pages).tolist():
            ids, stamps = self._columns(at)
            wanted = pages == at
            times[wanted] = stamps[ids.searchsorted(poses[wanted])]
        return times

    def stamped(self, poses: Estimates) -> Estimates:
        return replace(poses, times=self.of(poses.ids))

    def take_notes(self) -> dict[bytes, bytes]:
        new, self._noted = enumerate(self._pages[self._noted :], self._noted), len(self._pages)
        return {TIMES_NOTE + b"%d" % at: msgspec.msgpack.encode(page) for at, page in new}

    def _introduce(self, m: Measurement) -> None:
        for pose in sorted(own_poses(m, self._robot)):
            if pose > self._newest:
                self._newest = pose
                self._poses.append(pose)
                self._times.append(m.t)

    def _end_page(self) -> None:
        poses, times = self._columns(len(self._pages))
        self._pages.append(_Page(self._seq, self._newest, pack_series(poses), pack_series(times)))
        self._poses, self._times = array("q"), array("d")

    def _catch_up(self) -> None:
        for batch in self._log.batches(self._seq + 1, self.logged):
            self.add(batch.measurements)

    def _columns(self, at: int) -> tuple[Ints, Floats]:
        if at == len(self._pages):
            return np.array(self._poses), np.array(self._times)
        return unpack_series(self._pages[at].poses), unpack_series(self._pages[at].times).view(np.float64)
