"""How many `seq`s each robot has used, which its own disk forgets if it is emptied or restored.

The file is there only while the fleet is stopped, and only if every start before ended in order. So whoever
finds it can trust it, and whoever doesn't must ask the robots what they hold.
"""

import asyncio
import contextlib
from collections.abc import Iterable

import msgspec

from driftmap.fleet.folder import RunFolder, write_json
from driftmap.robot.sqlite_disk import marked_in
from driftmap.system.files import sync_path

PERIOD_S = 1.0


def used_in(folder: RunFolder) -> dict[int, int] | None:
    """By robot, since the shift in that folder began; None if it is not known."""
    try:
        return msgspec.json.decode(folder.ledger.read_bytes(), type=dict[int, int])
    except (OSError, msgspec.DecodeError):
        return None


class Ledger:
    """Open it before any robot starts, and close it once they have all ended."""

    def __init__(self, folder: RunFolder, robots: Iterable[int]) -> None:
        self._folder, self._robots = folder, list(robots)
        self._used: dict[int, int] | None = None

    def open(self) -> None:
        self._used = used_in(self._folder)
        self._folder.ledger.unlink(missing_ok=True)
        sync_path(self._folder.path)

    def note(self, *robots: int) -> None:
        """Call it whenever one ends, since its disk may be changed next."""
        for robot in robots:
            with contextlib.suppress(OSError):
                if self._used is not None:
                    self._used[robot] = max(self._used.get(robot, 0), marked_in(self._folder.disk(robot)) + 1)

    async def follow(self) -> None:
        """For disks that vanish under a running robot."""
        while True:
            self.note(*self._robots)
            await asyncio.sleep(PERIOD_S)

    def close(self) -> None:
        self.note(*self._robots)
        with contextlib.suppress(OSError):
            if self._used is not None:
                write_json(self._folder.ledger, self._used, durable=True)
