"""`run.json`: what a run's folder holds so that the run can be repeated or resumed."""

import contextlib
import importlib.metadata
import itertools
import shlex
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

import msgspec

from driftmap.audit.observed import Stop
from driftmap.fleet.folder import RunFolder, write_json
from driftmap.fleet.folders.inputs import fed_later_s, has_fed, has_nearly_fed
from driftmap.fleet.folders.shifts import Earlier, FurtherShift, day_of, today
from driftmap.fleet.folders.succession import kept_earlier
from driftmap.fleet.plan import Plan
from driftmap.fleet.roster import Roster, claim_of
from driftmap.formats.data_set import DataSet
from driftmap.formats.export import Renaming
from driftmap.formats.g2o import truths_beside
from driftmap.formats.recording import About, Recording, about
from driftmap.model.errors import InputError
from driftmap.model.measurements import Measurement, Noisy, PosePrior, Survey
from driftmap.model.source import EmptySource, Source, Truth, truth_about
from driftmap.robot.sqlite_disk import read_log
from driftmap.world import Shift
from driftmap.world.scenario import RateSettings

# The settings that read a g2o file as releases before 0.5.0 did.
_OLD_READING = {"rotation_noise": "vector", "sightings": "trusted", "lone_edges": "odometry"}
_READING_OF_0_5 = "lone_edges", "forward"


class RefilledError(InputError):
    """An input that was too large to copy is no longer what the run was fed."""


class RemadeError(InputError):
    """This release makes another day of the input than the run was fed.

    `left` is what still holds of that day, and `renaming` has the ids that the robots know.
    """

    def __init__(self, message: str, left: Source | None, renaming: Renaming) -> None:
        super().__init__(message)
        self.left, self.renaming = left, renaming


class _Unmade(EmptySource):
    """A generated day whose measurements and tunnels can't be made again. `truth` is what is known of it."""

    def __init__(self, day: Shift, truth: Truth | None) -> None:
        self.name, self.robots, self.duration_s = day.name, day.robots, day.duration_s
        self.scenario, self.grid, self.stations, self._truth = day.scenario, day.grid, day.stations, truth

    def truth(self, robots: Sequence[int] | None = None) -> Truth | None:
        return self._truth and truth_about(self._truth, robots)


class _Contents(msgspec.Struct, kw_only=True):
    driftmap: str  # The version.
    repeat: str  # A command, to be given in the run's folder.
    plan: Plan
    index: int
    started_at: float | None = None  # The wall-clock time at which the shift first began.
    lead_s: float = 0.0  # How far its robots' time of day is ahead of that clock.
    settling: bool = False  # The fleet has begun to settle.
    stops: list[Stop] = []
    finish_s: float | None = None  # Where `driftmap finish` has ended the shift.
    exit_code: int | None = None  # Of its last audit.
    finished: bool = False
    in_audit: bool = False  # It is finished, and its own audit has not ended.
    machines: dict[int, str] = {}  # The fleet's `Roster`.
    about: About | None = None  # Of an input that is named and not copied.
    crew: list[int] = []  # The robots of such an input.
    added: dict[int, list[int]] = {}  # The vehicles that joined the running fleet, with their neighbours.


