"""A disk that ends its robot's process in the middle of a call."""

from collections.abc import Mapping
from typing import Literal, get_args

from driftmap.exchange.storage.sums import Difference
from driftmap.robot.disk import Entry, MemoryDisk
from driftmap.virtual.fleet import Crash

# With a plain kill between calls, these are all the points that differ in what the disk or a peer has seen.
Point = Literal["before_append", "before_sync", "before_acknowledging", "before_notes", "before_publishing"]
SumPoint = Literal["before_syncing_term", "before_sending_term", "before_syncing_sum", "before_sending_sum"]
POINTS: tuple[Point, ...] = get_args(Point)
SUM_POINTS: tuple[SumPoint, ...] = get_args(SumPoint)


class TrapDisk(MemoryDisk):
    """Once armed, it raises `Crash` the next time that the robot reaches the point."""

    trap: tuple[Point | SumPoint, Crash] | None = None

    def append(self, entry: Entry) -> None:
        self._reach("before_append")
        super().append(entry)

    def sync(self) -> None:
        self._reach("before_sync")
        super().sync()
        self._reach("before_acknowledging")

    def write_notes(self, notes: Mapping[bytes, bytes | None], sync: bool = False) -> bool:
        self._reach("before_notes")
        if sync:
            self._reach("before_syncing_term")
        is_written = super().write_notes(notes, sync)
        self._reach("before_publishing")
        if sync:
            self._reach("before_sending_term")
        return is_written

    def synced_version(self, name: int) -> int:
        """Of that sum: the one that a power loss now would leave."""
        return self._flushed_archive.sums.versions.get(name, 0)

    def _secure(self, differences: list[Difference]) -> bool:
        self._reach("before_syncing_sum")
        secured = super()._secure(differences)
        self._reach("before_sending_sum")
        return secured

    def _reach(self, point: Point | SumPoint) -> None:
        if self.trap and self.trap[0] == point:
            crash, self.trap = self.trap[1], None
            raise crash
