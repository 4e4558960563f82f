"""What a machine's robots have acknowledged, on its disk: the seats hear of it only at the next roll call."""

import contextlib
import os
from collections.abc import Iterable
from pathlib import Path

from driftmap.fleet.folder import RECEIPT_BYTES
from driftmap.system.files import sync_path


class Receipts:
    """A file for each robot, with its last `seq`. A receipt counts once it is there."""

    def __init__(self, path: Path) -> None:
        self._path = path

    def open(self) -> dict[int, int] | None:
        """Those of this machine's earlier starts; None if there is no trace of any, or one is unreadable."""
        try:
            files = (file for file in self._path.iterdir() if file.name.isdecimal() and file.is_file())
            return {int(file.name): int(file.read_bytes() or -1) for file in files}
        except (OSError, ValueError):
            with contextlib.suppress(OSError):
                self._path.mkdir(exist_ok=True)
                sync_path(self._path.parent)
            return None

    def keep(self, robot: int, seq: int) -> None:
        """On a full disk the feed goes on, and the seats are the only witness."""
        file = self._path / str(robot)
        with contextlib.suppress(OSError):
            is_new = not file.exists()
            with open(os.open(file, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o666), "wb", buffering=0) as kept:
                kept.write(b"%*d" % (RECEIPT_BYTES, seq))
            if is_new:
                sync_path(self._path)

    def forget(self, robots: Iterable[int]) -> None:
        """A robot that is wiped on purpose owes nothing."""
        for robot in robots:
            self.keep(robot, -1)
