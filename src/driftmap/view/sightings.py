"""When each landmark was last sighted, among the measurements that one belief holds.

An answer's evidence says which `seq`s it holds, and the logs say what was sighted under them. A scenario's
logs are worked out; any other fleet's are read from its robots, each measurement once. A client's `t` may be
on any clock, so it is counted back from the moment at which its robot stored the newest.
"""

import asyncio
import contextlib
import math
from dataclasses import dataclass

import numpy as np

from driftmap.fleet.folders.shifts import FurtherShift
from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import Evidence
from driftmap.view.caller import Caller
from driftmap.view.paced import Paced
from driftmap.view.subject import Subject
from driftmap.world import Shift, Sighted

PATIENCE_S, READING_S = 1.0, 20.0
TRACK_GAP_S = 1.0  # Within a track, a sighting's time is interpolated from its `seq`.
_TRACK = np.dtype([("landmark", "i8"), ("seq", "i8", 2), ("t", "f8", 2)])  # Its first and last sighting.


@dataclass(frozen=True)
class _Log:
    """What has been read of one robot's: `count` measurements, in so many stretches."""

    tracks: np.ndarray
    count: int
    stretches: int
    last_t: float = 0.0


class Sightings:
    def __init__(self, subject: Subject, caller: Caller) -> None:
        self._subject, self._caller = subject, caller
        self._logs = dict.fromkeys(subject.describe().urls(), _Log(np.empty(0, _TRACK), 0, 0))
        self._wanted: dict[int, int] = {}  # By robot, the last `seq` that any map holds,
        self._tried: dict[int, int] = {}  # and the last that was read, or asked for in vain.
        self._reading = Paced(self._read, 0.0, longest_rest_s=0.0)
        # A further shift's times go on from the last one's.
        self._start_t = subject.source.start_t if isinstance(subject.source, FurtherShift) else 0.0
        self._ahead_s = dict.fromkeys(self._logs, self._start_t)  # Of each log's clock, over the fleet's.

    @property
    def now_s(self) -> float:
        return self._subject.now_s

    async def newest_s(self, landmarks: Ints, evidence: Evidence) -> Floats | None:
        """By landmark, in id order, the time of its newest sighting in the evidence; NaN if none is known.

        None while the logs are still being read, which takes a while late in a shift.
        """
        held = {r: ranges for r, ranges in evidence.included.items() if len(ranges) and r in self._logs}
        lasts = {robot: int(ranges.max()) for robot, ranges in held.items() if len(landmarks)}
        self._wanted |= {robot: max(last, self._wanted.get(robot, 0)) for robot, last in lasts.items()}
        await self._reading.refresh(PATIENCE_S)
        if any(self._tried.get(robot, -1) < last for robot, last in lasts.items()):
            return None
        newest_s = np.full(len(landmarks), np.nan)
        for robot in lasts:
            rejected = evidence.rejected[evidence.rejected[:, 0] == robot, 1]
            sighted, times_s = _held(self._logs[robot].tracks, held[robot], rejected)
            rows = np.minimum(np.searchsorted(landmarks, sighted), len(landmarks) - 1)
            mapped = landmarks[rows] == sighted
            np.fmax.at(newest_s, rows[mapped], times_s[mapped] - self._ahead_s[robot])
        return newest_s

    def close(self) -> None:
        self._reading.cancel()

    async def _read(self) -> None:
        """It stops after a while, since the browser may have gone. Robots that were silent come last."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(READING_S):
                for robot, last in sorted(
                    self._wanted.items(), key=lambda x: self._tried.get(x[0], -1) >= x[1]
                ):
                    if isinstance(source := self._subject.source, Shift) and robot in source.robots:
                        await self._work_out(source, robot, last)
                    elif self._logs[robot].count <= last:
                        await self._fetch(robot)
                    self._tried[robot] = max(last, self._logs[robot].count - 1)

    async def _work_out(self, shift: Shift, robot: int, last: int) -> None:
        while (log := self._logs[robot]).count <= last and (sighted := shift.sightings(robot, log.stretches)):
            self._add(robot, sighted)
            await asyncio.sleep(0)  # This loop also times the fleet's links and faults.

    async def _fetch(self, robot: int) -> None:
        """All that its status says is there, since the status dates only the last of it."""
        if (account := await self._caller.account(robot)) is None:
            return
        stored_s = self.now_s - (math.nan if account.own_age_s is None else account.own_age_s)
        while (lacking := account.acknowledged + 1 - (count := self._logs[robot].count)) > 0:
            if not (entries := (await self._caller.log(robot, count) or [])[:lacking]):
                return
            seen = {place: entry for place, entry in enumerate(entries) if entry.kind == "sighting"}
            landmarks = np.array([entry.landmark for entry in seen.values()], np.int64)
            times_s = np.array([entry.t for entry in seen.values()])
            self._add(
                robot, Sighted(len(entries), np.fromiter(seen, np.int64), landmarks, times_s), entries[-1].t
            )
        last_t = self._logs[robot].last_t
        if not self._subject.source.duration_s or last_t - self._start_t > self.now_s:
            self._ahead_s[robot] = last_t - stored_s

    def _add(self, robot: int, sighted: Sighted, last_t: float = 0.0) -> None:
        log = self._logs[robot]
        tracks = np.concatenate([log.tracks, _tracks_in(sighted, log.count)])
        self._logs[robot] = _Log(tracks, log.count + sighted.count, log.stretches + 1, last_t)


def _tracks_in(sighted: Sighted, first_seq: int) -> np.ndarray:
    order = np.lexsort((sighted.places, sighted.landmarks))
    landmarks, times_s = sighted.landmarks[order], sighted.times_s[order]
    seqs = first_seq + sighted.places[order]
    starts = (np.diff(landmarks, prepend=-1) != 0) | (np.diff(times_s, prepend=0) > TRACK_GAP_S)
    ends = np.column_stack([np.flatnonzero(starts), np.flatnonzero(np.roll(starts, -1))])
    tracks = np.empty(len(ends), _TRACK)
    tracks["landmark"], tracks["seq"], tracks["t"] = landmarks[ends[:, 0]], seqs[ends], times_s[ends]
    return tracks


def _held(tracks: np.ndarray, ranges: Ints, rejected: Ints) -> tuple[Ints, Floats]:
    """The landmark of each track that the ranges reach, and the time of its last sighting in them."""
    (first, last), (first_s, last_s) = tracks["seq"].T, tracks["t"].T
    before = np.searchsorted(ranges[:, 0], last, side="right") - 1
    newest = np.minimum(last, ranges[before, 1])
    held = (before >= 0) & (newest >= first) & ~np.isin(tracks["seq"], rejected).all(axis=1)
    times_s = first_s + (last_s - first_s) * (newest - first) / np.maximum(last - first, 1)
    return tracks["landmark"][held], times_s[held]
