"""What one solve says of the newest pose and its surroundings: all that is needed to reckon on from it."""

from contextlib import suppress
from typing import NamedTuple

import numpy as np

from driftmap.engines.base import Engine
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import (
    MINE_FRAME,
    Estimates,
    ProtectedJoint,
    Provenance,
    UnanswerableError,
    position_weights,
)

_NEAR_TAGS, _NEAR_M = 32, 200.0
_CHECKED_M = 1.0  # Of a protection level. Surveys every 500 m give up to a third of that.


class Place(NamedTuple):
    """A tag's position in the frame of a fix's pose."""

    mean: Floats
    covariance: Floats


class Fix(NamedTuple):
    """The newest pose by a belief that held the log up to `seq`, and the radio's news up to `handover`."""

    seq: int
    handover: int
    estimate: Estimates  # Empty if that belief could not place the pose.
    provenance: Provenance
    mapped: frozenset[int]  # Every tag of the map.
    near: dict[int, Place]  # The nearest tags that are in the pose's frame, and in one place only.
    rejected: frozenset[int]  # The seqs of the robot's own rejected measurements.
    is_torn: bool  # Whether the other side of a conflict would move the pose, or those tags.
    is_checked: bool  # Whether no one false prior, survey or step could have put the pose far off unnoticed.


def fix_of(engine: Engine, robot: int, pose: int | None, seq: int, handover: int) -> Fix:
    estimate = Estimates.empty() if pose is None else engine.poses(pose, pose, 1)
    tags, evidence = engine.landmarks(), engine.evidence()
    in_one_place = tags.where(~np.isin(tags.ids, np.append(tags.disputed, evidence.anonymous[:, 3])))
    near = _near(engine, estimate, in_one_place) if len(estimate.ids) and len(in_one_place.ids) else {}
    rejected = frozenset(evidence.rejected[evidence.rejected[:, 0] == robot, 1].tolist())
    provenance, feels = engine.provenance(), getattr(engine, "feels_conflicts", None)
    is_torn = bool(provenance.conflicts) and (not feels or pose is None or feels(pose, [*near]))
    is_checked = bool(near) and not is_torn and _is_checked(engine, estimate)
    mapped = frozenset(tags.ids.tolist())
    return Fix(seq, handover, estimate, provenance, mapped, near, rejected, is_torn, is_checked)


def _is_checked(engine: Engine, pose: Estimates) -> bool:
    joint = engine.joint([], pose.ids.tolist(), None) if pose.frames == [MINE_FRAME] else None
    if not isinstance(joint, ProtectedJoint):
        return False
    dim = 2 if len(joint.covariance) == 3 else 3
    return bool(joint.levels_m(position_weights(dim, 0, 1))[0] < _CHECKED_M)


def _near(engine: Engine, pose: Estimates, tags: Estimates) -> dict[int, Place]:
    dim, tags = tags.means.shape[1], tags.where(np.array(tags.frames) == pose.frames[0])
    distances_m = np.linalg.norm(tags.means - pose.means[0, :dim], axis=1)
    nearest = np.argsort(distances_m)[:_NEAR_TAGS]
    if ids := tags.ids[nearest[distances_m[nearest] < _NEAR_M]].tolist():
        with suppress(UnanswerableError):  # An engine need not keep correlations.
            joint = engine.joint(ids, [], int(pose.ids[0]))
            blocks = np.einsum("iaib->iab", joint.covariance.reshape(len(ids), dim, len(ids), dim))
            return dict(zip(ids, map(Place, joint.landmark_means, blocks), strict=True))
    return {}
