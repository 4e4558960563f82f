"""A robot gets a new disk or a backup, and a new drive under seqs that it has used. In the end it is renamed.

The source has the new drive under the id that it will end with, which is the highest.
"""

from collections.abc import Iterator, Mapping, Sequence
from functools import cache, partial
from types import MappingProxyType
from typing import Any, NamedTuple, cast

import numpy as np
from msgspec.structs import replace

from driftmap.audit.auditor import Auditor
from driftmap.audit.evidence import lasts_of
from driftmap.audit.report import SETTLE_LIMIT_S
from driftmap.model.arrays import Floats, Ints
from driftmap.model.errors import InputError
from driftmap.model.measurements import Closure, Measurement, Odometry, Survey
from driftmap.model.ranges import ranges_of
from driftmap.model.source import Source, Truth
from driftmap.virtual.feed import Feed
from driftmap.virtual.fleet import VirtualFleet
from driftmap.virtual.twists import NewDrive

_LATER_POSES = 10**6  # After a backup, new poses need higher ids.


class Swapped:
    """A source. Robot 0 stops at `at_s`, and the last one then drives for `for_s`. None names the last."""

    def __init__(self, source: Source, drive: NewDrive) -> None:
        self._source, self._at_s, self._for_s, is_restored = (
            source,
            drive.at_s,
            drive.for_s,
            drive.disk != "empty",
        )
        # After the image of a running disk it rests first, or else it may have shared nothing since.
        self._end_s = drive.at_s - (3.0 if drive.disk == "running" else 0.5)
        self._new, self._offset, self._log = max(source.robots), _LATER_POSES * is_restored, cache(self._made)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._source, name)

    def measurements(self, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
        return iter(self._log(robot)[first_seq:])

    def truth(self, robots: Sequence[int] | None = None) -> Truth | None:
        truth = self._source.truth(robots)
        if truth and self._new in truth.poses:
            path = {pose + self._offset: value for pose, value in truth.poses[self._new].items()}
            return replace(truth, poses=truth.poses | {self._new: path})
        return truth

    def _made(self, robot: int) -> list[Measurement]:
        end_s = {0: self._end_s, self._new: self._for_s}.get(robot, self._source.duration_s)
        log = [m for m in self._source.measurements(robot) if m.t <= end_s and self._keeps(robot, m)]
        return _numbered([self._later(m) for m in log] if robot == self._new else log)

    def _keeps(self, robot: int, m: Measurement) -> bool:
        if not isinstance(m, Closure) or m.peer not in (0, self._new):
            return True
        return m.peer == 0 and robot != self._new and m.t < self._end_s

    def _later(self, m: Measurement) -> Measurement:
        poses = ("from_", "to") if isinstance(m, Odometry) else () if isinstance(m, Survey) else ("pose",)
        return replace(m, t=m.t + self._at_s, **{name: getattr(m, name) + self._offset for name in poses})


class Reading(NamedTuple):
    """What an answer is judged by."""

    auditor: Auditor
    acknowledgements: dict[int, Floats]
    ends: Mapping[int, int] = MappingProxyType({})  # See `Claims.lack`.


class MixUp:
    """From the swap on, robot 0 is fed the last robot's drive."""

    def __init__(self, fleet: VirtualFleet, drive: NewDrive) -> None:
        self._fleet, self._new, self._drive = fleet, max(fleet.hosts), drive
        self._disk = type(fleet.hosts[0].disk)()
        self.kept = 0  # How many measurements the two logs share.
        self.misread: dict[int, Ints] = {}  # By owner: closures that only the second drive can have judged.
        self._receipts = 0
        self._log: list[Measurement] = []
        self._auditor = Auditor(cache(partial(_log_of, cast(Source, self))))
        fleet.kill(self._new)
        if drive.disk != "empty":
            fleet.at(drive.backup_s, self._back_up)
        fleet.at(drive.at_s, self._swap)
        fleet.at(drive.renamed_s, self._rename)

    def measurements(self, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
        return self._fleet.source.measurements(robot, first_seq) if robot else iter(self._log[first_seq:])

    def _back_up(self) -> None:
        if self._drive.disk == "stopped":
            self._fleet.kill(0)
        self._disk = self._fleet.backup(0)
        self._fleet.restart(0)

    def _swap(self) -> None:
        fleet, host = self._fleet, self._fleet.hosts[0]
        self.misread = self._strangers_closures()
        fleet.restore(0, self._disk)
        self.kept, self._receipts = host.feed.acknowledged + 1, len(host.acknowledgements)
        first, second = (list(fleet.source.measurements(robot)) for robot in (0, self._new))
        self._log = _numbered(first[: self.kept] + second)
        host.feed = Feed(cast(Source, self), 0)
        host.feed.rewind(self.kept - 1)
        fleet.restart(0)

    def _strangers_closures(self) -> dict[int, Ints]:
        """By the robots that the first drive never heard of, to pose ids that the second drive has too."""
        fleet = self._fleet
        steps = (m for m in fleet.source.measurements(self._new) if isinstance(m, Odometry))
        poses = {pose for m in steps for pose in (m.from_, m.to)}

        def to_either(owner: int) -> list[int]:
            closures = (m for m in fleet.source.measurements(owner) if isinstance(m, Closure))
            return [m.seq for m in closures if m.peer == 0 and m.peer_pose in poses]

        strangers = fleet.hosts.keys() - fleet.engine(0).evidence().included.keys()
        return {owner: ranges_of(seqs) for owner in strangers if (seqs := to_either(owner))}

    def knows_of_both(self, robot: int) -> bool:
        """Whether it says that it has dropped a drive."""
        return bool(self._fleet.status(robot).engine.get("outcasts"))

    def lingers_on(self, robot: int) -> bool:
        """Whether it still answers by the second log, and rightly. It may do so while it is on standby."""
        fleet, lasts = self._fleet, lasts_of(self._fleet.engine(robot).evidence())
        is_early = 0 <= fleet.now_s - self._drive.renamed_s <= SETTLE_LIMIT_S
        if not (is_early and self._new not in lasts and self.kept <= lasts.get(0, -1) < len(self._log)):
            return False
        finding = self._auditor.examine(fleet.snapshot(robot))
        return finding.compared and finding.near and finding.smallest_ratio >= 1

    def _rename(self) -> None:
        fleet, receipts = self._fleet, self._fleet.hosts[0].acknowledgements
        try:
            renamed = fleet.rename(0, self._new)
        except InputError:  # It has yet to hear of its first drive.
            renamed = fleet.rename(0, self._new, self.kept)
        assert renamed.first == self.kept, f"the new id starts at seq {renamed.first}, not at {self.kept}"
        fleet.hosts[self._new].acknowledgements = [
            (t, seq - self.kept) for t, seq in receipts[self._receipts :]
        ]
        del receipts[self._receipts :]
        fleet.restart(self._new)

    def readings(self, robot: int, first: Auditor) -> Iterator[Reading]:
        """An answer may have either log under robot 0's id, until its robot hears of both. It never mixes.

        `first` is the source's auditor. A robot that has dropped the second drive owes none of it.
        """
        fleet, last = self._fleet, lasts_of(self._fleet.engine(robot).evidence()).get(0, -1)
        receipts = fleet.acknowledgements()
        before, after = np.split(receipts[0], [self._receipts - 1])  # The swap itself has a row.
        if last < len(_log_of(fleet.source, 0)) or last >= len(self._log):
            ends = {0: self.kept - 1} if self.knows_of_both(robot) else {}
            yield Reading(first, receipts | {0: before}, ends)
        if last < len(self._log):
            moved = receipts[self._new] + [0, self.kept]
            rows = np.vstack([np.minimum(before, [np.inf, self.kept - 1]), after, moved])
            yield Reading(self._auditor, receipts | {0: rows})


def _log_of(source: Source, robot: int) -> list[Measurement]:
    return list(source.measurements(robot))


def _numbered(log: Sequence[Measurement]) -> list[Measurement]:
    return [replace(m, seq=seq) for seq, m in enumerate(log)]
