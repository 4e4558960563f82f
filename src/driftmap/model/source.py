"""An input to a fleet. Scenarios, recordings and data sets all take this shape."""

from collections.abc import Iterator, Sequence
from typing import Literal, Protocol

import msgspec

from driftmap.model.measurements import Id, Measurement, postable

Role = Literal["vehicle", "control_room", "relay"]


class LinkEvent(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """The state of the link between robots `a` and `b` from time `t` on, the same in both directions."""

    t: float
    a: Id
    b: Id
    up: bool
    loss: float = 0.0
    duplicate: float = 0.0
    reorder: float = 0.0
    delay: float = 0.0
    kbps: float = 100.0
    wired: bool = False  # It takes no turn on a shared channel, and the radio's settings don't apply to it.

    @property
    def pair(self) -> tuple[int, int]:
        return min(self.a, self.b), max(self.a, self.b)


class FaultEvent(msgspec.Struct, frozen=True):
    """Something done to a robot's process or disk at time `t`."""

    t: float
    robot: Id
    do: Literal["kill", "restart", "pause", "resume", "wipe"]


class Truth(msgspec.Struct):
    """For scoring only. `poses` is by robot, then by pose id, and may hold any subset."""

    landmarks: dict[int, list[float]] = {}
    poses: dict[int, dict[int, list[float]]] = {}
    false: list[tuple[int, int]] = []
    # Where a tag hung before it moved, or where its id is used again. Sightings of that place are `false`.
    second_places: dict[int, list[float]] = {}


def truth_about(truth: Truth, robots: Sequence[int] | None) -> Truth:
    """All the landmarks, but only those robots' poses and false measurements."""
    if robots is None:
        return truth
    wanted = set(robots)
    poses = {robot: path for robot, path in truth.poses.items() if robot in wanted}
    return msgspec.structs.replace(truth, poses=poses, false=[one for one in truth.false if one[0] in wanted])


class Source(Protocol):
    """Everything that happens in a shift. Streams are repeatable: a second call yields the same items."""

    @property
    def name(self) -> str: ...

    @property
    def robots(self) -> Sequence[int]: ...

    @property
    def duration_s(self) -> float:
        """The time of the last measurement, link event or fault."""

    def measurements(self, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
        """One robot's measurements in `seq` order, at a cost that doesn't depend on the other robots."""

    def links(self) -> Iterator[LinkEvent] | None:
        """Link events in time order; links start down. None means that every pair is linked."""

    def faults(self) -> Sequence[FaultEvent]:
        """Faults in time order."""

    def truth(self, robots: Sequence[int] | None = None) -> Truth | None:
        """The truth, if known; with `robots`, poses and false measurements of those robots only."""


class EmptySource:
    """The streams of a source in which nothing happens. A subclass overrides those that it has."""

    def measurements(self, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
        return iter(())

    def links(self) -> Iterator[LinkEvent] | None:
        return None

    def faults(self) -> Sequence[FaultEvent]:
        return ()

    def truth(self, robots: Sequence[int] | None = None) -> Truth | None:
        return None


def stations_of(source: Source) -> Sequence[int]:
    """Those of its robots that are fixed radios, if it has `stations`. The first is the control room."""
    stations: Sequence[int] = getattr(source, "stations", ())
    return stations


def vehicles_of(source: Source) -> list[int]:
    fixed = set(stations_of(source))
    return [robot for robot in source.robots if robot not in fixed]


def relays_of(source: Source) -> Sequence[int]:
    """The stations that solve only when they are asked."""
    return stations_of(source)[1:]


def role_of(source: Source, robot: int) -> Role:
    return (
        "relay"
        if robot in relays_of(source)
        else "control_room"
        if robot in stations_of(source)
        else "vehicle"
    )


def as_written(source: Source, robot: int, first_seq: int = 0) -> Iterator[Measurement]:
    """Its measurements for posting or saving: with their extra fields, if it has a method of this name."""
    stream: Iterator[Measurement] = getattr(source, "as_written", source.measurements)(robot, first_seq)
    return map(postable, stream)
