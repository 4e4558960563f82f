"""What a robot measures, as it appears in JSON. `(robot, seq)` names a measurement.

A pose is `[x, y, heading]` or `[x, y, z, qx, qy, qz, qw]`. Its noise is in its own frame, ordered translation
then rotation, on the residual Log(measured⁻¹ · predicted).
"""

import re
from collections.abc import Iterable
from decimal import Decimal
from functools import lru_cache
from typing import Annotated, Any, Literal, TypeVar, get_args

import msgspec

Id = Annotated[int, msgspec.Meta(ge=0, le=2**63 - 1)]
Item = TypeVar("Item")

MAX_MEASUREMENT_BYTES = 16 * 2**10
MAX_DEPTH = 16

_SHORT_NUMBER = re.compile(rb"[\d.]{1,40}([eE][+-]?\d{1,2})?")
# A struct can't have a field with a quote, a backslash or a control character in its name, so one holds them.
_HOLDER = "escaped_fields"
_ESCAPED = re.compile(rf'["\\\x00-\x1f]|\A{_HOLDER}\Z')
_FREE_NAME = re.compile(r"[A-Za-z]\w*", re.ASCII)
_fields_of = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode


class Base(msgspec.Struct, tag_field="kind", kw_only=True, omit_defaults=True, gc=False):
    """The fields of every kind."""

    seq: Id
    t: float


class Start(Base, tag="start", kw_only=True):
    """Declares a pose that no odometry leads to, as after a break in the path. It carries no evidence."""

    pose: Id


class Noisy(Base, kw_only=True):
    """A value with exactly one of `sigma` and `information`."""

    value: list[float]
    sigma: list[float] | None = None
    information: list[list[float]] | None = None


class PosePrior(Noisy, tag="pose_prior", kw_only=True):
    """A pose in the mine's frame. It may introduce a new pose."""

    pose: Id


class Odometry(Noisy, tag="odometry", kw_only=True):
    """Pose `to` in the frame of pose `from`. A step is rejected only where sightings single it out."""

    from_: Id = msgspec.field(name="from")
    to: Id


class Sighting(Noisy, tag="sighting", kw_only=True):
    """A landmark as range and bearing (and elevation, in 3D), or its position or pose in the robot's frame.

    A `trusted` sighting is known to be of that landmark, and is never rejected.
    """

    pose: Id
    landmark: Id
    model: Literal["range_bearing", "position", "pose"] = "range_bearing"
    # It keeps the long tails of real sensors, without which two public sets ended 1 m off. It is off because
    # a misread id is then believed. Set it where ids were checked. See journal/trusted-sightings.md.
    trusted: bool = False


class Closure(Noisy, tag="closure", kw_only=True):
    """A peer's pose in the frame of `pose`. A `trusted` closure is never rejected."""

    pose: Id
    peer: Id
    peer_pose: Id
    trusted: bool = False  # As for a sighting. See also journal/limits-of-trust.md.


class PeerSighting(Noisy, tag="peer_sighting", kw_only=True):
    """The range and bearing (and elevation, in 3D) from `pose` to the position of a peer's pose."""

    pose: Id
    peer: Id
    peer_pose: Id


class Survey(Noisy, tag="survey", kw_only=True):
    """A landmark's position in the mine's frame, or its pose. Equal surveys are one piece of evidence.

    One that `supersedes` has those with a lower number rejected, unless it is rejected itself. True is 1.
    """

    landmark: Id
    # Logs of earlier releases may have anything in these two, as extra fields.
    model: Annotated[Any, msgspec.Meta(extra_json_schema={"enum": ["position", "pose"]})] = None
    supersedes: Annotated[Any, msgspec.Meta(extra_json_schema={"type": ["boolean", "integer"]})] = None

    @property
    def rank(self) -> int | None:
        """None unless `supersedes` is absent, a boolean or a whole number."""
        number = 0 if self.supersedes is None else self.supersedes
        return (
            int(number)
            if isinstance(number, int | float) and 0 <= number < 2**63 and not number % 1
            else None
        )


class Tilt(Noisy, tag="tilt", kw_only=True):
    """In 3D only: a pose's roll and pitch in the mine's frame, whose z is up.

    The pose's rotation is Rz(yaw) Ry(pitch) Rx(roll). The residual is the wrapped differences of the angles.
    """

    pose: Id


Measurement = Start | PosePrior | Odometry | Sighting | Closure | PeerSighting | Survey | Tilt
OfTag = TypeVar("OfTag", Sighting, Survey)


def has_pose(measurement: Measurement) -> bool:
    """Whether its value is a pose."""
    if isinstance(measurement, Sighting | Survey):
        return bool(measurement.model == "pose")
    return isinstance(measurement, PosePrior | Odometry | Closure)


