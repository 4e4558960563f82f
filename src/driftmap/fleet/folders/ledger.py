"""How far each robot's log has reached, which its own disk forgets if it is emptied, restored or swapped.

The file is there only while the fleet is stopped, and only if every start before ended in order. So whoever
finds it can trust it, and whoever doesn't must ask the robots what they hold. A second file outlasts a kill,
and has how far each log has been *seen* to reach, which may be less.
"""

import asyncio
import contextlib
import math
import threading
import zlib
from collections.abc import Collection, Iterable
from pathlib import Path
from typing import NamedTuple

import msgspec

from driftmap.fleet.folder import RunFolder, write_json
from driftmap.model.errors import InputError
from driftmap.robot.departures import departures_in
from driftmap.robot.sqlite_disk import marked_in, read_batches
from driftmap.system.files import sync_path

PERIOD_S = 1.0


class _Tip(NamedTuple):
    """The last measurement that was seen in a log."""

    seq: int
    stored_s: float
    digest: int


class Entries(msgspec.Struct):
    used: dict[int, int] = {}
    rewound: bool = False  # A log went back or was swapped, so it may differ from what its robot has shared.
    tips: dict[int, _Tip] = {}

    def is_swapped(self, robot: int, disk: Path) -> bool:
        """Whether that is another log than it was. One that is merely shorter shows in `used`."""
        return (tip := self.tips.get(robot)) is not None and _tip_at(disk, tip.seq) not in (None, tip)

    def vouch_for(self, robot: int, disk: Path) -> bool:
        """Whether the log there is known to hold nothing but what that robot has been working on.

        A folder that these entries never saw may be from a later shift, and hold its evidence with no log.
        So may one whose log has grown since.
        """
        is_empty = _tip_at(disk, 0) is None and (robot in self.used or not any(disk.glob("*")))
        is_known = is_empty or (robot in self.tips and _tip_at(disk, self.used.get(robot, 0)) is None)
        return is_known and not self.rewound and not self.is_swapped(robot, disk)

    def sure_tips(self) -> dict[int, _Tip]:
        """Those that are of the logs that were shared."""
        return {} if self.rewound else self.tips

    def strangers(self, folder: RunFolder) -> set[int]:
        """The robots whose logs plainly are not what they shared. Their archives may be another fleet's."""
        now = {robot: _tip_at(folder.disk(robot), tip.seq) for robot, tip in self.sure_tips().items()}
        return {robot for robot, tip in now.items() if tip and tip.digest != self.tips[robot].digest}


def _tip_at(disk: Path, seq: int) -> _Tip | None:
    """None if it can't be read."""
    with contextlib.suppress(InputError, OSError):
        for measurements, stored_s in read_batches(disk, seq):
            return _Tip(seq, stored_s, zlib.crc32(msgspec.json.encode(measurements[0])))
    return None


def entries_in(folder: RunFolder) -> Entries | None:
    """None if they are not known."""
    try:
        return msgspec.json.decode(folder.ledger.read_bytes(), type=Entries)
    except (OSError, msgspec.DecodeError):
        return None


def _seen_in(folder: RunFolder) -> dict[int, int]:
    try:
        return msgspec.json.decode(folder.seen.read_bytes(), type=dict[int, int])
    except (OSError, msgspec.DecodeError):
        return {}


def least_entries_in(folder: RunFolder) -> Entries:
    """As much as is known. A drive that has been renamed no longer counts under its old id."""
    entries = entries_in(folder) or Entries(_seen_in(folder), rewound=True)
    for disk in folder.disks():
        for gone in departures_in(disk) if disk.name.isdecimal() else ():
            if disk.name != str(gone.robot) and entries.used.get(gone.robot) == gone.end:
                entries.used[gone.robot], entries.rewound = gone.first, True
    return entries


class Ledger:
    """Open it before any robot starts, and close it once they have all ended."""

    def __init__(self, folder: RunFolder, robots: Collection[int]) -> None:
        """`robots` may grow."""
        self._folder, self._robots = folder, robots
        self._entries, self._is_whole = Entries(), False
        self._seen: dict[int, int] = {}  # As last written.
        self._writing = threading.Lock()

    def open(self) -> None:
        entries = entries_in(self._folder)
        self._entries, self._is_whole = entries or Entries(_seen_in(self._folder)), entries is not None
        self.note(*self._robots)
        self._folder.ledger.unlink(missing_ok=True)
        sync_path(self._folder.path)

    def stored_s(self) -> float:
        """When the newest measurement was stored, by its robot's time of day. A log may pass its mark."""
        times_s = [-math.inf]
        for disk in map(self._folder.disk, self._robots):
            with contextlib.suppress(InputError, OSError):
                times_s += (stored_s for _, stored_s in read_batches(disk, max(marked_in(disk), 0)))
        return max(times_s)

    def note(self, *robots: int) -> None:
        """Call it whenever one starts or ends, since its disk may be changed in between."""
        self._note_marks(entries := self._entries, robots)
        for robot in robots:
            entries.rewound |= entries.is_swapped(robot, disk := self._folder.disk(robot))
            if tip := _tip_at(disk, max(entries.used.get(robot, 0) - 1, 0)):
                entries.tips[robot] = tip

    def _note_marks(self, entries: Entries, robots: Iterable[int]) -> None:
        for robot in robots:
            with contextlib.suppress(OSError):
                held, used = marked_in(self._folder.disk(robot)) + 1, entries.used.get(robot, 0)
                entries.used[robot] = max(held, used)
                entries.rewound |= held < used

    async def follow(self) -> None:
        """For disks that vanish under a running robot."""
        while True:
            self._note_marks(self._entries, self._robots)
            await asyncio.to_thread(self._keep_seen, self._entries.used.copy())
            await asyncio.sleep(PERIOD_S)

    def _keep_seen(self, used: dict[int, int]) -> None:
        with self._writing, contextlib.suppress(OSError):
            if any(count > self._seen.get(robot, 0) for robot, count in used.items()):
                write_json(self._folder.seen, used)
                self._seen = used

    def close(self) -> None:
        self.note(*self._robots)
        self._keep_seen(self._entries.used.copy())
        with contextlib.suppress(OSError):
            if self._is_whole:
                write_json(self._folder.ledger, self._entries, durable=True)
