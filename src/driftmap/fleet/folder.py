"""A run's output folder. It imports little, so that commands that only find a fleet start quickly."""

import fcntl
import http.client
import itertools
import os
import re
import shutil
from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import Literal
from urllib.parse import urlsplit

import msgspec

from driftmap.fleet.errors import FleetError
from driftmap.model.errors import InputError
from driftmap.model.source import Role
from driftmap.system.clock import Pace
from driftmap.system.databases import beside
from driftmap.system.files import locked, named, own_part, remove, strays_in, sync_path
from driftmap.system.tokens import authorization

RobotState = Literal["starting", "running", "paused", "down"]

FLEET_HEADER = "Driftmap-Fleet"  # On every answer from a control port, a refusal too: its `fleet_id`.
_ANSWER_S = 10.0
RECEIPT_BYTES = 20

# What belongs to one shift. The manifest goes last: it marks the rest as ours.
RESULTS = (
    *("report.json", "report.html", "map.g2o", "truth.json", "answers", "poses", "samples"),
    *("records.msgpack", "used-seqs.json", "seen-seqs.json", "input", "earlier", "earlier.msgpack"),
    *("timeline.csv", "scores.json", "logbook.msgpack", "receipts", "run.json"),
)
# What a run writes, and so all that `--overwrite` deletes.
ENTRIES = ("fleet.json", "robots", "logs", "earlier.partial", "shifts", *RESULTS)


def _is_receipt(path: Path) -> bool:
    """A robot's `seq`, or nothing if the power went before that was written."""
    is_small = path.name.isdecimal() and path.is_file() and path.stat().st_size in (0, RECEIPT_BYTES)
    return is_small and re.fullmatch(rb"( *-?\d+)?", path.read_bytes()) is not None


# What a run writes in those of its folders that the next run can share with a user's files.
_OWN_IN: dict[str, Callable[[Path], object]] = {
    "logs": named(r"\d+\.log"),
    "receipts": _is_receipt,
    "shifts": lambda path: re.fullmatch(r"\d+(-\d+)?", path.name) and (path / "run.json").exists(),
    "answers": named(r"\d+\.json"),
    "poses": named(r"\d+\.json"),
    "samples": named(r"\d+-\d+\.json"),
}


class RobotEntry(msgspec.Struct):
    """One robot of this machine. If it is down, `pid` is the one that it last had."""

    id: int
    url: str
    pid: int
    state: RobotState
    folder: str
    role: Role = "vehicle"


class FleetFile(msgspec.Struct):
    """`fleet.json`: how to reach a running fleet."""

    robots: list[RobotEntry]
    control_url: str
    fleet_id: str  # Faults name it, so that a stale file can't strike another fleet on a reused port.
    pid: int
    feeding: bool  # The input has more to play, or a robot has measurements to catch up on.
    stopped: bool = False
    page_url: str = ""  # The live page, which only this machine can open.
    elsewhere: dict[int, str] = {}  # The URLs of the robots on other machines, by id.
    pace: Pace = Pace()
    started_at: float = 0.0  # The wall-clock time at which the shift began, had it always kept that pace.
    is_steered: bool = False  # The pace is about to change, under `--speed max`.
    machines: dict[str, str] = {}  # By control URL: what the other machines' `fleet_id`s begin with.
    refused: list[str] = []  # Why robots' feeds have given up, or are stalled.

    def urls(self) -> dict[int, str]:
        return {entry.id: entry.url for entry in self.robots} | self.elsewhere


