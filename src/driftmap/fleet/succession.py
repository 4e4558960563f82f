"""From the folder of one shift to that of the next, which may be the same folder.

`earlier/` gets a copy of every log as it stands, for the audit and for a robot that loses its disk. So the
new folder needs nothing from the old one afterwards.
"""

import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import msgspec

from driftmap.fleet.folder import RunFolder
from driftmap.fleet.shifts import Earlier, FurtherShift, Past, today
from driftmap.model.errors import InputError
from driftmap.model.source import Source, Truth
from driftmap.robot.admission import MAX_ID, Admitted
from driftmap.robot.sqlite_disk import LOG_FILE, read_batches
from driftmap.system.cores import core_count, in_parallel
from driftmap.system.files import sync_path
from driftmap.world import Shift

_SUMMARY = "shifts.msgpack"
_RESULTS = (
    "report.json",
    "report.html",
    "map.g2o",
    "answers",
    "input",
    "run.json",
)  # The manifest goes last.


def kept_earlier(folder: RunFolder) -> Earlier:
    """The shifts before the one in this folder."""
    try:
        return msgspec.msgpack.decode((folder.earlier / _SUMMARY).read_bytes(), type=Earlier)
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"the record of the earlier shifts in {folder.earlier} is lost: {error}") from None


def shifts_in(folder: RunFolder, source: Source) -> Earlier:
    """The shifts up to and including this folder's, whose input was `source`. The disks are what counts."""
    before = source.earlier if isinstance(source, FurtherShift) else Earlier(0, {}, 0.0, 0.0, None, [], None)

    def read(robot: int) -> tuple[Past, float, float]:
        admitted, count, end_t, stored_s = Admitted(robot), 0, 0.0, 0.0
        for measurements, stored_s in read_batches(folder.disk(robot)):  # noqa: B007
            admitted.admit(measurements)
            count, end_t = count + len(measurements), max(end_t, measurements[-1].t)
        past = before.robots.get(robot) or Past()
        if count < past.measurements or (not count and not (folder.disk(robot) / LOG_FILE).exists()):
            raise InputError(
                f"robot {robot} has lost its disk in {folder.path}, but its peers may hold its evidence"
            )
        newest = -1 if admitted.newest_pose is None else admitted.newest_pose
        shift_seqs = (*past.shift_seqs, *[past.measurements] * (before.shifts + 1 - len(past.shift_seqs)))
        return Past(count, admitted.count_poses(0, MAX_ID), newest + 1, shift_seqs), end_t, stored_s

    robots = sorted({*source.robots, *before.robots})
    with _stopped(folder):
        pasts, ends_t, stored_s = zip(*in_parallel(read, robots, core_count()), strict=True)
    logs = dict(zip(robots, pasts, strict=True))
    seeds, mine = before.seeds, before.mine
    if isinstance(shift := today(source), Shift):
        scenario = shift.scenario
        seeds = [*seeds, scenario.seed]
        mine = scenario.seed if scenario.mine.seed is None else scenario.mine.seed, scenario.length_m
    return Earlier(before.shifts + 1, logs, max(ends_t), max(stored_s), _truth_of(source, logs), seeds, mine)


def _truth_of(source: Source, logs: dict[int, Past]) -> Truth | None:
    """A robot at a time, as a whole fleet's poses may not fit in memory."""
    if (truth := source.truth([])) is None:
        return None
    false = (entry for robot in logs for entry in (source.truth([robot]) or truth).false)
    return msgspec.structs.replace(truth, false=[(r, seq) for r, seq in false if seq < logs[r].measurements])


@contextmanager
def _stopped(folder: RunFolder) -> Iterator[None]:
    lock = folder.lock(f"the fleet in {folder.path} is still running; stop it before its next shift")
    try:
        yield
    finally:
        os.close(lock)


def copy_disks(earlier: Earlier, before: RunFolder, folder: RunFolder) -> None:
    """Into an empty folder. `before` stays as it is."""
    with _stopped(before):
        for robot in earlier.robots:
            _copy(before.disk(robot), folder.disk(robot), "*")
    _keep_logs(earlier, folder, folder.earlier)


def make_way(earlier: Earlier, folder: RunFolder) -> None:
    """For a shift in the same folder: the last one's results move to `shifts/N`, and the disks stay."""
    partial = folder.earlier.with_suffix(".partial")
    _keep_logs(earlier, folder, partial)
    shelf = folder.path / "shifts" / str(earlier.shifts)
    shelf.mkdir(parents=True, exist_ok=True)
    for name in _RESULTS[:-1]:
        if (folder.path / name).exists():
            (folder.path / name).replace(shelf / name)
    shutil.copyfile(folder.manifest, shelf / folder.manifest.name)
    folder.clear(but=("robots", "logs", "shifts", partial.name, folder.manifest.name))
    partial.replace(folder.earlier)


def _keep_logs(earlier: Earlier, folder: RunFolder, place: Path) -> None:
    shutil.rmtree(place, ignore_errors=True)
    for robot in earlier.robots:
        _copy(folder.disk(robot), place / str(robot), f"{LOG_FILE}*")
    (place / _SUMMARY).write_bytes(msgspec.msgpack.encode(earlier))
    for path in place / _SUMMARY, place:
        sync_path(path)


def _copy(disk: Path, to: Path, pattern: str) -> None:
    to.mkdir(parents=True)
    for file in disk.glob(pattern):
        if file.is_file() and not file.name.endswith("-shm"):
            sync_path(shutil.copyfile(file, to / file.name))
    sync_path(to)