class Manifest:
    """That of the run in a folder. Raises `InputError` if there is none."""

    def __init__(self, folder: RunFolder) -> None:
        try:
            contents = msgspec.json.decode(folder.manifest.read_bytes(), type=_Contents)
        except (OSError, msgspec.DecodeError):
            raise InputError(f"{folder.path} is not the folder of a run") from None
        self._folder, self._contents = folder, contents
        self.plan, self.index, self.machines = contents.plan, contents.index, contents.machines
        self.about, self.crew, self.in_audit = contents.about, contents.crew, contents.in_audit
        self.finished, self.lead_s, self.release = contents.finished, contents.lead_s, contents.driftmap
        self.started_at, self.finish_s, self.exit_code = (
            contents.started_at,
            contents.finish_s,
            contents.exit_code,
        )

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
            contents.about, contents.crew = about(day), list(day.robots if day else ())
        write_json(folder.manifest, contents)

    def kept_plan(self) -> Plan:
        """On the folder's own copy of the input if it has one: the original may have changed."""
        if self.plan.input is None or not self._contents.repeat:
            return self.plan
        kept = self._folder.path / shlex.split(self._contents.repeat)[2]
        overrides = {} if kept == self._folder.input / "scenario.json" else self.plan.overrides
        return self.as_begun(msgspec.structs.replace(self.plan, input=str(kept), overrides=overrides))

    def as_begun(self, plan: Plan) -> Plan:
        """With the settings that make the scenario as its release did, which may have lacked them."""
        then: dict[str, str] = {}
        with contextlib.suppress(OSError, msgspec.DecodeError, LookupError):
            kept = msgspec.json.decode((self._folder.input / "scenario.json").read_bytes())
            along, is_drawn = kept["tags"].get("along", "tunnels"), kept["mine"]["centre_lines"]
            if is_drawn and along != "lines":
                then["tags.along"] = along
            if is_drawn and "units" not in kept["mine"]:
                then["mine.units"] = "m"
            rates = kept["rates"]
            if "in_pairs" not in rates and rates["closures_per_min"] > RateSettings().closures_per_min:
                then["rates.in_pairs"] = "false"
        return msgspec.structs.replace(plan, overrides=then | plan.overrides)

    @property
    def is_older(self) -> bool:
        return self.release != importlib.metadata.version("driftmap")

    def has_plan(self, plan: Plan) -> bool:
        """It may spell out how the run's release read a file."""

        def fingerprint(each: Plan) -> str:
            spelt = _OLD_READING | each.overrides if self.is_older else each.overrides
            return msgspec.structs.replace(each, overrides=spelt).fingerprint

        return fingerprint(self.as_begun(plan)) == fingerprint(self.as_begun(self.plan))

    def as_fed(self, plan: Plan, whole: Callable[[Source], Source] = lambda day: day) -> Source:
        """That input, read as the run's release did if the logs show how. `whole` adds the shifts before."""
        source = whole(day := (plan := self.as_begun(plan)).open())
        if isinstance(day, Recording):
            by_s = fed_later_s(source, self._folder)
            # Its earliest log has been added or taken out since. An older release may have skipped no wait.
            if len(by_s) == 1 and any(by_s) and not (self.is_older and min(by_s) > 0):
                source = whole(day.delayed(*by_s))
        if not (self.is_older and isinstance(today(source), DataSet)) or has_fed(source, self._folder):
            return source
        unset = [pair for pair in (*_OLD_READING.items(), _READING_OF_0_5) if pair[0] not in plan.overrides]
        choices = (some for count in range(len(unset)) for some in itertools.combinations(unset, count + 1))
        with contextlib.suppress(InputError):  # Other formats have no such settings.
            for settings in map(dict, choices):
                older = whole(msgspec.structs.replace(plan, overrides=plan.overrides | settings).open())
                if has_fed(older, self._folder):
                    return older
        return source

    def strays(self) -> list[Path]:
        """What users have put where the next run would replace it. Only `run` on a data set writes a map."""
        folder, kept = self._folder, Path(self.kept_plan().input or "")
        is_made = kept.name == "scenario.json" or (kept / "robots").is_dir()
        has_no_map = self.plan.settle_s is None or is_made or not self.finished
        maps = [folder.path / "map.g2o"] if has_no_map else []
        return [*folder.strays(self.copies()), *filter(Path.exists, maps)]

    def copies(self) -> list[Path]:
        """What `save_input` has put in `input/`."""
        folder, kept = self._folder.input, Path(self.kept_plan().input or "")
        if kept.parent != folder:
            return []
        drawings = folder.glob("centre_lines.geojson*") if kept.name == "scenario.json" else ()
        return [kept, *truths_beside(kept), *drawings]

    def note_start(self, started_at: float, lead_s: float) -> None:
        self._contents.started_at, self._contents.lead_s = started_at, lead_s
        self._try_write()

    def note_early_end(self, finish_s: float) -> None:
        self._contents.finish_s = finish_s
        self._try_write()

    def note_stop(self, resumed_s: float) -> None:
        """A power cut leaves no time for that, so it is noted as the shift resumes."""
        self._contents.stops.append(Stop(self.index, resumed_s, self._contents.settling))
        self._try_write()

    def note_settling(self) -> None:
        if not self._contents.settling:
            self._contents.settling = True
            self._try_write()

    @property
    def stops(self) -> list[Stop]:
        return self._contents.stops

    @property
    def added(self) -> dict[int, list[int]]:
        return self._contents.added

    def note_added(self, robot: int, near: list[int]) -> None:
        contents = msgspec.structs.replace(self._contents, added=self.added | {robot: near})
        write_json(self._folder.manifest, contents, durable=True)
        self._contents = contents

    def roster(self) -> Roster:
        def keep(names: dict[int, str]) -> None:
            self._contents.machines = names
            self._try_write()

        return Roster(self.index, claim_of(self._folder.path), self.machines, keep)

    def note_finish(
        self, finished: bool = True, in_audit: bool = False, exit_code: int | None = None
    ) -> None:
        self._contents.exit_code = exit_code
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