def own_poses(m: Measurement, robot: int) -> tuple[int, ...]:
    """The first is the one that it was made from."""
    if isinstance(m, Odometry):
        return m.from_, m.to
    if isinstance(m, Closure | PeerSighting) and m.peer == robot:
        return m.pose, m.peer_pose
    return () if isinstance(m, Survey) else (m.pose,)


def dimension_of(measurement: Measurement) -> int | None:
    """2 or 3, going by the length of the value; None for a `Start`, which has no value."""
    if isinstance(measurement, Start):
        return None
    if has_pose(measurement):
        return 2 if len(measurement.value) == 3 else 3
    return 3 if isinstance(measurement, Tilt) else len(measurement.value)


def decode_object(decoder: msgspec.json.Decoder[Item], text: bytes | str | msgspec.Raw) -> Item:
    """Also as a table writes it: with 1.0 for a whole number up to 2⁵³, and null for a field left out."""
    try:
        return decoder.decode(text)
    except msgspec.ValidationError:
        fields = {name: _plain(name, bytes(value)) for name, value in _fields_of(text).items()}
        return decoder.decode(msgspec.json.encode({k: v for k, v in fields.items() if v is not None}))


_KINDS = frozenset(get_args(Measurement))
_MEASUREMENTS: msgspec.json.Decoder[Measurement] = msgspec.json.Decoder(Measurement)


def decode_as_written(text: bytes | str | msgspec.Raw) -> Measurement:
    """For posting again, through `encodable`. With extra fields it is of a subclass of its kind."""
    measurement, fields = decode_object(_MEASUREMENTS, text), _fields_of(text)
    stated = ("kind", *measurement.__struct_encode_fields__)
    if not (extras := {name: msgspec.json.decode(raw) for name, raw in fields.items() if name not in stated}):
        return measurement
    if escaped := {name: extras.pop(name) for name in list(extras) if _ESCAPED.search(name)}:
        extras[_HOLDER] = escaped
    kind, known = _extended(type(measurement), tuple(extras)), msgspec.structs.asdict(measurement)
    values = zip(kind.__struct_fields__[len(known) :], extras.values(), strict=True)
    extended: Measurement = kind(**known, **dict(values))
    return extended


def encodable(measurement: object) -> object:
    """What msgspec encodes with every extra field under its own name."""
    if type(measurement) in _KINDS or not hasattr(measurement, _HOLDER):
        return measurement
    fields = msgspec.to_builtins(measurement)
    escaped = fields.pop(_HOLDER)
    return fields | escaped


def encode_batch(measurements: Iterable[object]) -> bytes:
    """They may be mappings, and may hold NumPy's arrays and scalars."""
    return msgspec.json.encode(list(map(encodable, measurements)), enc_hook=_listed)


def _listed(value: Any) -> object:
    if not hasattr(value, "tolist"):
        raise TypeError(f"a measurement can't hold a {type(value).__name__}")
    return value.tolist()


def excess_of(text: bytes) -> str:
    """Why a measurement's JSON is too large or too deep for a robot, if it is."""
    if len(text) > MAX_MEASUREMENT_BYTES:
        return f"a measurement may take {MAX_MEASUREMENT_BYTES} bytes, not {len(text)}"
    try:
        is_deep = text.count(b"[") + text.count(b"{") > MAX_DEPTH and _deeper(
            msgspec.json.decode(text), MAX_DEPTH
        )
    except RecursionError:
        is_deep = True
    return f"it is nested more than {MAX_DEPTH} deep" if is_deep else ""


def postable(measurement: Measurement) -> Measurement:
    """Without its extra fields, if a robot would refuse it for them."""
    if type(measurement) in _KINDS or not excess_of(text := msgspec.json.encode(encodable(measurement))):
        return measurement
    return _MEASUREMENTS.decode(text)


def _deeper(value: object, depth: int) -> bool:
    if not isinstance(value, list | dict):
        return False
    children = value.values() if isinstance(value, dict) else value
    return depth == 0 or any(_deeper(child, depth - 1) for child in children)


@lru_cache(maxsize=256)
def _extended(kind: type[Base], names: tuple[str, ...]) -> type[Any]:
    """An extra field is an attribute of its own name, if Python allows that."""
    free = {name for name in names if _FREE_NAME.fullmatch(name) and not hasattr(kind, name)}
    return msgspec.defstruct(
        kind.__name__,
        [
            (name if name in free else f"_{at}", Any, msgspec.field(name=name))
            for at, name in enumerate(names)
        ],
        bases=(kind,),
        kw_only=True,
        namespace={"__reduce__": lambda self: (decode_as_written, (msgspec.json.encode(encodable(self)),))},
    )


def _plain(name: str, text: bytes) -> object:
    if _SHORT_NUMBER.fullmatch(text) and (exact := Decimal(text.decode())) <= 2**53 and exact == int(exact):
        return bool(exact) if name == "trusted" and exact <= 1 else int(exact)
    return None if text == b"null" else msgspec.Raw(text)
