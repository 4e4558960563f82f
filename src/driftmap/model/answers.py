"""A robot's answers as they appear in JSON, and the way between those and arrays."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from operator import attrgetter
from typing import Annotated, Any, Literal

import msgspec
import numpy as np
import orjson

from driftmap.model.arrays import Floats
from driftmap.model.beliefs import Estimates, Evidence, SensorError
from driftmap.model.datum import Datum

State = Literal["settled", "catching_up", "stalled"]
_SLICE = 4096  # Rows at a time: the encoder needs 150 bytes for each.
_LEVEL = "How far one false prior, survey or doubtful step could move that position and still pass its test."
Level = Annotated[float | None, msgspec.Meta(description=f"{_LEVEL} Null if nothing bounds it.")]


class EstimateJson(msgspec.Struct, gc=False, omit_defaults=True):
    """One landmark or pose."""

    id: int
    frame: str
    mean: list[float]
    covariance: list[list[float]]
    disputed: bool = False  # A landmark that has moved, or whose id is used twice.


class PoseEstimateJson(EstimateJson, gc=False):
    """One pose, with the `t` of the measurement that introduced it."""

    t: float | None = None


class NearbyEstimateJson(EstimateJson, gc=False):
    """One landmark, as seen from a pose."""

    protection_m: Level | msgspec.UnsetType = msgspec.UNSET


class EvidenceJson(msgspec.Struct, omit_defaults=True):
    """The means use exactly the measurements in these inclusive `seq` ranges, less the rejected ones."""

    included: dict[int, list[tuple[int, int]]]
    rejected: list[tuple[int, int]]
    # Robot, first `seq`, last `seq` and tag: those sightings count as one landmark of their own.
    anonymous: list[tuple[int, int, int, int]] = []
    # Only if several of those rows are one landmark: for each row, the index of the first such row.
    anonymous_tracks: list[int] = []
    doubtful: list[tuple[int, int]] = []  # Steps of odometry that are used, but that `protection_m` doubts.
    # Robot, `seq` and peer: closures whose peer's drive has since been given that id.
    redirected: list[tuple[int, int, int]] = []
    # Of sightings that give a tag's pose, only the position counts, but for these. The second are rejected.
    rotations: list[tuple[int, int]] = []
    flipped: list[tuple[int, int]] = []


class Heading(msgspec.Struct, kw_only=True):
    """What every answer from a belief starts with: whose it is, and how old its information is."""

    robot: int
    peer_age_s: float | None
    peer_ages_s: dict[int, float] = {}
    noise_scale: float = 1.0


class MapJson(Heading, kw_only=True):
    """Landmarks, in id order."""

    landmarks: list[EstimateJson]


class NearbyJson(Heading, kw_only=True):
    """Landmarks, in id order, as seen from the robot's pose `origin`."""

    landmarks: list[NearbyEstimateJson]
    origin: int
    reckoned_s: float = 0.0  # Since the pose of the solve on which it rests.
    unsolved_news: bool = False  # As of a pose.


class PosesJson(Heading, kw_only=True):
    """One robot's poses, in id order."""

    poses: list[PoseEstimateJson]


class PoseJson(Heading, kw_only=True):
    """The newest pose: the last one that was solved for, carried on by odometry for `reckoned_s`."""

    id: int
    t: float
    frame: str
    mean: list[float]
    covariance: list[list[float]]
    reckoned_s: float = 0.0
    unsolved_news: bool = False  # Whether the robot holds news from its peers that this pose lacks.


class LastPoseJson(msgspec.Struct, gc=False):
    """The newest pose that has been heard of a robot, and the time since that robot took it in."""

    robot: int
    id: int
    t: float
    age_s: float
    frame: str
    mean: list[float]
    covariance: list[list[float]]


class RobotsJson(Heading, kw_only=True):
    """The other robots that have a pose, in id order, whether or not they are in reach."""

    robots: list[LastPoseJson]


class SnapshotJson(MapJson, kw_only=True):
    """The map, every 20th own pose and the evidence, all from one belief."""

    poses: list[PoseEstimateJson]
    evidence: EvidenceJson


