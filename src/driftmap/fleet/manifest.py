"""`run.json` and `input/`: what a run's folder holds so that the run can be repeated or resumed."""

import contextlib
import importlib.metadata
import os
import shlex
import shutil
import time
from pathlib import Path

import msgspec

from driftmap.fleet.folder import RunFolder, fleet_id_at, write_json
from driftmap.fleet.plan import Plan
from driftmap.fleet.roll import SEATS
from driftmap.fleet.roster import Roster, claim_of, new_name
from driftmap.fleet.shifts import FurtherShift, today
from driftmap.fleet.succession import copy_disks, kept_earlier, make_way, shifts_in
from driftmap.formats.text import plain_name
from driftmap.model.errors import InputError
from driftmap.model.source import Source
from driftmap.robot.sqlite_disk import read_log
from driftmap.world import Shift, scenario_names

MAX_COPY_BYTES = 1 << 30  # A larger input is named, not copied.


class _Contents(msgspec.Struct, kw_only=True):
    driftmap: str  # The version.
    repeat: str  # A command, to be given in the run's folder.
    plan: Plan
    index: int
    started_at: float | None = None  # The wall-clock time at which the shift began.
    finished: bool = False
    machines: dict[int, str] = {}  # The fleet's `Roster`.


class Manifest:
    """Claims a folder for a run: an unused one, one that may be overwritten, or the run's own to resume."""

    def __init__(self, folder: RunFolder, plan: Plan, index: int, source: Source, overwrite: bool) -> None:
        self._folder = folder
        earlier = _run_in(folder)
        in_place = plan.after == str(folder.path.resolve())
        self.resumed = bool(earlier and not overwrite and _resumes(earlier, plan, index, folder))
        self.has_disks = self.resumed or plan.after is not None
        if earlier and self.resumed:
            self._contents = earlier
            folder.withdraw_fleet()
            shutil.rmtree(folder.samples, ignore_errors=True)
            return
        if earlier and (_has_begun(earlier, folder) or earlier.plan.after) and not (overwrite or in_place):
            raise InputError(f"{folder.path} holds an earlier run; change --out, or add --overwrite")
        if earlier:
            _require_stopped_elsewhere(earlier, folder)
        if plan.input and plan.input not in scenario_names() and folder.owns(Path(plan.input)):
            raise InputError(f"{plan.input} is part of the run that would be overwritten; change --out")
        if plan.after and not in_place and folder.owns(Path(plan.after)):
            raise InputError(f"{plan.after} is part of the run that would be overwritten; change --out")
        if isinstance(source, FurtherShift) and in_place:
            make_way(source.earlier, folder)
        else:
            folder.clear()
        self._contents = _Contents(
            driftmap=importlib.metadata.version("driftmap"), repeat="", plan=plan, index=index
        )
        if earlier and earlier.machines:  # Or it could claim its place in the fleet that it has deleted.
            self._contents.machines = {index: new_name(claim_of(folder.path))}
        self._write()  # First, so that whatever else comes to be here is known to be a run's.
        self._contents.repeat = _repeat_command(plan, *_save_input(folder, plan, today(source)))
        if isinstance(source, FurtherShift) and plan.after and not in_place:
            copy_disks(source.earlier, RunFolder(Path(plan.after)), folder)
        self._write()

    def elapsed_s(self) -> float | None:
        """Where the shift stands by the wall clock; None if it has not begun."""
        started_at = self._contents.started_at
        return None if started_at is None else max(time.time() - started_at, 0.0)

    def note_start(self, elapsed_s: float) -> None:
        self._contents.started_at = time.time() - elapsed_s
        self._try_write()

    def roster(self) -> Roster:
        def keep(names: dict[int, str]) -> None:
            self._contents.machines = names
            self._try_write()

        return Roster(self._contents.index, claim_of(self._folder.path), self._contents.machines, keep)

    def note_finish(self) -> None:
        self._contents.finished = True
        self._write()

    def _write(self) -> None:
        write_json(self._folder.manifest, self._contents, durable=True)

    def _try_write(self) -> None:
        """For what a fleet can resume without: on a full disk its robots must still start and answer."""
        with contextlib.suppress(OSError):
            self._write()


def _contents_of(folder: RunFolder) -> _Contents:
    try:
        return msgspec.json.decode(folder.manifest.read_bytes(), type=_Contents)
    except (OSError, msgspec.DecodeError):
        raise InputError(f"{folder.path} is not the folder of a run") from None


def kept_plan(folder: RunFolder) -> Plan:
    """The run's plan, on the folder's own copy of the input if it has one: the original may have changed."""
    contents = _contents_of(folder)
    if contents.plan.input is None or not contents.repeat:
        return contents.plan
    kept = folder.path / shlex.split(contents.repeat)[2]
    overrides = {} if kept == folder.input / "scenario.json" else contents.plan.overrides
    return msgspec.structs.replace(contents.plan, input=str(kept), overrides=overrides)


