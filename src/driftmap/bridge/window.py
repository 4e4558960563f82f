"""The last seconds of a vehicle's messages, read as a bag is, and what is new in them as measurements.

A pose is measured once it is `HOLD_S` old. By then its detections have mostly come, and the odometry after it
shows whether it was a leap. A detection that comes later still goes to its own pose.
"""

import math
from bisect import bisect_left
from collections.abc import Mapping, Sequence
from dataclasses import replace as replaced
from typing import Any, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from driftmap.formats.bags.drive import Drive, drive_of
from driftmap.formats.bags.measuring import Looks, Measurer, note_drift
from driftmap.formats.bags.messages import ORDER, Contents, Reader, is_static
from driftmap.formats.bags.odometry import Stretch
from driftmap.formats.bags.settings import Note, Settings
from driftmap.formats.bags.surveys import Surveyed
from driftmap.formats.timeline import CLOCK_JUMP_S
from driftmap.model.arrays import Floats
from driftmap.model.errors import InputError
from driftmap.model.measurements import Measurement

HOLD_S = 0.5
KEPT_S = 10.0  # Of the messages before the newest measured pose.
LONGEST_ABSENCE_S = 30.0  # Of the bridge itself, that one step may span.
_FEWEST_KEPT, _MOST_SCATTER = 3, 2_000


class Anchor(msgspec.Struct, frozen=True):
    """What ties a measured pose to the odometry."""

    pose: int
    start: int  # The first pose after the last break.
    time_s: float
    frame: str  # In which the odometry is fixed.
    value: list[float]  # In space, in that frame once it is turned upright.
    turn: list[float]


class Progress(msgspec.Struct):
    """All that a window needs to go on after a restart, beside its messages."""

    measurer: Measurer | None = None
    anchor: Anchor | None = None  # The newest pose's.
    order: float = -1.0  # Of that pose's message.
    odometry: str = ""  # Its topic, if that is one of odometry.
    publishers: list[str] = []  # Of the topics that may hold it.
    seen: set[tuple[float, int]] = set()  # The times and tags of the sightings so far.


class Beginning(NamedTuple):
    """What the robot's log has before the bridge's first pose."""

    dimension: int | None = None
    pose: int = 0
    t: float = 0.0


