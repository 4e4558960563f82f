"""`run.json`: what a run's folder holds so that the run can be repeated or resumed."""

import contextlib
import importlib.metadata
import shlex
import time
from pathlib import Path

import msgspec

from driftmap.fleet.folder import RunFolder, write_json
from driftmap.fleet.inputs import has_fed
from driftmap.fleet.plan import Plan
from driftmap.fleet.roster import Roster, claim_of
from driftmap.fleet.shifts import Earlier, FurtherShift
from driftmap.fleet.succession import kept_earlier
from driftmap.formats.data_set import DataSet
from driftmap.formats.recording import About, about
from driftmap.model.errors import InputError
from driftmap.model.source import Source
from driftmap.world import Shift


class RefilledError(InputError):
    """An input that was too large to copy is no longer what the run was fed."""


class _Contents(msgspec.Struct, kw_only=True):
    driftmap: str  # The version.
    repeat: str  # A command, to be given in the run's folder.
    plan: Plan
    index: int
    started_at: float | None = None  # The wall-clock time at which the shift began.
    lead_s: float = 0.0  # How far its robots' time of day is ahead of that clock.
    finished: bool = False
    in_audit: bool = False  # It is finished, and its own audit has not ended.
    machines: dict[int, str] = {}  # The fleet's `Roster`.
    about: About | None = None  # Of an input that is named and not copied.


class Manifest:
    """That of the run in a folder. Raises `InputError` if there is none."""

    def __init__(self, folder: RunFolder) -> None:
        try:
            contents = msgspec.json.decode(folder.manifest.read_bytes(), type=_Contents)
        except (OSError, msgspec.DecodeError):
            raise InputError(f"{folder.path} is not the folder of a run") from None
        self._folder, self._contents = folder, contents
        self.plan, self.index, self.machines = contents.plan, contents.index, contents.machines
        self.about, self.in_audit = contents.about, contents.in_audit
        self.finished, self.lead_s, self.release = contents.finished, contents.lead_s, contents.driftmap

    @staticmethod
    def create(
        folder: RunFolder,
        plan: Plan,
        index: int,
        saved_input: str | None,
        complete: bool,
        machines: dict[int, str],
        day: Source | None = None,
    ) -> None:
        version, repeat = importlib.metadata.version("driftmap"), _repeat_command(plan, saved_input, complete)
        contents = _Contents(driftmap=version, repeat=repeat, plan=plan, index=index, machines=machines)
        if saved_input and Path(saved_input).is_absolute():
            contents.about = about(day)
        write_json(folder.manifest, contents)

    def kept_plan(self) -> Plan:
        """On the folder's own copy of the input if it has one: the original may have changed."""
        if self.plan.input is None or not self._contents.repeat:
            return self.plan
        kept = self._folder.path / shlex.split(self._contents.repeat)[2]
        overrides = {} if kept == self._folder.input / "scenario.json" else self.plan.overrides
        return msgspec.structs.replace(self.plan, input=str(kept), overrides=overrides)

    def elapsed_s(self) -> float | None:
        """Where the shift stands by the wall clock; None if it has not begun."""
        started_at = self._contents.started_at
        return None if started_at is None else max(time.time() - started_at, 0.0)

    def note_start(self, elapsed_s: float, lead_s: float) -> None:
        self._contents.started_at, self._contents.lead_s = time.time() - elapsed_s, lead_s
        self._try_write()

    def roster(self) -> Roster:
        def keep(names: dict[int, str]) -> None:
            self._contents.machines = names
            self._try_write()

        return Roster(self.index, claim_of(self._folder.path), self.machines, keep)

    def note_finish(self, finished: bool = True, in_audit: bool = False) -> None:
        self._contents.in_audit = self.in_audit = in_audit
        self._contents.finished = self.finished = finished
        self._write()

    def _write(self) -> None:
        write_json(self._folder.manifest, self._contents, durable=True)

    def _try_write(self) -> None:
        """For what a fleet can resume without: on a full disk its robots must still start and answer."""
        with contextlib.suppress(OSError):
            self._write()


def finished_run(folder: RunFolder) -> tuple[Plan, int]:
    """The plan and this machine's index."""
    if not (manifest := Manifest(folder)).finished:
        raise InputError(f"the run in {folder.path} did not finish")
    return manifest.plan, manifest.index


def shifts_before(folder: RunFolder) -> Earlier:
    """Release 0.3 noted no clocks, so those are read from the inputs that it shelved."""
    earlier = kept_earlier(folder)
    shelves = folder.path.resolve().parent if folder.is_shelf else folder.shifts
    for number in range(len(earlier.clocks_s) + 1, earlier.shifts + 1):
        shelf, day, end_t = RunFolder(shelves / str(number)), None, 0.0
        with contextlib.suppress(InputError):
            end_t = kept_earlier(shelf).end_t if number > 1 else 0.0
            day = Manifest(shelf).kept_plan().open()
        then = msgspec.structs.replace(earlier, shifts=number - 1, end_t=end_t)
        earlier = msgspec.structs.replace(earlier, clocks_s=then.clocks_with(day))
    return earlier


def kept_source(folder: RunFolder) -> Source:
    """The input of the run in this folder, with the shifts before it."""
    run = Manifest(folder)
    plan = run.kept_plan()
    day = plan.open()
    source = day if plan.after is None else FurtherShift(day, shifts_before(folder), folder, False)
    is_older = run.release != importlib.metadata.version("driftmap")
    if is_older and isinstance(day, DataSet) and not has_fed(source, folder):
        raise InputError(f"release {run.release} made other measurements of {day.name} than this one does")
    is_named = plan.input is not None and not Path(plan.input).is_relative_to(folder.input)
    if is_named and not isinstance(day, Shift) and not has_fed(source, folder):
        raise RefilledError(f"{plan.input} no longer holds what the robots in {folder.path} were fed")
    return source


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
