"""What whoever runs a fleet hands to the audit: raw observations, with no judgement in them.

Times are seconds of the shift, on the fleet's clock (real or virtual).
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal

from driftmap.model.answers import Snapshot
from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import Estimates
from driftmap.model.measurements import Measurement
from driftmap.model.source import LinkEvent, Truth

# One robot's raw measurements in `seq` order. It may be called many times, and in forked processes.
Logs = Callable[[int], Iterable[Measurement]]
Truths = Callable[[Sequence[int]], Truth | None]  # The truth, with at least these robots' part of it.
Paths = Callable[[int], Estimates | None]
Shelf = Callable[[int, int], bytes]  # A robot's answer, by the number under which it was filed.
_GLANCE_S = 15.0  # A watch that begins later than this would be timing itself.


@dataclass(frozen=True)
class Filed:
    """An answer on the shelf of its robot's desk, which may be on another machine."""

    number: int
    read_bytes: Callable[[], bytes]


@dataclass(frozen=True)
class Answer:
    """One `/v1/snapshot`: parsed, as JSON, or as a file of JSON. None if the robot gave none."""

    robot: int
    asked_s: float
    answered_s: float
    body: Snapshot | bytes | Path | Filed | None
    # The robot's last acknowledged `seq` before it was asked, which the answer must include; if known.
    acknowledged: int | None = None
    settled_s: float | None = None  # The last time that the robot was heard to call this very belief settled.
    cut_off: bool = False  # Whether it had no link.

    def snapshot(self) -> Snapshot | None:
        body = self.body.read_bytes() if isinstance(self.body, Path | Filed) else self.body
        return Snapshot.from_json(body) if isinstance(body, bytes) else body


@dataclass(frozen=True)
class ReadBack:
    """A robot's stored measurements beside what it acknowledged. `promises.read_back` makes one."""

    robot: int
    acknowledged: int  # How many.
    missing: int
    changed: int


@dataclass(frozen=True)
class Repeat:
    """One settled robot's answers before and after something that must change nothing."""

    what: str  # Such as "replay" or "restart".
    before: Answer
    after: Answer


@dataclass(frozen=True)
class Leg:
    """A straight route in a straight tunnel, and the clearance that a client is given at points along it."""

    across: Floats  # In plan, from the route towards the centre line,
    aside_m: float  # which is so far away.
    room_m: float  # Between a vehicle on that line and either wall.
    confidence: float
    points: Floats
    tags: Ints
    clearances_m: Floats
    refusal: str = ""  # The client's error, if it raised one. The points are then the ends, with no tag.


Legs = Callable[[Snapshot], Iterable[Leg]]


@dataclass(frozen=True)
class Query:
    """A planner's call, and a snapshot of the same belief, which names the evidence."""

    snapshot: Answer
    call: Literal["nearby", "joint", "relative", "poses", "pose", "robots"]
    body: bytes
    # For "relative": what was asked for, each as "landmark:ID" or "pose:ID".
    start: str = ""
    end: str = ""
    within_m: float = 0.0  # For "nearby": the radius, if it is known.
    # For "pose" and "robots": those in reach whose logs are whole, and whose newest poses it therefore owes.
    peers: Sequence[int] = ()


@dataclass(frozen=True)
class Traffic:
    """What the radio carried from robot `a` to robot `b`, headers counted."""

    a: int
    b: int
    bytes: int
    settling_bytes: int = 0  # The part of it since `quiet_s`.
    up_s: float = 0.0  # How long the link was up; 0 if unknown.
    settling_series: Sequence[tuple[float, int]] = ()  # Time, and the bytes so far, from `quiet_s` on.


@dataclass(frozen=True)
class Usage:
    cpu_s: float
    memory_bytes: int  # Private memory, at its highest sample.


@dataclass(frozen=True)
class Stop:
    """A machine of the fleet was stopped, or lost power, and then went on with the shift."""

    machine: int
    resumed_s: float
    in_settling: bool  # The settling had begun before it, so the robots have had more time than is counted.