class Window:
    def __init__(self, settings: Settings, beginning: Beginning, progress: Progress, note: Note) -> None:
        self._settings, self._beginning, self.progress, self._note = settings, beginning, progress, note
        self._reader = Reader({}, Settings())
        self._scatter = np.empty((0, 5))
        self._absent_after = -1.0  # The order of the last message before the bridge was away.
        self.surveys: Sequence[Surveyed] = ()  # They go before the next measurements.
        self.first_order = 0.0  # It needs no earlier message.
        self.start: int | None = None  # That of the anchors which fit the newest odometry, if any do.
        self.newest_s = 0.0  # The time of that odometry.
        self.has_seen_tags = False

    def choose_topics(self, kinds: Mapping[str, str]) -> list[str]:
        """Forgets all messages, and says which topics it wants. Raises `InputError` if one is missing."""
        odometry = self._settings.odometry or self.progress.odometry
        self._reader = Reader(dict(kinds), replace(self._settings, odometry=odometry))
        return self._reader.wanted()

    def take(self, topic: str, order: int, sent_s: float, message: Any) -> None:
        self._reader.take(topic, (order, sent_s), message)

    def note_absence(self, last_order: int) -> None:
        """The bridge was away after that message, while the odometry's publisher kept counting."""
        self._absent_after = last_order

    @property
    def contents(self) -> Contents:
        return self._reader.contents

    def advance(self, is_paused: bool = False) -> list[Measurement]:
        """Raises `InputError` while it can't tell what the odometry is, or at first where the tags are."""
        drive, progress = self._drive(), self.progress
        if progress.measurer is None:
            dimension = self._beginning.dimension or self._settings.dimension or (2 if drive.is_flat else 3)
            measurer = Measurer(dimension, self._settings.poses_per_s, pose=self._beginning.pose)
        else:
            measurer = progress.measurer
        if measurer.dimension == 2 and not (drive.is_flat or self._settings.dimension):
            self._note("the odometry has height, roll or pitch, which this robot's map in 2D leaves out")
        drive = drive.with_z_up() if measurer.dimension == 2 else drive
        note_drift(drive.stretches, self._settings, measurer.dimension, self._note)
        sigmas_m, made, newest = self._sigmas_m(drive), list[Measurement](), drive.stretches[-1]
        for number, stretch in enumerate(drive.stretches):
            if stretch.orders[-1] >= progress.order:
                times_s, is_over = stretch.path.times_s, is_paused or stretch is not newest
                until_s = math.inf if is_over else min(times_s[-1] - HOLD_S, times_s[-3:][0] - 1e-6)
                looks = Looks.of(drive.sightings, sigmas_m, number)
                made += self._measured(measurer, drive, stretch, looks, until_s)
        is_current = progress.anchor is not None and progress.anchor.time_s in newest.path.times_s
        self.start = progress.anchor.start if progress.anchor and is_current else None
        self.newest_s = float(newest.path.times_s[-1])
        self.has_seen_tags |= bool(drive.sightings)
        return made

    def _drive(self) -> Drive:
        """Tags that a bag would be refused for are left out, since the vehicle still needs its pose."""
        settings, contents = self._settings, replaced(self.contents, mounts={})
        if self.progress.order <= self._absent_after:
            settings = replace(settings, longest_gap_s=max(settings.longest_gap_s or 0, LONGEST_ABSENCE_S))
        try:
            return drive_of(contents, settings, self._note, is_whole=False)
        except InputError as error:
            if self.progress.anchor is None:
                raise
            blind = replaced(contents, detections={}, tag_topics=set())
            drive = drive_of(blind, replace(settings, tags="none", sensor_offset=""), self._note, False)
            self._note(f"tags are left out for as long as this lasts: {error}")
            return drive

    def _sigmas_m(self, drive: Drive) -> list[Floats]:
        """Their scatter is remembered for longer than the sightings are."""
        if self._settings.sigma_m is not None or not drive.sightings:
            return drive.sigmas_m(self._settings, self._note)
        scatter = drive.scatter()
        earlier = self._scatter[~np.isin(self._scatter[:, 0], scatter[:, 0])]
        self._scatter = np.vstack([earlier, scatter])[-_MOST_SCATTER:]
        return drive.sigmas_m(self._settings, self._note, earlier)

    def _measured(
        self, measurer: Measurer, drive: Drive, stretch: Stretch, looks: Looks, until_s: float
    ) -> list[Measurement]:
        progress, times_s = self.progress, stretch.path.times_s
        if progress.anchor and progress.order in stretch.orders:
            start = progress.anchor.start
        elif len(later_s := times_s[stretch.orders > progress.order]) > 1 and later_s[0] <= until_s:
            start = measurer.pose
            measurer.begin(later_s[0], self._zero_s(measurer, later_s))
            progress.seen.clear()
        else:
            return []
        keys = list(zip(looks.times_s.tolist(), looks.tags.tolist(), strict=True))
        is_new = np.array([key not in progress.seen for key in keys], dtype=bool)
        made = [*measurer.surveys(self.surveys)]
        made += measurer.more(stretch, looks.only(is_new), self._settings.sigma_rad, until_s)
        at, self.surveys = int(times_s.searchsorted(time_s := measurer.kept_s[-1])), ()
        since_s = time_s - KEPT_S
        first = min(int(times_s.searchsorted(since_s)), max(at - _FEWEST_KEPT, 0))
        self.first_order = max(self.first_order, float(stretch.orders[first]))
        del measurer.kept_s[: bisect_left(measurer.kept_s, since_s)]
        progress.seen.update(key for key in keys if key[0] <= measurer.seen_s)
        progress.seen = {key for key in progress.seen if key[0] >= measurer.kept_s[0]}
        value, turn = stretch.path.poses[at].tolist(), drive.turn.tolist()
        progress.anchor = Anchor(measurer.pose - 1, start, time_s, drive.frames[0], value, turn)
        progress.measurer, progress.order = measurer, float(stretch.orders[at])
        progress.odometry = self.contents.odometry_topic
        return made

    def _zero_s(self, measurer: Measurer, times_s: Floats) -> float:
        """After a step of the vehicle's clock, the shift's time goes on from where it was."""
        if (anchor := self.progress.anchor) is None:
            return float(times_s[0] - self._beginning.t)
        if 0 < (gap_s := times_s[0] - anchor.time_s) <= CLOCK_JUMP_S:
            return measurer.zero_s
        return float(measurer.zero_s + gap_s - (times_s[1] - times_s[0]))

    def forget_before(self, order: float) -> None:
        """And whatever else it no longer needs."""
        contents, self.first_order = self.contents, max(self.first_order, order)
        contents.mounts.clear()
        for streams in contents.odometry, contents.transforms, contents.detections:
            for stream, rows in list(streams.items()):
                if not is_static(stream.topic):
                    del rows[: bisect_left(rows, self.first_order, key=lambda row: row[ORDER])]
                if not rows:
                    del streams[stream]
