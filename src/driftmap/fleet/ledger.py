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


class Entries(msgspec.Struct):
    used: dict[int, int] = {}
    rewound: bool = False  # A log went back, so it may now differ from what its robot has shared.


def entries_in(folder: RunFolder) -> Entries | None:
    """None if they are not known."""
    try:
        return msgspec.json.decode(folder.ledger.read_bytes(), type=Entries)
    except (OSError, msgspec.DecodeError):
        return None


class Ledger:
    """Open it before any robot starts, and close it once they have all ended."""

    def __init__(self, folder: RunFolder, robots: Iterable[int]) -> None:
        self._folder, self._robots = folder, list(robots)
        self._entries: Entries | None = None

    def open(self) -> None:
        self._entries = entries_in(self._folder)
        self.note(*self._robots)
        self._folder.ledger.unlink(missing_ok=True)
        sync_path(self._folder.path)

    def note(self, *robots: int) -> None:
        """Call it whenever one starts or ends, since its disk may be changed in between."""
        if (entries := self._entries) is None:
            return
        for robot in robots:
            with contextlib.suppress(OSError):
                held, used = marked_in(self._folder.disk(robot)) + 1, entries.used.get(robot, 0)
                entries.used[robot] = max(held, used)
                entries.rewound |= held < used

    async def follow(self) -> None:
        """For disks that vanish under a running robot."""
        while True:
            self.note(*self._robots)
            await asyncio.sleep(PERIOD_S)

    def close(self) -> None:
        self.note(*self._robots)
        with contextlib.suppress(OSError):
            if self._entries is not None:
                write_json(self._folder.ledger, self._entries, durable=True)