class JointJson(Heading, kw_only=True):
    """Landmarks, then poses, in the order asked for, with one covariance over all of them."""

    frame: str
    landmark_ids: list[int]
    landmark_means: list[list[float]]
    pose_ids: list[int]
    pose_means: list[list[float]]
    covariance: list[list[float]]
    disputed: bool = False  # Whether any of the landmarks is.
    protection_m: list[Level] | msgspec.UnsetType = msgspec.UNSET  # Of each item's position.


class RelativeJson(Heading, kw_only=True):
    """The position of one landmark or pose less that of another, along the axes of `frame`."""

    frame: str
    mean: list[float]
    covariance: list[list[float]]
    disputed: bool = False  # Whether either end is a disputed landmark.
    protection_m: Level | msgspec.UnsetType = msgspec.UNSET
    reckoned_s: float = 0.0  # Since the pose of the solve on which it rests.
    unsolved_news: bool = False  # As of a pose.


class Acknowledgement(msgspec.Struct):
    """Every `seq` up to and including this one is on disk; -1 if none is."""

    acknowledged: int


class ErrorJson(msgspec.Struct, omit_defaults=True):
    """Why a call was refused."""

    error: str
    acknowledged: int | None = None


class Pulse(msgspec.Struct, kw_only=True):
    """The least that says whether a robot's belief is worth fetching."""

    settled: bool
    belief_version: str
    backlog_s: float = 0.0
    newest_pose: int | None = None
    reach: int = 1  # The robots in its connected group.
    measurements: int | None = None  # How many the published evidence covers, if the engine counts them.


class Refused(msgspec.Struct, frozen=True):
    """A sender that the robot hears, and won't talk to. Its id is only what it says."""

    robot: int
    address: str
    why: str


class Status(Heading, kw_only=True):
    """How a robot is doing. Its ages are those of the belief as last solved: a query may find lower ones."""

    state: State
    reason: str
    settled: bool
    belief_version: str  # Changes whenever an answer may have changed, its ages apart.
    acknowledged: int
    own_age_s: float | None = None  # The time since it stored that measurement.
    backlog_s: float = 0.0  # How long the oldest measurement that the engine has not worked in has waited.
    newest_pose: int | None
    dimension: int | None
    peers: list[int]  # The robots in reach, over any number of hops.
    links: dict[str, Any]  # The exchange's account of neighbours and bytes.
    engine: dict[str, int]
    disputed: list[int] = []  # From here to `tag_sizes`, all is as in a `Provenance`.
    conflicts: list[dict[str, list[tuple[int, int]]]] = []
    noisy_robots: dict[int, float] = {}
    unsound: list[tuple[int, int, int]] = []
    distrusted: list[tuple[int, int, int]] = []
    lookalikes: list[tuple[int, int]] = []
    left_out: list[tuple[int, int, int]] = []
    calibration: dict[str, SensorError] = {}
    tag_sizes: dict[int, float] = {}
    refused: list[Refused] = []
    failures: int = 0  # The solves, queries and steps that have raised an error since its process started.
    datum: Datum = Datum()


@dataclass(frozen=True)
class Snapshot:
    """All that one robot believes at one moment, as arrays."""

    robot: int
    peer_age_s: float | None
    landmarks: Estimates
    poses: Estimates
    evidence: Evidence
    noise_scale: float = 1.0
    peer_ages_s: dict[int, float] = field(default_factory=dict)

    def to_json(self) -> bytes:
        return msgspec.json.encode(
            {name: getattr(self, name) for name in Heading.__struct_fields__}
            | {"landmarks": estimates_to_json(self.landmarks), "poses": estimates_to_json(self.poses)}
            | {"evidence": evidence_to_json(self.evidence)}
        )

    @classmethod
    def from_json(cls, text: bytes) -> "Snapshot":
        """Raises `msgspec.DecodeError` if the text is no snapshot."""
        answer = msgspec.json.decode(text, type=SnapshotJson)
        return cls(
            answer.robot,
            answer.peer_age_s,
            estimates_from_json(answer.landmarks),
            estimates_from_json(answer.poses),
            evidence_from_json(answer.evidence),
            answer.noise_scale,
            answer.peer_ages_s,
        )


def require_finite(*arrays: np.ndarray) -> None:
    """JSON has no NaN, and the encoder would write null in its place without a word."""
    if not all(np.isfinite(array).all() for array in arrays):
        raise FloatingPointError("a belief holds a number that is not finite")


