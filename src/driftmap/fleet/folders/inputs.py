"""`input/`: a run's copy of its input, and whether an input is still the one that a run began with."""

import contextlib
import itertools
import math
import os
import shutil
import zlib
from collections.abc import Collection, Iterable, Iterator
from pathlib import Path

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from driftmap.fleet.folder import RunFolder, write_json
from driftmap.fleet.folders.ledger import entries_in
from driftmap.fleet.folders.shifts import FurtherShift, earlier_seqs, today
from driftmap.fleet.plan import Plan
from driftmap.formats.bags.files import write_ahead_file
from driftmap.formats.g2o import truths_beside
from driftmap.model.errors import InputError
from driftmap.model.measurements import Measurement, Sighting, Survey
from driftmap.model.source import Source
from driftmap.robot.sqlite_disk import marked_in, read_log
from driftmap.system.cores import core_count, in_parallel
from driftmap.world import Scenario, Shift

MAX_COPY_BYTES = 1 << 30  # A larger input is named, not copied.
_COMPARED = 100  # Measurements in a row.
_NEAR = 0.03  # In metres, or radians.


def save_input(draft: RunFolder, plan: Plan, source: Source) -> tuple[str | None, bool]:
    """Where the input is, seen from the run's folder, and whether that file has every setting in it."""
    if plan.input is None:
        return None, False
    if isinstance(source, Shift):
        draft.input.mkdir()
        scenario = msgspec.json.decode(source.scenario_json())
        if centre_lines := source.scenario.mine.centre_lines:
            name = "centre_lines.geojson" + ".gz" * (Path(centre_lines).suffix.lower() == ".gz")
            shutil.copyfile(centre_lines, draft.input / name)
            scenario["mine"]["centre_lines"] = name
        write_json(draft.input / "scenario.json", scenario)
        return "input/scenario.json", True
    given = Path(plan.input).absolute()
    original = given.resolve() if given.is_dir() else given
    if draft.path.resolve().is_relative_to(original):
        return str(original), False
    beside = list(filter(Path.is_file, (original, write_ahead_file(original), *truths_beside(original))))
    files = list(_files_in(original, draft.path.resolve())) if original.is_dir() else beside
    if sum(file.stat().st_size for file in files) > MAX_COPY_BYTES:
        return str(original), False
    for file in files:
        copy = draft.input / file.relative_to(original.parent)
        copy.parent.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(file, copy)
    return f"input/{original.name}", False


def _files_in(folder: Path, *inside: Path) -> Iterator[Path]:
    """Through links too, as the readers go, but not to a folder that holds one of `inside`."""
    for path in filter(lambda path: os.access(path, os.R_OK), folder.iterdir()):
        if path.is_file():
            yield path
        elif path.is_dir() and not any(
            each.is_relative_to(path.resolve()) for each in (*inside, folder.resolve())
        ):
            yield from _files_in(path, *inside, folder.resolve())


def is_same_day(one: Source, other: Source) -> bool:
    most = _compared_of(one, other.scenario_json() if isinstance(other, Shift) else b"")
    return (list(one.robots), one.duration_s) == (list(other.robots), other.duration_s) and all(
        _agree(_ended(one, robot), _ended(other, robot), most) for robot in one.robots
    )


def _ended(source: Source, robot: int) -> Iterator[Measurement | None]:
    return itertools.chain(source.measurements(robot), [None])


def lacks_what_was_fed(source: Source, kept: Source, folder: RunFolder) -> bool:
    """Whether the `kept` copy has measurements that a robot took in, and the `source` has no longer.

    A disk may have been lost since. Without a ledger, any that have been cut off may have been fed.
    """
    entries = entries_in(folder)

    def lacks(robot: int) -> bool:
        held = marked_in(folder.disk(robot)) + 1
        used, first = max(held, entries.used.get(robot, 0)) if entries else math.inf, max(held - 1, 0)
        given = source.measurements(robot, first) if robot in source.robots else iter(())
        for old in itertools.takewhile(lambda old: old.seq < used, kept.measurements(robot, first)):
            if (new := next(given, None)) is None:
                return True
            if not _agree([old], [new], None):  # Unless it is known to have been fed, that is a correction.
                return held <= old.seq and entries is not None
        return False

    return any(map(lacks, kept.robots))