def stops_told(stops: Iterable[Stop]) -> Iterator[str]:
    """Machines that resumed in the same second are named together."""
    together: dict[tuple[int, bool], list[str]] = {}
    for stop in sorted(stops, key=lambda stop: (round(stop.resumed_s), stop.machine)):
        together.setdefault((round(stop.resumed_s), stop.in_settling), []).append(str(stop.machine))
    for (resumed_s, in_settling), machines in together.items():
        who = f"machines {', '.join(machines)} were" if machines[1:] else f"machine {machines[0]} was"
        when = "while the fleet settled" if in_settling else "during the shift"
        yield f"{who} stopped {when}, and resumed at {resumed_s:,} s"


@dataclass
class Observations:
    """A whole run. Whatever is left out is reported as not checked."""

    name: str
    logs: Logs
    acknowledged: Mapping[int, int]  # For every robot of the fleet, its last acknowledged `seq`, or -1.
    answers: Sequence[Answer]  # Asked for when the settling time ran out, of every robot that should be up.
    # The links that are up while the fleet settles; None if every pair is linked.
    links: Sequence[LinkEvent] | None = None
    quiet_s: float = 0.0  # When settling began: the last measurement, link event or fault.
    timed: Sequence[Answer] = ()  # Earlier answers, in mid-shift or while settling, of any robots.
    truth: Truth | Truths | None = None
    # By robot, (n, 2) rows of time and last acknowledged `seq`, in order. Every batch, or a sample.
    acknowledgements: Mapping[int, Floats] = field(default_factory=dict)
    inherited: Mapping[int, int] = field(default_factory=dict)  # How many are of earlier shifts, by robot.
    # (time, link) for every change in a link, in order. Staleness needs it, unless links never change.
    link_changes: Sequence[tuple[float, LinkEvent]] = ()
    read_backs: Sequence[ReadBack] = ()
    repeats: Sequence[Repeat] = ()
    killed: Collection[int] = ()  # The robots that were killed before their logs were read back.
    isolations: Sequence[Repeat] = ()  # Answers before and after a robot was cut off, to try promise 5.
    noise_as_stated: bool = True  # A public data set's is not, so that poor coverage is only a warning.
    # By retired robot whose log was destroyed, wholly or in part: how many measurements it had made. Evidence
    # that holds more of them than the log does has no batch solution.
    unlogged: Mapping[int, int] = field(default_factory=dict)
    queries: Sequence[Query] = ()
    traffic: Sequence[Traffic] = ()
    traffic_series: Sequence[tuple[float, int]] = ()  # Time, and the bytes on all links so far.
    channel_use: Sequence[float] = ()  # On a shared channel: how much of the time it was busy, by robot.
    usage: Mapping[int, Usage] = field(default_factory=dict)
    latencies_s: Mapping[str, Sequence[float]] = field(default_factory=dict)  # By the name of the call.
    settings: Mapping[str, object] = field(default_factory=dict)  # Copied into the report.
    failures: Sequence[str] = ()  # Such as a robot that crashed. Any one fails the run.
    notes: Sequence[str] = ()
    stations: Sequence[int] = ()  # The robots that are fixed radios. They are judged as the others are.
    # By robot: all its poses at the end, if they were saved. The batch solve may start from there.
    paths: Paths | None = None
    legs_of: Legs | None = None  # The clearances that a client gets from a planner's map.
    stops: Sequence[Stop] = ()
    speed: float | None = None  # The mean of a clock that found its own, until it turned to real time.
    unwatched_s: float = 0.0  # For this long after `quiet_s`, no robot was asked.

    @property
    def untimed(self) -> str:
        """Why the settling can't be timed, if so."""
        late = f"no robot was asked in its first {self.unwatched_s:,.0f} s" * (self.unwatched_s > _GLANCE_S)
        return next(stops_told(stop for stop in self.stops if stop.in_settling), late)
