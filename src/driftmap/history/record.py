"""The record of a check: every call and fault, one a line in `history.jsonl`, with no judgement in it.

Times are seconds since the feed began, on the checker's own clock.
"""

from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

import msgspec

from driftmap.audit.observed import ReadBack
from driftmap.fleet.faults import Action
from driftmap.fleet.plan import Plan
from driftmap.model.answers import EvidenceJson
from driftmap.model.errors import InputError

FILE_NAME = "history.jsonl"
NO_ANSWER = 0  # The status of a call that was refused a connection, cut short or timed out.

Deed = Action | Literal["back_up", "restore"]
# Why a batch was posted: it was due, was acknowledged already, differs from that, or leaves out a `seq`.
Intent = Literal["due", "repeat", "altered", "gap"]
# Why a snapshot was asked for. "replay" and "restart" follow those faults, and are set beside "settled".
Occasion = Literal["shift", "repaired", "planning", "settling", "final", "settled", "replay", "restart"]


class Line(msgspec.Struct, tag_field="event", kw_only=True, omit_defaults=True):
    pass


class Setup(Line, tag="setup", kw_only=True):
    """The first line."""

    plan: Plan
    fault_every_s: float
    outside_faults: bool = False  # Others also stop robots, so silence is no finding until the input ends.


class Quiet(Line, tag="quiet", kw_only=True):
    """The settling began: the input was played and acknowledged, and every fault repaired."""

    at_s: float


class Fault(Line, tag="fault", kw_only=True):
    robot: int
    do: Deed
    asked_s: float
    answered_s: float
    done: str = ""  # In the fleet's words.
    error: str = ""


class Call(Line, tag="call", kw_only=True):
    """One HTTP call. The kinds below add what matters of their answers."""

    robot: int
    path: str
    asked_s: float
    answered_s: float
    status: int
    retry_after: str = ""
    error: str = ""
    life: str = ""  # Of a status: the part of its `belief_version` that only a start changes.
    failures: int = 0  # Of a status: how often the engine has failed in that life.


class Post(Call, tag="post", kw_only=True):
    """The input's measurements `first..last`; an empty batch has `last < first`."""

    intent: Intent
    first: int
    last: int
    acknowledged: int | None = None


class Read(Call, tag="read", kw_only=True):
    """A page of stored measurements, set beside the acknowledged ones that it should hold."""

    last: int
    outcome: ReadBack


class Outline(msgspec.Struct):
    """A snapshot without its estimates."""

    robot: int
    peer_age_s: float | None
    evidence: EvidenceJson


class Look(Call, tag="look", kw_only=True):
    """A snapshot that was given. Its whole body is in `file`, if it was kept."""

    occasion: Occasion
    outline: Outline
    file: str = ""
    settled: bool = False  # Whether the robot called this very belief settled. It is asked after the shift.


class PlannerAnswer(msgspec.Struct, omit_defaults=True):
    """A planner's call and its answer. The fields are those of the audit's `Query`."""

    call: Literal["nearby", "joint", "relative", "pose", "robots"]
    body: str
    start: str = ""
    end: str = ""
    within_m: float = 0.0
    peers: list[int] = []


class Planning(Line, tag="planning", kw_only=True):
    """Planners' calls that were all answered while the robot had the belief of the snapshot in `file`."""

    robot: int
    asked_s: float
    file: str
    settled: bool
    answers: list[PlannerAnswer]


Event = Setup | Quiet | Fault | Call | Post | Read | Look | Planning


class Recorder:
    """Writes a record into a folder. Use it in a `with` block."""

    def __init__(self, folder: Path, setup: Setup) -> None:
        self._folder, self._kept = folder, 0
        (folder / "answers").mkdir()
        self._file = (folder / FILE_NAME).open("wb")
        self.add(setup)

    def __enter__(self) -> "Recorder":
        return self

    def __exit__(self, *_: object) -> None:
        self._file.close()

    def add(self, event: Event) -> None:
        self._file.write(msgspec.json.encode(event) + b"\n")

    def keep(self, robot: int, body: bytes) -> str:
        """Saves a body, and returns its path within the folder."""
        self._kept += 1
        name = f"answers/{robot}-{self._kept}.json"
        (self._folder / name).write_bytes(body)
        return name


@dataclass
class Record:
    """A record as read. Each robot's calls and faults are in the order in which they ended."""

    folder: Path
    setup: Setup
    quiet_s: float | None = None  # None if the check was stopped early.
    calls: dict[int, list[Call]] = field(default_factory=lambda: defaultdict(list))
    faults: dict[int, list[Fault]] = field(default_factory=lambda: defaultdict(list))
    plannings: list[Planning] = field(default_factory=list)

    def posts(self, robot: int) -> list[Post]:
        return [call for call in self.calls[robot] if isinstance(call, Post)]

    def looks(self, *occasions: Occasion) -> list[Look]:
        """All robots' snapshots on these occasions, or on any, in the order of asking."""
        looks = (call for calls in self.calls.values() for call in calls if isinstance(call, Look))
        wanted = (look for look in looks if look.occasion in occasions or not occasions)
        return sorted(wanted, key=lambda look: look.asked_s)


def read_record(folder: Path) -> Record:
    path, decoder = folder / FILE_NAME, msgspec.json.Decoder(Event)
    try:
        with path.open("rb") as file:
            return _sorted_out(folder, map(decoder.decode, file))
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"can't read the record {path}: {error}") from None


def _sorted_out(folder: Path, events: Iterable[Event]) -> Record:
    record = None
    for event in events:
        match event:
            case Setup():
                record = Record(folder, event)
            case Quiet() if record:
                record.quiet_s = event.at_s
            case Planning() if record:
                record.plannings.append(event)
            case Fault() if record:
                record.faults[event.robot].append(event)
            case Call() if record:
                record.calls[event.robot].append(event)
    if record is None:
        raise InputError(f"{folder / FILE_NAME} has no setup line")
    return record
