"""All that can be asked of a desk, and its form on the wire: numbers, text and arrays, never code.

Each request is about one robot, and its type names its reply. An `Overview` alone goes to every desk.
"""

from functools import cache
from typing import Any, Generic, TypeVar, get_args

import msgspec
import numpy as np

from driftmap.audit.checks.compare import Finding
from driftmap.audit.observed import ReadBack
from driftmap.audit.solving.kernels import Rows
from driftmap.audit.streamed.condense import Condensed, Roots, Sketch
from driftmap.audit.suspects import Suspects
from driftmap.audit.tables import Log
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.beliefs import Evidence

EVERY_ROBOT = -1
_ARRAY_TYPES = frozenset(("<f8", "<i8", "<i4", "|i1", "|b1"))

Reply = TypeVar("Reply")
Body = int | bytes  # An answer's JSON, or the number under which the desk's machine filed it.


class Request(msgspec.Struct, Generic[Reply], tag=True):
    robot: int


class Outlined(msgspec.Struct):
    log: Log  # Without its poses.
    false: Ints | None  # The `seq`s that the truth calls false, if there is a truth.


class Outlining(Request[Outlined]):
    count: int


class ReadingBack(Request[ReadBack]):
    """All that the robot's disk holds, beside what it was sent."""

    acknowledged: int


class Dating(Request[tuple[Ints, Ints]]):
    """Which of these poses the robot made, and the `seq` that first names each."""

    poses: Ints


class Locating(Request[dict[int, list[float]]]):
    """Where these poses truly are, as far as the truth says."""

    poses: Ints


class Summary(msgspec.Struct):
    """An answer without its estimates."""

    peer_age_s: float | None
    noise_scale: float
    digest: bytes  # Of the whole evidence.
    included: Ints  # Rows of robot, first `seq` and last.
    rejected: Ints
    anonymous: Ints
    redirected: Ints
    rotations: Ints
    frames: list[str]
    pose_ids: Ints
    distances: Finding | None  # From the solution that judged the robot's final answer, if this desk has it.


class Summarising(Request[Summary]):
    body: Body
    to_solve: bool  # Otherwise the poses' ids and all but the newest rejections are left out.


class Repeating(Request[str | None]):
    """The first difference between two answers."""

    before: Body
    after: Body


class Sketching(Request[tuple[Sketch, Suspects]]):
    """Also the suspects among its odometry and sightings, as far as they were made from kept poses."""

    evidence: Evidence  # The robot's own part of it, here and below.
    centre: Floats
    wanted: Ints
    closed: Ints  # The ids of its poses that peers' closures name. Its evidence may lack some.


class Hinting(Request[Floats]):
    """Where an answer puts the kept poses; NaN for those that it gives in none of the frames."""

    body: Body
    centre: Floats
    kept: Ints
    frames: list[str]


class Condensing(Request[Condensed]):
    """The desk holds on to the robot's columns of the factor, for the requests below."""

    evidence: Evidence
    centre: Floats
    kept: Ints
    values: Floats
    free: Bools
    shared: Bools
    with_loads: bool = False


class Pushing(Request[Floats]):
    """The first half of a solve: from forces on some kept poses to those on the shared columns."""

    rows: Rows
    forces: Floats


class Pulling(Request[Floats]):
    """The second half: from how the shared columns move to how some kept poses do."""

    pushed: bool
    moves: Floats
    rows: Rows


class Rooting(Request[Roots]):
    rows: Rows


class Poses(msgspec.Struct):
    """Part of a solution. `variables` are the whole solve's numbers, and the last two are labels."""

    robots: Ints
    ids: Ints
    variables: Ints
    state: Floats
    clusters: Ints
    origins: Ints


class Overview(Request[None]):
    """What any answer may be compared with: the landmarks, and poses such as the frames' origins."""

    centre: Floats
    cost: float
    redundancy: int
    last_step_m: float
    bounds_only: bool
    poses: Poses
    landmark_ids: Ints
    first_landmark: int
    landmark_state: Floats
    held: Ints  # Rows of an origin's label and a landmark's place in `landmark_ids`.
    marginals: Floats  # Of the poses and then the landmarks, as in `crosses` below.
    sharp: list[tuple[int, int, Floats, bool]]  # The keys and values of `Sharp.solved`.
    errors: Floats | None = None  # A posterior's. They are as large as the map, so no robot has a copy.


class Comparing(Request[Finding]):
    body: Body
    final: bool
    pose_count: int
    poses: Poses
    inverse: Floats  # The covariance at each entry of the robot's Schur complement.
    # By origin: its covariance with the overview's variables, and with the robot's shared columns.
    crosses: dict[int, tuple[Floats, Floats]]
    errors: Floats | None = None  # A posterior's, by the robot's shared columns.


AnyRequest = (
    Outlining
    | ReadingBack
    | Dating
    | Locating
    | Summarising
    | Repeating
    | Sketching
    | Hinting
    | Condensing
    | Pushing
    | Pulling
    | Rooting
    | Overview
    | Comparing
)


def _plain(value: object) -> object:
    if isinstance(value, np.ndarray):
        return value.dtype.str, value.shape, np.ascontiguousarray(value).reshape(-1).view(np.uint8).data
    if isinstance(value, np.generic):
        return value.item()
    raise TypeError(f"{type(value).__name__} is not data")


def _array(_: type, parts: Any) -> np.ndarray:
    kind, shape, data = parts
    if kind not in _ARRAY_TYPES:
        raise ValueError(f"{kind!r} is no type of array")
    return np.frombuffer(data, kind).reshape(shape)


encoded = msgspec.msgpack.Encoder(enc_hook=_plain).encode
request_from = msgspec.msgpack.Decoder(AnyRequest, dec_hook=_array).decode


@cache
def reply_decoder(kind: Any) -> msgspec.msgpack.Decoder:
    """Its arrays are read-only."""
    return msgspec.msgpack.Decoder(get_args(kind.__orig_bases__[0])[0], dec_hook=_array)