def estimates_to_json(estimates: Estimates) -> list[EstimateJson]:
    require_finite(estimates.means, estimates.covariances)
    numbers = estimates.means, estimates.covariances, np.isin(estimates.ids, estimates.disputed)
    columns = estimates.ids.tolist(), estimates.frames, *(x.tolist() for x in numbers)
    if estimates.times is None:
        return list(map(EstimateJson, *columns))
    return list(map(PoseEstimateJson, *columns, estimates.times.tolist()))


def estimates_from_json(items: Sequence[EstimateJson]) -> Estimates:
    if not items:
        return Estimates.empty()
    is_timed = getattr(items[0], "t", None) is not None
    return Estimates(
        np.array([item.id for item in items], dtype=np.int64),
        [item.frame for item in items],
        np.array([item.mean for item in items]),
        np.array([item.covariance for item in items]),
        disputed=np.array([item.id for item in items if item.disputed], dtype=np.int64),
        times=np.array([*map(attrgetter("t"), items)], dtype=np.float64) if is_timed else None,
    )


def levels_to_json(levels_m: Floats) -> list[float | None]:
    return [level if math.isfinite(level) else None for level in levels_m.tolist()]


def levels_from_json(levels: Iterable[Level | msgspec.UnsetType]) -> Floats:
    """Infinite where nothing bounds one, or the robot is too old to say."""
    return np.array([level if isinstance(level, float) else math.inf for level in levels])


def nearby_to_json(estimates: Estimates) -> list[NearbyEstimateJson]:
    items, levels_m = estimates_to_json(estimates), estimates.protection_m
    levels = [None] * len(items) if levels_m is None else levels_to_json(levels_m)
    pairs = zip(map(msgspec.structs.asdict, items), levels, strict=True)
    return [NearbyEstimateJson(**fields, protection_m=level) for fields, level in pairs]


def nearby_from_json(items: Sequence[NearbyEstimateJson]) -> Estimates:
    levels_m = levels_from_json(item.protection_m for item in items)
    return replace(estimates_from_json(items), protection_m=levels_m)


def _dumped(numbers: np.ndarray) -> bytes:
    return orjson.dumps(np.ascontiguousarray(numbers), option=orjson.OPT_SERIALIZE_NUMPY)


def evidence_to_json(evidence: Evidence) -> EvidenceJson:
    """Only to be encoded. A fleet rejects 150,000 measurements in a shift, which as lists would be 25 MB."""
    slices = np.array_split(evidence.rejected, len(evidence.rejected) // _SLICE + 1)
    texts = (_dumped(pairs)[1:-1] for pairs in slices)
    rejected: Any = msgspec.Raw(b"[%b]" % b",".join(texts))
    included: Any = {int(x): msgspec.Raw(_dumped(ranges)) for x, ranges in sorted(evidence.included.items())}
    rows, tracks = evidence.anonymous[:, :4].tolist(), evidence.anonymous[:, 4].tolist()
    shared = tracks * (len({*tracks}) < len(tracks))
    rotations = (evidence.rotations[evidence.rotations[:, 2] == is_used, :2] for is_used in (1, 0))
    listed = (each.tolist() for each in (evidence.doubtful, evidence.redirected, *rotations))
    return EvidenceJson(included, rejected, rows, shared, *listed)


def evidence_from_json(evidence: EvidenceJson) -> Evidence:
    def pairs(rows: list[tuple[int, int]]) -> np.ndarray:
        return np.array(rows, dtype=np.int64).reshape(-1, 2)

    included = {robot: pairs(ranges) for robot, ranges in evidence.included.items()}
    tracks = evidence.anonymous_tracks or range(len(evidence.anonymous))
    rows = [(*row, track) for row, track in zip(evidence.anonymous, tracks, strict=True)]
    anonymous = np.array(rows, dtype=np.int64).reshape(-1, 5)
    redirected = np.array(evidence.redirected, dtype=np.int64).reshape(-1, 3)
    verdicts = [(*x, 1) for x in evidence.rotations] + [(*x, 0) for x in evidence.flipped]
    rest = pairs(evidence.doubtful), redirected, np.array(sorted(verdicts), dtype=np.int64).reshape(-1, 3)
    return Evidence(included, pairs(evidence.rejected), anonymous, *rest)
