"""The questions that a belief answers. Each is a hashable value, so equal ones can share an answer."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import Any, Protocol, Self

import msgspec
import numpy as np

from driftmap.engines.base import Engine
from driftmap.model.answers import (
    LastPoseJson,
    evidence_to_json,
    levels_to_json,
    nearby_to_json,
    require_finite,
)
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import (
    SNAPSHOT_POSE_STEP,
    Estimates,
    Joint,
    LastPose,
    ProtectedJoint,
    Provenance,
    local_frame_name,
    position_weights,
)
from driftmap.robot.admission import MAX_ID
from driftmap.robot.encoding import encoded
from driftmap.robot.fixes import Fix, Wanted

NEWEST = -1  # In place of a pose id.


def age_s(taken_s: float, heard_s: float, now_s: float, wall_s: float) -> float:
    """Whatever a peer's clock says, nothing is younger than its arrival."""
    return max(wall_s - float(taken_s), now_s - heard_s, 0.0)


def heading_fields(robot: int, provenance: Provenance, now_s: float, wall_s: float) -> dict[str, Any]:
    """The fields of a `Heading`."""
    ages_s = {
        int(peer): age_s(taken_s, provenance.peer_heard_s.get(peer, now_s), now_s, wall_s)
        for peer, taken_s in sorted(provenance.peer_taken_s.items())
        if peer != robot
    }
    return {
        "robot": robot,
        "peer_age_s": min(ages_s.values(), default=None),
        "peer_ages_s": ages_s,
        "noise_scale": float(provenance.noise_scale),
    }


@dataclass(frozen=True)
class Answer:
    """An encoded answer without its heading, whose ages go on growing while the belief stays the same."""

    robot: int
    provenance: Provenance
    body: bytes
    fix: Fix | None = None
    robots: Sequence[LastPose] | None = None  # Then the body is made of these, since their ages grow too.

    def parts(self, now_s: float, wall_s: float) -> tuple[bytes, memoryview]:
        """The JSON in two parts, so that a large body needn't be copied."""
        heading = msgspec.json.encode(heading_fields(self.robot, self.provenance, now_s, wall_s))
        body = self.body if self.robots is None else _robots_json(self.robots, now_s, wall_s)
        return heading[:-1] + b",", memoryview(body)[1:]

    def to_json(self, now_s: float, wall_s: float) -> bytes:
        return b"".join(self.parts(now_s, wall_s))


def _robots_json(poses: Sequence[LastPose], now_s: float, wall_s: float) -> bytes:
    def item(x: LastPose) -> LastPoseJson:
        age = age_s(x.taken_s, x.heard_s, now_s, wall_s)
        return LastPoseJson(x.robot, x.id, x.t, age, x.frame, x.mean.tolist(), x.covariance.tolist())

    return msgspec.json.encode({"robots": [*map(item, poses)]})


class Query(Protocol):
    def __hash__(self) -> int: ...

    def body(self, engine: Engine, robot: int) -> bytes:
        """The answer less its heading, as a JSON object unless the query says otherwise."""


def snapshot_poses(engine: Engine) -> Estimates:
    return engine.poses(0, MAX_ID, SNAPSHOT_POSE_STEP)


@dataclass(frozen=True)
class MapQuery:
    """Every landmark, or those whose x and y, in their own frame, are within (x0, y0, x1, y1)."""

    bbox: tuple[float, ...] | None = None

    def body(self, engine: Engine, robot: int) -> bytes:
        landmarks = engine.landmarks()
        if self.bbox is not None:
            places = landmarks.means[:, :2]
            landmarks = landmarks.where(np.all((places >= self.bbox[:2]) & (places <= self.bbox[2:]), axis=1))
        return encoded({"landmarks": landmarks})


@dataclass(frozen=True)
class PosesQuery:
    """Every `step`th own pose with an id in `first..last`."""

    first: int = 0
    last: int = MAX_ID
    step: int = 1

    def given(self, newest: int) -> Self:
        """With that id in place of `NEWEST`."""
        first, last = (newest if end == NEWEST else end for end in (self.first, self.last))
        return replace(self, first=first, last=last)

    def body(self, engine: Engine, robot: int) -> bytes:
        poses = engine.poses(self.first, self.last, self.step)
        return encoded({"poses": poses})