def require_auditable(run: Manifest) -> None:
    if run.plan.input is None or run.added:
        raise InputError(
            "a client feeds robots of this fleet, and the audit needs an input with all that they had"
        )


def shifts_before(folder: RunFolder) -> Earlier:
    """Release 0.3 noted no clocks, and 0.4.0 noted those as zero. So they are read from the days' inputs."""
    earlier = kept_earlier(folder)
    if earlier.edition:
        return earlier
    noted, results, clocks_s = earlier.clocks_s, _results_before(folder, earlier.shifts), list[float]()
    for number in range(1, earlier.shifts + 1):
        day, end_t = None, 0.0
        if any(noted[number - 1 : number]):
            clocks_s.append(noted[number - 1])
            continue
        if shift := results.get(number):
            with contextlib.suppress(InputError):
                end_t = kept_earlier(shift).end_t if number > 1 else 0.0
                found = Manifest(shift).kept_plan().open()
                day = found if _was_worked(found, number, earlier, folder) else None
        then = msgspec.structs.replace(earlier, shifts=number - 1, end_t=end_t, clocks_s=clocks_s)
        clocks_s = [*clocks_s, 0.0] if day is None and number <= len(noted) else then.clocks_with(day)
    return msgspec.structs.replace(earlier, clocks_s=clocks_s)


def _results_before(folder: RunFolder, shifts: int) -> dict[int, RunFolder]:
    """By number, the earlier shifts' folders: on a shelf here, or where `--from` went on from."""
    found: dict[int, RunFolder] = {}
    for number in range(shifts, 0, -1):
        shelves = folder.path.resolve().parent if folder.is_shelf else folder.shifts
        places = [shelves / str(number)]
        with contextlib.suppress(InputError):
            if after := Manifest(folder).plan.after:
                places += [Path(after, "shifts", str(number)), Path(after)]
        folder = RunFolder(next((place for place in places if RunFolder(place).manifest.exists()), places[0]))
        found[number] = folder
    return found


def _was_worked(day: Source, number: int, earlier: Earlier, folder: RunFolder) -> bool:
    """Whether some log's part of that shift begins as the day does: its folder may hold another by now."""

    def first_value(log: Iterable[Measurement]) -> list[object]:
        own = (m.value for m in log if isinstance(m, Noisy) and not isinstance(m, PosePrior | Survey))
        return list(itertools.islice(own, 1))

    if not (given := [value for robot in day.robots if (value := first_value(day.measurements(robot)))]):
        return True
    return any(
        first_value(read_log(folder.earlier_disk(robot), seq)) in given
        for robot, past in earlier.robots.items()
        for seq in past.shift_seqs[number - 1 : number]
    )


def kept_source(folder: RunFolder) -> Source:
    """The input of the run in this folder, with the shifts before it."""
    run = Manifest(folder)
    plan = run.kept_plan()
    earlier = None if plan.after is None else shifts_before(folder)
    source = run.as_fed(plan, lambda day: FurtherShift(day, earlier, folder, False) if earlier else day)
    day = today(source)
    if run.is_older and isinstance(day, DataSet | Shift) and not has_fed(source, folder):
        left: Source | None = None
        if isinstance(made := today(source), Shift):
            left = _Unmade(made, _truth_of(source, folder))
            left = FurtherShift(left, earlier, folder, False) if earlier else left
        raise RemadeError(
            f"release {run.release} made other measurements of {day.name} than this one does",
            left,
            day_of(source).renaming(),
        )
    is_named = plan.input is not None and not Path(plan.input).is_relative_to(folder.input)
    crew, robots = set(run.crew), set(day.robots)
    has_crew = crew <= robots or robots <= crew  # Another crew's logs would contradict no disk.
    if is_named and not isinstance(day, Shift) and not (has_crew and has_fed(source, folder)):
        raise RefilledError(f"{plan.input} no longer holds what the robots in {folder.path} were fed")
    return source


def _truth_of(remade: Source, folder: RunFolder) -> Truth | None:
    """Of a day that another release made: today's if that is the same mine, or else the tags on record."""
    if has_nearly_fed(remade, folder):
        return today(remade).truth()
    try:
        truth = msgspec.json.decode(folder.truth.read_bytes(), type=Truth)
    except (OSError, msgspec.DecodeError):
        return None
    return (
        Truth(landmarks=truth.landmarks, second_places=truth.second_places)
        if remade is not today(remade)
        else truth
    )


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
