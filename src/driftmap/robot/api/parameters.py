"""The query parameters of each call. The same structs check a call and describe it in OpenAPI."""

import math
from collections.abc import Iterable
from typing import Annotated, TypeVar

import msgspec
from msgspec import Meta

from driftmap.model.measurements import Id
from driftmap.robot.admission import MAX_ID
from driftmap.robot.errors import Refusal
from driftmap.robot.queries import NEWEST, JointQuery, MapQuery, NearbyQuery, Place, PosesQuery, RelativeQuery

MAX_JOINT_VARIABLES = 200  # The covariance grows with the square.
MAX_NEARBY_M = 1000.0
MAX_WAIT_S = 3600.0
NOW, _NEWEST = "now", "pose:now"


class Parameters(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    """A misspelt parameter is refused: ignored, it would give the answer to another question."""


P = TypeVar("P", bound=Parameters)


def parse(kind: type[P], pairs: Iterable[tuple[str, str]]) -> P:
    given: dict[str, str] = {}
    for name, value in pairs:
        if name in given:
            raise Refusal(422, f"the parameter {name!r} is given twice")
        given[name] = value
    try:
        return msgspec.convert(given, kind, strict=False)
    except msgspec.ValidationError as error:
        raise Refusal(422, f"bad query parameters: {error}") from None


def _id(name: str, text: str) -> int:
    if not (text.isascii() and text.isdigit() and len(text) < 20 and int(text) <= MAX_ID):
        raise Refusal(422, f"{name} needs an id, a whole number from 0, not {text[:40]!r}")
    return int(text)


def _pose(name: str, text: str, newest: int | None) -> int:
    if text != NOW:
        return _id(name, text)
    if newest is None:
        raise Refusal(404, "this robot has no pose yet")
    return newest


def _end(name: str, text: str) -> int:
    try:
        return NEWEST if text == NOW else int(msgspec.convert(text, Id, strict=False))
    except msgspec.ValidationError:
        raise Refusal(422, f"{name} needs a pose id or now, not {text[:40]!r}") from None


def _items(text: str) -> list[str]:
    return text.split(",") if text else []


class PostParameters(Parameters):
    # It spares the wait for a silence, which is seconds on busy cores. It is off because each use cuts a
    # piece and floods a state. Set it when the vehicle parks. See journal/announced-pauses.md.
    pause: Annotated[bool, Meta(description="No more follow for now, so share them all at once.")] = False


class MeasurementsParameters(Parameters):
    from_: Annotated[Id, Meta(description="The first seq.")] = msgspec.field(name="from", default=0)
    limit: Annotated[Id, Meta(description="The most measurements to return.")] = 1000


class MapParameters(Parameters):
    bbox: Annotated[str, Meta(description="x0,y0,x1,y1: only the landmarks in this box.")] = ""

    def query(self) -> MapQuery:
        if not self.bbox:
            return MapQuery()
        try:
            x0, y0, x1, y1 = map(float, self.bbox.split(","))
        except ValueError:
            x0 = y0 = x1 = y1 = math.nan
        if not (x0 <= x1 and y0 <= y1):
            raise Refusal(422, "bbox needs four numbers, x0,y0,x1,y1, with x0 <= x1 and y0 <= y1")
        return MapQuery((x0, y0, x1, y1))


class PosesParameters(Parameters):
    robot: Annotated[Id | None, Meta(description="Whose poses; another robot's come by radio.")] = None
    from_: Annotated[str, Meta(description="The first id, or now.")] = msgspec.field(name="from", default="0")
    to: Annotated[str, Meta(description="The last id, inclusive, or now.")] = str(MAX_ID)
    step: Annotated[int, Meta(ge=1, le=MAX_ID, description="Every step-th pose, from the first.")] = 1

    def query(self) -> PosesQuery:
        return PosesQuery(_end("from", self.from_), _end("to", self.to), self.step)


class PulseParameters(Parameters):
    after: Annotated[str, Meta(description="Answer once belief_version differs from this.")] = ""
    # For a client that awaits the settling: it learns at once, with a quarter of the calls of polling. It is
    # off because the call is then held. See journal/announced-pauses.md.
    settled: Annotated[bool, Meta(description="Answer once the robot has settled.")] = False
    wait: Annotated[float, Meta(ge=0, le=MAX_WAIT_S, description="Or else after so many seconds.")] = 30.0


class NearbyParameters(Parameters):
    origin: Annotated[str, Meta(description="An own pose id, or now for the newest.")] = NOW
    within: Annotated[float, Meta(gt=0, le=MAX_NEARBY_M, description="The radius in metres.")] = 50.0

    @property
    def is_from_now(self) -> bool:
        return self.origin == NOW

    def query(self, newest: int | None) -> NearbyQuery:
        return NearbyQuery(_pose("origin", self.origin, newest), self.within)


class _SeenFrom(Parameters, kw_only=True):
    origin: Annotated[str, Meta(description="An own pose id, or now: answer in that pose's frame.")] = ""

    def origin_pose(self, newest: int | None) -> int | None:
        return _pose("origin", self.origin, newest) if self.origin else None


class JointParameters(_SeenFrom, kw_only=True):
    landmarks: Annotated[str, Meta(description="Landmark ids, with commas between.")] = ""
    poses: Annotated[str, Meta(description="Own pose ids or now, with commas between.")] = ""

    def query(self, newest: int | None) -> JointQuery:
        landmarks = tuple(_id("landmarks", item) for item in _items(self.landmarks))
        poses = tuple(_pose("poses", item, newest) for item in _items(self.poses))
        count = len(landmarks) + len(poses)
        if not 1 <= count <= MAX_JOINT_VARIABLES:
            raise Refusal(422, f"name from 1 to {MAX_JOINT_VARIABLES} landmarks and poses, not {count}")
        if len(set(landmarks)) + len(set(poses)) < count:
            raise Refusal(422, "a landmark or a pose is named twice")
        return JointQuery(landmarks, poses, self.origin_pose(newest))


class RelativeParameters(_SeenFrom, kw_only=True):
    from_: Annotated[str, Meta(description="landmark:ID, pose:ID or pose:now.")] = msgspec.field(name="from")
    to: Annotated[str, Meta(description="landmark:ID, pose:ID or pose:now.")]

    @property
    def is_from_now(self) -> bool:
        """Whether the newest pose is its origin, and it names no pose by its id."""
        poses = {end for end in (self.from_, self.to) if end.startswith("pose:")}
        return poses <= {_NEWEST} and (self.origin == NOW or (not self.origin and self.from_ == _NEWEST))

    def query(self, newest: int | None) -> RelativeQuery:
        start, end = _place("from", self.from_, newest), _place("to", self.to, newest)
        if start == end:
            raise Refusal(422, "from and to are the same")
        origin = self.origin_pose(newest)
        return RelativeQuery(start, end, start.id if origin is None and start.is_pose else origin)


def _place(name: str, text: str, newest: int | None) -> Place:
    kind, _, which = text.partition(":")
    if kind not in ("landmark", "pose"):
        raise Refusal(422, f"{name} needs landmark:ID, pose:ID or pose:now, not {text[:40]!r}")
    return Place(True, _pose(name, which, newest)) if kind == "pose" else Place(False, _id(name, which))