@dataclass(frozen=True)
class FixQuery:
    """Solves for the newest pose, which comes in the answer's `fix`."""

    wanted: Wanted = field(default_factory=Wanted)

    def body(self, engine: Engine, robot: int) -> bytes:
        return b""


@dataclass(frozen=True)
class RobotsQuery:
    """Where the other robots were last, which comes in the answer's `robots`."""

    def body(self, engine: Engine, robot: int) -> bytes:
        return b""


@dataclass(frozen=True)
class SnapshotQuery:
    """The map, a sample of the poses and the evidence."""

    def body(self, engine: Engine, robot: int) -> bytes:
        fields = {"landmarks": engine.landmarks(), "poses": snapshot_poses(engine)}
        return encoded(fields | {"evidence": evidence_to_json(engine.evidence())})


@dataclass(frozen=True)
class NearbyQuery:
    """The landmarks near an own pose, each as seen from it."""

    origin: int
    within_m: float

    @property
    def wanted(self) -> Wanted:
        return Wanted(self.within_m)

    def body(self, engine: Engine, robot: int) -> bytes:
        landmarks = engine.landmarks_from(self.origin, self.within_m)
        return msgspec.json.encode({"origin": self.origin, "landmarks": nearby_to_json(landmarks)})


@dataclass(frozen=True)
class JointQuery:
    """Landmarks and own poses with one covariance: in their frame, or as seen from the own pose `origin`."""

    landmarks: tuple[int, ...]
    poses: tuple[int, ...]
    origin: int | None = None

    def body(self, engine: Engine, robot: int) -> bytes:
        joint = engine.joint(self.landmarks, self.poses, self.origin)
        require_finite(joint.landmark_means, joint.pose_means, joint.covariance)
        return msgspec.json.encode(
            {
                "frame": joint.frame,
                "landmark_ids": self.landmarks,
                "landmark_means": joint.landmark_means.tolist(),
                "pose_ids": self.poses,
                "pose_means": joint.pose_means.tolist(),
                "covariance": joint.covariance.tolist(),
                "protection_m": _levels_of(joint, _positions_in(joint)),
            }
            | _dispute_in(joint)
        )


@dataclass(frozen=True)
class Place:
    """A landmark, or the position of an own pose."""

    is_pose: bool
    id: int


@dataclass(frozen=True)
class RelativeQuery:
    """Where `end` is from `start`: along the axes of the own pose `origin`, or else of their frame."""

    start: Place
    end: Place
    origin: int | None = None

    @property
    def wanted(self) -> Wanted:
        return Wanted(0.0, tuple(place.id for place in (self.start, self.end) if not place.is_pose))

    def body(self, engine: Engine, robot: int) -> bytes:
        # The origin is at zero in its own frame, exactly, so it takes no part in the difference.
        signs = {self.start: -1.0, self.end: 1.0}
        places = sorted(
            (place for place in signs if not (place.is_pose and place.id == self.origin)),
            key=lambda place: place.is_pose,
        )
        landmarks = [place.id for place in places if not place.is_pose]
        joint = engine.joint(landmarks, [place.id for place in places if place.is_pose], self.origin)
        slope = np.tensordot([signs[place] for place in places], _positions_in(joint), axes=1)
        positions = [*joint.landmark_means, *(pose[: len(slope)] for pose in joint.pose_means)]
        mean = np.array([signs[place] for place in places]) @ np.array(positions)
        covariance = slope @ joint.covariance @ slope.T
        require_finite(mean, covariance)
        frame = joint.frame if self.origin is None else local_frame_name(robot, self.origin)
        fields = {"frame": frame, "mean": mean.tolist(), "covariance": covariance.tolist()}
        [level] = _levels_of(joint, slope[None])
        return msgspec.json.encode(fields | {"protection_m": level} | _dispute_in(joint))


def _positions_in(joint: Joint) -> Floats:
    landmarks, poses = joint.landmark_means, joint.pose_means
    dim = landmarks.shape[1] if len(landmarks) else 2 if poses.shape[1] == 3 else 3
    return position_weights(dim, len(landmarks), len(poses))


def _levels_of(joint: Joint, positions: Floats) -> list[float | None]:
    return (
        levels_to_json(joint.levels_m(positions))
        if isinstance(joint, ProtectedJoint)
        else [None] * len(positions)
    )


def _dispute_in(joint: Joint) -> dict[str, Any]:
    return {"disputed": True} if joint.disputed else {}
