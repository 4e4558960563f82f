"""`run.json` and `input/`: what a run's folder holds so that the run can be repeated or resumed."""

import importlib.metadata
import os
import shlex
import shutil
import time
from pathlib import Path

import msgspec

from driftmap.fleet.folder import RunFolder, write_json
from driftmap.fleet.plan import Plan
from driftmap.model.errors import InputError
from driftmap.model.source import Source
from driftmap.world import Shift, scenario_names

MAX_COPY_BYTES = 1 << 30  # A larger input is named, not copied.


class _Contents(msgspec.Struct, kw_only=True):
    driftmap: str  # The version.
    repeat: str  # A command, to be given in the run's folder.
    plan: Plan
    index: int
    started_at: float | None = None  # The wall-clock time at which the shift began.
    finished: bool = False


class Manifest:
    """Claims a folder for a run: an unused one, one that may be overwritten, or the run's own to resume."""

    def __init__(self, folder: RunFolder, plan: Plan, index: int, source: Source, overwrite: bool) -> None:
        self._folder = folder
        earlier = self._earlier_run()
        if earlier and earlier.started_at is not None and not overwrite:
            self._resume(earlier, plan, index)
            return
        if plan.input and plan.input not in scenario_names() and folder.owns(Path(plan.input)):
            raise InputError(f"{plan.input} is part of the run that would be overwritten; change --out")
        folder.clear()
        self._contents = _Contents(
            driftmap=importlib.metadata.version("driftmap"), repeat="", plan=plan, index=index
        )
        self._write()  # First, so that whatever else comes to be here is known to be a run's.
        self._contents.repeat = _repeat_command(plan, *_save_input(folder, plan, source))
        self._write()

    def elapsed_s(self) -> float | None:
        """Where the shift stands by the wall clock; None if it has not begun."""
        started_at = self._contents.started_at
        return None if started_at is None else max(time.time() - started_at, 0.0)

    def note_start(self, elapsed_s: float) -> None:
        self._contents.started_at = time.time() - elapsed_s
        self._write()

    def note_finish(self) -> None:
        self._contents.finished = True
        self._write()

    def _earlier_run(self) -> _Contents | None:
        if not (occupants := self._folder.occupants()):
            return None
        try:
            return msgspec.json.decode(self._folder.manifest.read_bytes(), type=_Contents)
        except (OSError, msgspec.DecodeError):
            path = self._folder.path
            raise InputError(
                f"{path} holds {occupants[0]}, which no run of driftmap left; change --out"
            ) from None

    def _resume(self, earlier: _Contents, plan: Plan, index: int) -> None:
        """Robots go on from their disks, unless that would spoil a run's timing or mix two fleets."""
        same = earlier.plan.fingerprint == plan.fingerprint and earlier.index == index
        resumable = plan.settle_s is None or len(plan.hosts) > 1
        if earlier.finished or not (same and resumable):
            raise InputError(f"{self._folder.path} holds an earlier run; change --out, or add --overwrite")
        self._contents = earlier
        self._folder.fleet.unlink(missing_ok=True)
        shutil.rmtree(self._folder.samples, ignore_errors=True)

    def _write(self) -> None:
        write_json(self._folder.manifest, self._contents, durable=True)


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
        for file in (original, original.with_name(f"{original.stem}_nodes_groundTruth.dat")):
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
    options["real-time"] = plan.real_time_s or None
    for name, value in {**options, "robots": None if complete else plan.robots}.items():
        if value is not None:
            words += [f"--{name}", str(value)]
    if not complete:
        words += [f"--set={key}={value}" for key, value in plan.overrides.items()]
    return shlex.join(words)