def has_fed(source: Source, folder: RunFolder) -> bool:
    """Whether the logs in that folder are as the input has them, so that its rest can follow."""
    kept = folder.input / "scenario.json"
    most = _compared_of(source, kept.read_bytes() if kept.is_file() else b"")

    def has_fed_robot(robot: int) -> bool:
        disk = folder.disk(robot)
        try:
            firsts = {0, max(marked_in(disk) - most // 2, 0) if most else 0}
            return all(_agree(read_log(disk, at), source.measurements(robot, at), most) for at in firsts)
        except (InputError, OSError):  # It is for the robot to say what is wrong with its disk.
            return True

    return all(list(in_parallel(has_fed_robot, source.robots, core_count())))


def fed_later_s(source: Source, folder: RunFolder) -> set[float]:
    """How much later the logs in that folder date a measurement than the input does, to a millisecond."""
    found = set[float]()
    for robot in source.robots:
        first = earlier_seqs(source, robot)
        first += bool(first)  # That one may be a `start` that is no part of the input.
        with contextlib.suppress(InputError, OSError):
            old = next(read_log(folder.disk(robot), first), None)
            if old and (new := next(source.measurements(robot, first), None)) and _agree([old], [new], None):
                by_s = round(old.t - new.t, 6)
                if all(abs(by_s - each) > 1e-3 for each in found):
                    found.add(by_s)
    return found


def replaces_a_robot(source: Source, folder: RunFolder, added: Collection[int]) -> bool:
    """Whether the input has a new robot, and lacks one that it fed, whose evidence the fleet still has."""
    entries = entries_in(folder)  # Without them, an empty disk may have been wiped.
    here = {int(disk.name) for disk in folder.disks() if disk.name.isdecimal()}
    here = here.union(entries.used if entries else ()).difference(added)
    gone = here.difference(source.robots)
    was_fed = (not entries or entries.used.get(r) or marked_in(folder.disk(r)) >= 0 for r in gone)
    return not here.issuperset(source.robots) and any(was_fed)


def fingerprint_of(source: Source) -> int:
    """Machines that have different copies of an input differ in it. It allows for their rounding."""
    if isinstance(source, FurtherShift):
        return fingerprint_of(source.today) ^ zlib.crc32(msgspec.msgpack.encode(source.earlier.robots))
    if isinstance(source, Shift):
        return zlib.crc32(
            _settings_in(source.scenario_json()) + _in_centimetres(np.vstack(source.centre_lines()))
        )
    begun = (m for robot in source.robots for m in itertools.islice(source.measurements(robot), _COMPARED))
    return zlib.crc32(_in_centimetres([value for m in begun for value in getattr(m, "value", ())]))


def _in_centimetres(values: ArrayLike) -> bytes:
    return (np.asarray(values).round(2) + 0.0).astype("<f8").tobytes()  # The sum unsigns a zero.


def has_nearly_fed(source: Source, folder: RunFolder) -> bool:
    """Whether each log ends on sightings that the input has too, to within a few centimetres."""

    def is_near(a: Measurement, b: Measurement) -> bool:
        if isinstance(a, Sighting) and isinstance(b, Sighting):
            return a.landmark == b.landmark and math.dist(a.value, b.value) < _NEAR
        return type(a) is type(b)

    def ends_alike(robot: int) -> bool:
        first = max(marked_in(disk := folder.disk(robot)) - _COMPARED, 0)
        return all(map(is_near, read_log(disk, first), source.measurements(robot, first)))

    with contextlib.suppress(InputError, OSError):
        return all(map(ends_alike, source.robots))
    return False


def _settings_in(scenario: bytes) -> bytes:
    """With the defaults of those that have been added since it was written."""
    settings = msgspec.to_builtins(msgspec.json.decode(scenario, type=Scenario))
    settings["mine"]["centre_lines"] = None  # Its path may differ.
    return msgspec.json.encode(settings)


def _compared_of(source: Source, scenario: bytes) -> int | None:
    """All of it, unless it is generated from that very scenario."""
    with contextlib.suppress(msgspec.DecodeError, LookupError):
        if isinstance(day := today(source), Shift) and _settings_in(day.scenario_json()) == _settings_in(
            scenario
        ):
            return _COMPARED
    return None


def _agree(one: Iterable[Measurement | None], other: Iterable[Measurement | None], most: int | None) -> bool:
    """In so many measurements, not counting surveys, which are the same every day."""
    count = 0
    for a, b in zip(one, other, strict=False):
        # Releases differ in how they count a recording's times, and no belief depends on those.
        if a != b and not (a and b and msgspec.structs.replace(a, t=b.t) == b):
            return False
        if (count := count + (not isinstance(a, Survey))) == most:
            break
    return True