class RunFolder:
    """The paths in a run's folder, and who may write there."""

    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self.manifest = self.path / "run.json"
        self.fleet = self.path / "fleet.json"
        self.report = self.path / "report.json"
        self.scores = self.path / "scores.json"
        self.truth = self.path / "truth.json"
        self.input = self.path / "input"
        self.samples = self.path / "samples"
        self.earlier = self.path / "earlier"  # In a further shift, the logs as they were at its start.
        self.summaries = self.earlier / "shifts.msgpack", self.path / "earlier.msgpack"  # One is a spare.
        self.records = self.path / "records.msgpack"  # Only on the machine that writes the report.
        self.timeline = self.path / "timeline.csv"
        self.logbook = self.path / "logbook.msgpack"
        self.ledger = self.path / "used-seqs.json"
        self.seen = self.path / "seen-seqs.json"
        self.shifts = self.path / "shifts"
        self.receipts = self.path / "receipts"  # Only in a `run` on several machines.

    @property
    def is_shelf(self) -> bool:
        """Whether it holds the results of a shift whose fleet has gone on, in the folder above."""
        return self.path.resolve().parent.name == self.shifts.name and not self.disk(0).parent.exists()

    def disk(self, robot: int) -> Path:
        return self.path / "robots" / str(robot)

    def disks(self) -> list[Path]:
        return sorted(self.disk(0).parent.glob("*"))

    def earlier_disk(self, robot: int) -> Path:
        """A shelf has no logs of its own: the fleet's begin with them."""
        fleet = RunFolder(self.path.resolve().parents[1]) if self.is_shelf else self
        return fleet.earlier / str(robot)

    def log(self, robot: int) -> Path:
        return self.path / "logs" / f"{robot}.log"

    def answer(self, robot: int) -> Path:
        return self.path / "answers" / f"{robot}.json"

    def poses(self, robot: int) -> Path:
        return self.path / "poses" / f"{robot}.json"

    def sample(self, robot: int, number: int) -> Path:
        return self.samples / f"{robot}-{number}.json"

    @contextmanager
    def held(self, if_taken: str = "") -> Iterator[None]:
        """Make the folder, and keep other fleets out of it."""
        if_taken = if_taken or f"another fleet is running in {self.path}; stop it, or change --out"
        descriptor = locked(self.path, ".", os.O_RDONLY, "the output folder", if_taken)
        try:
            yield
        finally:
            with suppress(OSError):  # Children that were forked meanwhile have it open too.
                fcntl.flock(descriptor, fcntl.LOCK_UN)
            os.close(descriptor)

    def occupants(self) -> list[str]:
        """The names here that hold what a run writes, or are in its way."""
        return [name for name in ENTRIES if self._own(self.path / name)]

    def _own(self, entry: Path) -> list[Path]:
        if entry.name in _OWN_IN and (entry.is_dir() or entry == self.receipts):
            return own_part(entry, _OWN_IN[entry.name])
        return [entry] if os.path.lexists(entry) else []

    def strays(self, copies: Sequence[Path]) -> list[Path]:
        """What users have put in the folders that the next run needs whole. `copies` are of the input."""
        is_own = named(r"\d+|shifts\.msgpack")
        found = (
            strays_in(path, is_own) for path in (self.disk(0).parent, self.earlier) if not path.is_symlink()
        )
        shelves = (RunFolder(run.parent) for run in sorted(self.shifts.glob(f"*/{self.manifest.name}")))
        shelved = (strays_in(shelf.path, shelf._is_all_own) for shelf in shelves)
        return [*itertools.chain(*found, *shelved), *strays_in(self.input, copies.__contains__)]

    def _is_all_own(self, entry: Path) -> bool:
        return entry.name in ENTRIES and self._own(entry) == [entry]

    def owns(self, path: Path) -> bool:
        """Whether `clear` would delete it."""
        own = (each for name in ENTRIES for each in self._own(self.path / name))
        return any(path.resolve().is_relative_to(each.resolve()) for each in own)

    def clear(self, names: Sequence[str] = ENTRIES) -> None:
        for name in names:
            remove(self._own(self.path / name))

    def read_fleet(self) -> FleetFile:
        try:
            return msgspec.json.decode(self.fleet.read_bytes(), type=FleetFile)
        except OSError as error:
            raise InputError(f"no fleet has started in {self.path} (fleet.json: {error.strerror})") from None
        except msgspec.DecodeError as error:
            raise InputError(f"{self.fleet} is not a fleet's file: {error}") from None

    def running_fleet(self) -> FleetFile:
        """Raises `FleetError` if the fleet has stopped: its ports may belong to another one by now."""
        fleet = self.read_fleet()
        if fleet.stopped or not is_same_start(fleet_id_at(fleet.control_url), fleet.fleet_id):
            raise FleetError(f"the fleet in {self.path} is not running")
        return fleet

    def withdraw_fleet(self) -> None:
        """Take `fleet.json` away, but keep its room on the disk for the next."""
        if self.fleet.exists():
            self.fleet.replace(_partial(self.fleet))

    def write_fleet(self, fleet: FleetFile) -> None:
        """On a full disk it is written over the last, in less room: `fault` must find the robots then too."""
        try:
            write_json(self.fleet, fleet)
        except OSError:
            with self.fleet.open("r+b") as file:
                file.write(msgspec.json.encode(fleet).ljust(self.fleet.stat().st_size))


def copy_disk(disk: Path, to: Path, names: Sequence[str] | None = None) -> None:
    """All of a stopped robot's files, or those databases. One that is a link has its other half elsewhere."""
    to.mkdir(parents=True, exist_ok=True)
    for file in disk.glob("*") if names is None else (disk / name for name in names):
        if not file.name.endswith(("-shm", "-wal")):
            for suffix in "", "-wal":
                if beside(file, suffix).is_file():
                    shutil.copyfile(beside(file, suffix), to / f"{file.name}{suffix}")


def fleet_id_at(control_url: str) -> str:
    """Of the machine that has that port now; empty if none answers. It needs no key."""
    try:
        with closing(http.client.HTTPConnection(urlsplit(control_url).netloc, timeout=_ANSWER_S)) as call:
            call.request("HEAD", "/")
            return call.getresponse().getheader(FLEET_HEADER, "")
    except (OSError, http.client.HTTPException):
        return ""


def stopped_at(control_url: str, fleet_key: str) -> set[int]:
    """The robots that the machine there says are not running."""
    try:
        with closing(http.client.HTTPConnection(urlsplit(control_url).netloc, timeout=_ANSWER_S)) as call:
            call.request("GET", "/v1/fleet", headers=authorization(fleet_key))
            fleet = msgspec.json.decode(call.getresponse().read(), type=FleetFile)
    except (OSError, http.client.HTTPException, msgspec.DecodeError):
        return set()
    return {each.id for each in fleet.robots if each.state != "running"}


def is_same_start(one: str, other: str) -> bool:
    """Of `fleet_id`s. The first part of one grows when a machine that began alone takes its name."""
    return one.rpartition("-")[2] == other.rpartition("-")[2]


def _partial(path: Path) -> Path:
    return path.with_name(f".{path.name}.partial")


def write_json(path: Path, value: object, *, durable: bool = False) -> None:
    """Replace the file in one step, so that a reader never sees half of it."""
    partial = _partial(path)
    with open(os.open(partial, os.O_WRONLY | os.O_CREAT, 0o666), "wb") as file:  # In any room that it has.
        file.write(msgspec.json.format(msgspec.json.encode(value), indent=2) + b"\n")
        file.truncate()
        if durable:
            os.fsync(file.fileno())
    partial.replace(path)
    if durable:
        for folder in path.parents[:2]:
            sync_path(folder)
