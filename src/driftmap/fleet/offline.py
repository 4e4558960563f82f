"""Starts a robot on a copy of its disk, in virtual time, to ask it what it believes."""

import secrets
import sqlite3
import tempfile
from collections.abc import Iterator, Mapping, Sequence
from contextlib import ExitStack, closing, contextmanager
from pathlib import Path

from driftmap.engines.registry import engine_named
from driftmap.fleet.folder import copy_disk
from driftmap.robot.inline import InlineRobot
from driftmap.robot.sqlite_disk import ARCHIVE_FILE, LOG_FILE, MARK_FILE, NOTES_FILE, SPARES_FILE, SqliteDisk
from driftmap.system import databases

SETTLE_S = 30.0
_CALM_S = (
    3.0  # For which robots that meet must stay settled, since each is settled before it hears the other.
)
_TICK_S = 0.01
# Each file tells only of what the later ones already have, so a running robot's are copied in this order.
_FILES = MARK_FILE, ARCHIVE_FILE, SPARES_FILE, NOTES_FILE, LOG_FILE


@contextmanager
def copy_of(folder: Path, names: Sequence[str] = _FILES) -> Iterator[Path]:
    """SQLite writes beside a database even to read it, and the folder may be read-only or someone else's."""
    with tempfile.TemporaryDirectory(prefix="driftmap-") as scratch:
        for name in names:
            if not (databases.beside(folder / name, "-shm").exists() and _backed_up(folder / name, scratch)):
                copy_disk(folder, Path(scratch), [name])
        yield Path(scratch)


def _backed_up(file: Path, folder: str) -> bool:
    """Copies a database that may be in use, as of one moment. A damaged one is for its robot to judge."""
    target = Path(folder, file.name)
    try:
        with (
            closing(databases.connect(file, "mode=ro&readonly_shm=1")) as live,
            closing(sqlite3.connect(target)) as copy,
        ):
            live.backup(copy)
    except databases.ERRORS:
        databases.remove(target)
        return False
    return True


@contextmanager
def started(disks: Mapping[int, Path], engine: str) -> Iterator[dict[int, InlineRobot]]:
    """The robots of those copies, once they have settled with each other alone in reach."""
    with ExitStack() as stack:
        robots = {}
        for robot, folder in disks.items():
            disk = stack.enter_context(closing(SqliteDisk(folder, robot)))
            robots[robot] = InlineRobot(robot, secrets.randbits(32), disk, engine_named(engine))
        _settle(robots)
        yield robots


def _settle(robots: Mapping[int, InlineRobot]) -> None:
    now_s, busy_s, calm_s = 0.0, 0.0, _CALM_S * (len(robots) > 1)
    while now_s < SETTLE_S:
        if any(each.engine.progress().state != "settled" for each in robots.values()):
            busy_s = now_s
        elif now_s >= busy_s + calm_s:
            return
        now_s = max(now_s + _TICK_S, min(SETTLE_S, *(each.wake_s for each in robots.values())))
        for sender, each in robots.items():
            for recipient, datagram in each.poll(now_s):
                for hearer in robots.keys() - {sender}:
                    if recipient in (None, hearer):
                        robots[hearer].receive(datagram, now_s)
