"""What one solve says of the newest pose and its surroundings: all that is needed to reckon on from it."""

from contextlib import suppress
from typing import NamedTuple

import numpy as np

from driftmap.engines.base import Engine
from driftmap.geometry import GROUPS
from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import (
    MINE_FRAME,
    Estimates,
    Joint,
    ProtectedJoint,
    Provenance,
    UnanswerableError,
    position_weights,
)
from driftmap.outliers.hypotheses.conflicts import COVERED
from driftmap.robot.surroundings import MOST_TAGS, Surroundings

_NEAR_TAGS, _NEAR_M = 32, 200.0
_AHEAD_M = 40.0  # Beyond what planners ask for, since the robot drives on until the next fix.
_MOST_NAMED = 16
_CHECKED_M = 1.0  # Of a protection level. Surveys every 500 m give up to a third of that.


class Place(NamedTuple):
    """A tag's position in the frame of a fix's pose."""

    mean: Floats
    covariance: Floats


class Wanted(NamedTuple):
    """What planners have asked for: the tags within a distance, and some by name."""

    within_m: float = 0.0
    tags: tuple[int, ...] = ()

    def joined(self, later: "Wanted") -> "Wanted":
        tags = [*dict.fromkeys([*later.tags, *self.tags])][:_MOST_NAMED]
        return Wanted(max(self.within_m, later.within_m), (*sorted(tags),))

    def includes(self, other: "Wanted") -> bool:
        return self.within_m >= other.within_m and {*self.tags} >= {*other.tags}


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
    wanted: Wanted
    surroundings: Surroundings | None  # The same tags with their correlations, if any are wanted.
    is_plain: bool  # Whether the robot's camera and its newest steps are in no doubt.
    are_tags_checked: bool  # The same, or else for the wanted tags from the pose: a dead end swings as one.


def fix_of(engine: Engine, robot: int, pose: int | None, seq: int, handover: int, wanted: Wanted) -> Fix:
    estimate = Estimates.empty() if pose is None else engine.poses(pose, pose, 1)
    tags, evidence = engine.landmarks(), engine.evidence()
    in_one_place = tags.where(~np.isin(tags.ids, np.append(tags.disputed, evidence.anonymous[:, 3])))
    ids = _nearest(estimate, in_one_place, wanted) if len(estimate.ids) else tags.ids[:0]
    joint, near, surroundings = _seen_from(engine, estimate, ids), {}, None
    if joint:
        dim = joint.landmark_means.shape[1]
        blocks = np.einsum("iaib->iab", joint.covariance.reshape(len(ids), dim, len(ids), dim))
        near = dict(zip(ids.tolist(), map(Place, joint.landmark_means, blocks), strict=True))
    if any(wanted) and isinstance(joint, ProtectedJoint):
        whole_m = _least_distance_m(estimate, tags.where(~np.isin(tags.ids, ids)))
        surroundings = Surroundings.of(GROUPS[dim], robot, int(estimate.ids[0]), ids, joint, whole_m)
    rejected = frozenset(evidence.rejected[evidence.rejected[:, 0] == robot, 1].tolist())
    provenance, feels = engine.provenance(), getattr(engine, "feels_conflicts", None)
    is_torn = bool(provenance.conflicts) and (not feels or pose is None or feels(pose, [*near]))
    is_checked = bool(near) and not is_torn and _is_checked(engine, estimate)
    mapped = frozenset(tags.ids.tolist())
    is_plain = bool(surroundings) and _has_sound_camera(provenance, robot)
    is_plain = is_plain and not getattr(engine, "doubts_newest_pose", lambda: False)()
    are_tags_checked = is_checked or (not is_torn and _are_checked(surroundings, wanted))
    rest = is_torn, is_checked, wanted, surroundings, is_plain, are_tags_checked
    return Fix(seq, handover, estimate, provenance, mapped, near, rejected, *rest)


def _are_checked(surroundings: Surroundings | None, wanted: Wanted) -> bool:
    if not surroundings or (tags := surroundings.each).protection_m is None:
        return False
    is_wanted = (np.linalg.norm(tags.means, axis=1) <= wanted.within_m) | np.isin(tags.ids, wanted.tags)
    return bool(tags.protection_m.max(where=is_wanted, initial=0.0) < _CHECKED_M)


def _has_sound_camera(provenance: Provenance, robot: int) -> bool:
    errors = (error.covered for name, error in provenance.calibration.items() if name.startswith("camera"))
    return not (any(errors) or robot in provenance.tag_sizes or robot in provenance.noisy_robots)


def _is_checked(engine: Engine, pose: Estimates) -> bool:
    joint = engine.joint([], pose.ids.tolist(), None) if pose.frames == [MINE_FRAME] else None
    if not isinstance(joint, ProtectedJoint):
        return False
    dim = 2 if len(joint.covariance) == 3 else 3
    return bool(joint.levels_m(position_weights(dim, 0, 1))[0] < _CHECKED_M)


def _distances_m(pose: Estimates, tags: Estimates) -> Floats:
    return np.asarray(np.linalg.norm(tags.means - pose.means[0, : tags.means.shape[1]], axis=1))


def _nearest(pose: Estimates, tags: Estimates, wanted: Wanted) -> Ints:
    tags = tags.where(np.array(tags.frames) == pose.frames[0]) if len(tags.ids) else tags
    distances_m = _distances_m(pose, tags)
    nearest = np.argsort(distances_m)[:MOST_TAGS]
    is_near = (distances_m[nearest] < _NEAR_M) & (np.arange(len(nearest)) < _NEAR_TAGS)
    is_near |= distances_m[nearest] < wanted.within_m + _AHEAD_M * any(wanted)
    return np.union1d(tags.ids[nearest[is_near]], tags.ids[np.isin(tags.ids, wanted.tags)])


def _seen_from(engine: Engine, pose: Estimates, ids: Ints) -> Joint | None:
    with suppress(UnanswerableError):  # An engine need not keep correlations.
        return engine.joint(ids.tolist(), [], int(pose.ids[0])) if len(ids) else None
    return None


def _least_distance_m(pose: Estimates, tags: Estimates) -> float:
    """To any place of those. One that is listed in another frame may be a hinge of a local one, anywhere."""
    is_here = np.array(tags.frames, dtype=object) == pose.frames[0]
    if pose.frames != [MINE_FRAME] and not is_here.all():
        return 0.0
    dim = tags.means.shape[1]
    excess = np.einsum("nii->n", tags.covariances) - pose.covariances[0, :dim, :dim].trace()
    apart_m = (COVERED * excess.clip(0)) ** 0.5  # An ellipse covers its tag's other place.
    return float((_distances_m(pose, tags) - apart_m).min(where=is_here, initial=np.inf))