def finished_run(folder: RunFolder) -> tuple[Plan, int]:
    """The plan and this machine's index."""
    contents = _contents_of(folder)
    if not contents.finished:
        raise InputError(f"the run in {folder.path} did not finish")
    return contents.plan, contents.index


def _save_input(folder: RunFolder, plan: Plan, source: Source) -> tuple[str | None, bool]:
    """Where the input is, seen from the run's folder, and whether that file has every setting in it."""
    if plan.input is None:
        return None, False
    if isinstance(source, Shift):
        folder.input.mkdir()
        scenario = msgspec.json.decode(source.scenario_json())
        if centre_lines := source.scenario.mine.centre_lines:
            shutil.copyfile(centre_lines, folder.input / "centre_lines.geojson")
            scenario["mine"]["centre_lines"] = "centre_lines.geojson"
        write_json(folder.input / "scenario.json", scenario)
        return "input/scenario.json", True
    original = Path(plan.input).resolve()
    if folder.path.resolve().is_relative_to(original) or _size_bytes(original) > MAX_COPY_BYTES:
        return str(original), False
    folder.input.mkdir()
    if original.is_dir():
        for file in _files_in(original):
            copy = folder.input / original.name / file.relative_to(original)
            copy.parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(file, copy)
    else:
        for file in (original, original.with_name(f"{plain_name(original).stem}_nodes_groundTruth.dat")):
            if file.is_file():
                shutil.copyfile(file, folder.input / file.name)
    return f"input/{original.name}", False


def _files_in(path: Path) -> list[Path]:
    return [file for file in path.rglob("*") if file.is_file() and os.access(file, os.R_OK)]


def _size_bytes(path: Path) -> int:
    return sum(file.stat().st_size for file in (_files_in(path) if path.is_dir() else [path]))


def _repeat_command(plan: Plan, saved_input: str | None, complete: bool) -> str:
    words = [
        "driftmap",
        "up" if plan.settle_s is None else "run",
        *filter(None, [saved_input]),
        "--out",
        "again",
    ]
    options = {"engine": plan.engine, "speed": plan.speed, "settle": plan.settle_s, "seed": plan.seed}
    options |= {"real-time": plan.real_time_s or None, "from": plan.after}
    for name, value in {**options, "robots": None if complete else plan.robots}.items():
        if value is not None:
            words += [f"--{name}", str(value)]
    if not complete:
        words += [f"--set={key}={value}" for key, value in plan.overrides.items()]
    return shlex.join(words)


def _run_in(folder: RunFolder) -> _Contents | None:
    if not (occupants := folder.occupants()):
        return None
    try:
        return _contents_of(folder)
    except InputError:
        raise InputError(
            f"{folder.path} holds {occupants[0]}, which no run of driftmap left; change --out"
        ) from None


def _require_stopped_elsewhere(run: _Contents, folder: RunFolder) -> None:
    """A machine that returns to its fleet must not begin by deleting its share of it."""
    for index, host in enumerate(run.plan.hosts[:SEATS]):
        name = run.machines.get(index)
        if (
            name
            and index != run.index
            and fleet_id_at(f"http://{host}:{run.plan.base_port}").startswith(name)
        ):
            raise InputError(
                f"the fleet in {folder.path} is still running on {host}. Stop it there or, to join it again, "
                "leave out --overwrite"
            )


def _has_begun(run: _Contents, folder: RunFolder) -> bool:
    """Robots take posts before the shift's clock starts, and disks may have been put there by hand."""
    try:
        return run.started_at is not None or any(next(read_log(disk), None) for disk in folder.disks())
    except InputError:
        return True


def _resumes(earlier: _Contents, plan: Plan, index: int, folder: RunFolder) -> bool:
    """Robots go on from their disks, unless that would spoil a run's timing or mix two fleets."""
    same = earlier.plan.fingerprint == plan.fingerprint and earlier.index == index
    under_way = _has_begun(earlier, folder) and not earlier.finished
    return same and under_way and (plan.settle_s is None or len(plan.hosts) > 1)


def source_for(plan: Plan, folder: RunFolder, overwrite: bool) -> Source:
    """The input of a run that is about to claim this folder."""
    if plan.after is None:
        return plan.open()
    before = RunFolder(Path(plan.after))
    if overwrite and before.path == folder.path.resolve():
        raise InputError("--overwrite would delete the disks that --from goes on from; give another --out")
    if not overwrite and (run := _run_in(folder)) and _resumes(run, plan, 0, folder):
        return kept_source(folder)
    if len(_contents_of(before).plan.hosts) > 1:
        raise InputError(f"--from works on one machine only, and {before.path} is part of a fleet of several")
    source = FurtherShift(plan.open(), shifts_in(before, kept_source(before)), folder, plan.seed is not None)
    source.check(before)
    return source


def kept_source(folder: RunFolder) -> Source:
    """The input of the run in this folder, with the shifts before it."""
    plan = kept_plan(folder)
    source = plan.open()
    return source if plan.after is None else FurtherShift(source, kept_earlier(folder), folder, False)
