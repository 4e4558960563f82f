"""The tags around the newest pose without a solve: those of the last fix, filtered by the measurements since.

The fix's joint covariance is all that the rest of the map has to say of them. A Kalman filter in the frame of
the last pose that has sighted any then takes in the steps and sightings, with the odometry's repeated errors
as further unknowns. It uses a part of the robot's evidence, so it is never tighter than the batch. Whatever a
false prior or survey did to the fix passes through the same gains, which gives the protection levels.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import cached_property
from typing import NamedTuple

import numpy as np
from scipy.linalg import block_diag

from driftmap.gaussian import regular
from driftmap.gaussian.gate import gate
from driftmap.gaussian.widening import BEND, MARGIN, MOST_TURN_RAD2, across
from driftmap.geometry import Group
from driftmap.model.arrays import Floats, Ints
from driftmap.model.beliefs import Estimates, ProtectedJoint, local_frame_name
from driftmap.outliers.hypotheses.conflicts import COVERED

_UNSEEN_M = 10.0  # The sigma of a new tag about its first sighting.
_FALSE_ALARM = 1e-5  # For each update.
_MOST_BOW = 0.15  # In sigmas: how far a sighting's arc may leave its ellipse.
_WIDE_M, _BESIDE_M, _BESIDE_SIGMAS = 2.0, 1.0, 5.0
_AT_ONCE = 64  # Sightings.
MOST_TAGS = 96


class NeedsSolve(Exception):
    """Only a solve can answer. The message says why."""


class Placed(NamedTuple):
    """A pose by dead reckoning from another. Its errors are in that one's tangent."""

    mean: Floats
    spread: Floats  # Of the steps' noise.
    drifts: Floats  # A column for each error that every step repeats: how far one sigma of that has moved it.


class Seen(NamedTuple):
    """Sightings, in the frame of the fix's pose by dead reckoning."""

    poses: Ints
    tags: Ints
    places: Floats
    informations: Floats

    def take(self, at: Ints | slice) -> "Seen":
        return Seen(self.poses[at], self.tags[at], self.places[at], self.informations[at])


@dataclass(frozen=True, eq=False)
class Surroundings:
    """As seen from `pose`. It answers a planner's queries as an engine would."""

    group: Group
    robot: int
    pose: int
    ids: Ints
    means: Floats
    # Without the margin. Those of the tags come first, and then the odometry's errors, once it has moved.
    covariance: Floats
    errors: Floats  # Their means, in sigmas.
    follows: Floats  # How all those move with the tags of the fix.
    levels_m: Callable[[Floats], Floats]  # The fix's.
    whole_m: float  # The robot knows of no other tag within this distance.
    turn_rad2: float = 0.0  # The variance of its heading from the fix's.

    @classmethod
    def of(
        cls, group: Group, robot: int, pose: int, ids: Ints, joint: ProtectedJoint, whole_m: float
    ) -> "Surroundings":
        means, plain = joint.landmark_means, joint.covariance / MARGIN**2
        rest = np.empty(0), np.eye(means.size), joint.levels_m, whole_m
        return cls(group, robot, pose, ids, means, plain, *rest)

    def landmarks_from(self, origin: int, within_m: float) -> Estimates:
        beyond_m = np.linalg.norm(self.each.means, axis=1) - within_m
        widths_m = (COVERED * np.einsum("nii->n", self.each.covariances)) ** 0.5
        if within_m >= self.whole_m or np.any((beyond_m > 0) & (np.maximum(beyond_m, _WIDE_M) < widths_m)):
            raise NeedsSolve("tags that the fix lacks, or that may have a second place here")
        return self.each.where(beyond_m <= 0)

    def joint(self, landmarks: Sequence[int], poses: Sequence[int], origin: int | None) -> ProtectedJoint:
        if not (places := {tag: at for at, tag in enumerate(self.ids.tolist())}).keys() >= {*landmarks}:
            raise NeedsSolve("a tag that the fix lacks")
        at, dim = np.array([places[tag] for tag in landmarks], dtype=np.int64), self.group.dim
        rows = (dim * at[:, None] + np.arange(dim)).ravel()
        covariance = self.covariance[np.ix_(rows, rows)]
        covariance += (
            BEND * min(self.turn_rad2, MOST_TURN_RAD2) * across(covariance, dim * np.arange(len(at)), dim)
        )
        return ProtectedJoint(
            local_frame_name(self.robot, self.pose),
            self.means[at],
            np.empty((0, self.group.size)),
            MARGIN**2 * covariance,
            levels_m=lambda positions: self.levels_m(positions @ self.follows[rows]),
        )

    @cached_property
    def each(self) -> Estimates:
        return self.joint((ids := np.sort(self.ids)).tolist(), [], self.pose).each(ids)

    def after(self, seen: Seen, placed: Callable[[int], Placed]) -> "Surroundings":
        """As seen from the last pose of those sightings. It passes over those that it can't weigh."""
        seen = seen.take(np.argsort(seen.poses, kind="stable"))
        origins = np.array([placed(pose).mean[: self.group.dim] for pose in seen.poses.tolist()])
        bows_m = np.einsum("nii->n", regular.inverse(seen.informations)) / 2
        ranges = np.linalg.norm(seen.places - origins, axis=1) / np.einsum("nii->n", seen.informations) ** 0.5
        usable = seen.take(np.flatnonzero((seen.poses >= self.pose) & (bows_m < _MOST_BOW * ranges)))
        moved = self
        for start in range(0, len(usable.tags), _AT_ONCE):
            some = usable.take(slice(start, start + _AT_ONCE))
            moved = moved.at(int(some.poses[-1]), placed, some)
        if len(moved.ids) > 2 * MOST_TAGS or not np.isin(seen.tags, moved.ids).all():
            raise NeedsSolve("a new tag that it can't place")
        for at in range(len(moved.ids) - len(self.ids)):
            rows = slice(at * self.group.dim, (at + 1) * self.group.dim)
            near_m = _BESIDE_M + _BESIDE_SIGMAS * moved.covariance[rows, rows].trace() ** 0.5
            if (np.linalg.norm(moved.means - moved.means[at], axis=1) < near_m).sum() > 1:
                raise NeedsSolve("a new tag at another's spot, so that one id may be misread")
        return moved

    def at(self, pose: int, placed: Callable[[int], Placed], seen: Seen | None = None) -> "Surroundings":
        """As seen from that later pose. One chain of steps leads there, through the sightings' poses."""
        group, dim, dof, here = self.group, self.group.dim, self.group.dof, placed(self.pose)
        poses, of_sighting = np.unique([*(seen.poses if seen else ()), pose], return_inverse=True)
        means, spreads, drifts = map(np.array, zip(*map(placed, map(int, poses)), strict=True))
        carry = group.adjoint(group.inverse(here.mean))
        means, spreads = group.between(here.mean, means), carry @ (spreads - here.spread) @ carry.T
        drifts = carry @ (drifts - here.drifts)

        # The unknowns are the tags, the odometry's errors, and the noise of the steps to that pose.
        places = group.to_local(here.mean, seen.places) if seen else np.empty((0, dim))
        state = self._with(seen.tags if seen else self.ids[:0], places, drifts.shape[2])
        tags, known = state.means.size, len(state.covariance)
        values, follows = np.r_[state.means.ravel(), state.errors, np.zeros(dof)], state.follows
        covariance, follows = block_diag(state.covariance, spreads[-1]), np.pad(follows, ((0, dof), (0, 0)))
        if seen:
            of_sighting, order, turn = of_sighting[:-1], np.argsort(state.ids), group.rotation(here.mean)
            at, levers = order[state.ids.searchsorted(seen.tags, sorter=order)], group.generators(places)
            slope = np.zeros((places.size, known + dof))
            slope[np.arange(places.size), (dim * at[:, None] + np.arange(dim)).ravel()] = 1.0
            slope[:, tags:known] = -(levers @ drifts[of_sighting]).reshape(places.size, -1)
            swayed = (levers @ spreads[of_sighting]).reshape(-1, dof)
            # Two sightings share the noise of the steps to the earlier.
            shared, cross = np.triu(swayed @ levers.reshape(-1, dof).T), slope @ covariance
            spread = cross @ slope.T + shared + np.triu(shared, 1).T
            each = np.einsum("iaib->iab", spread.reshape(len(at), dim, len(at), dim))
            each += turn.T @ regular.inverse(seen.informations) @ turn
            cross[:, known:], gaps = -swayed, places.ravel() - slope @ values
            weighed = regular.solve(spread, np.column_stack([gaps, cross]))
            if not 0 <= gaps @ weighed[:, 0] < gate(len(gaps), _FALSE_ALARM):
                raise NeedsSolve("sightings that disagree")
            gains = weighed[:, 1:].T
            values, covariance = values + gains @ gaps, covariance - gains @ cross
            follows -= gains @ (slope @ follows)

        points, errors = values[:tags].reshape(-1, dim), values[tags:known]
        mean = group.compose(group.exp(drifts[-1] @ errors + values[known:]), means[-1])
        for_pose, turn = np.hstack([drifts[-1], np.eye(dof)]), group.rotation(mean)
        slope = np.eye(known, known + dof)
        slope[:tags, :tags] = np.kron(np.eye(len(points)), turn.T)
        slope[:tags, tags:] = -(turn.T @ group.generators(points)).reshape(tags, dof) @ for_pose
        turns = for_pose[dim:] @ covariance[tags:, tags:] @ for_pose[dim:].T
        covariance = slope @ covariance @ slope.T
        return replace(
            state,
            pose=pose,
            means=group.to_local(mean, points),
            covariance=(covariance + covariance.T) / 2,
            errors=errors,
            follows=slope @ follows,
            whole_m=self.whole_m - float(np.linalg.norm(mean[:dim])),
            turn_rad2=self.turn_rad2 + float(turns.trace()),
        )

    def _with(self, tags: Ints, places: Floats, errors: int) -> "Surroundings":
        """The same with so many errors of the odometry, and in front any of those tags that it lacks."""
        new, firsts = np.unique(tags, return_index=True)
        firsts, more = firsts[~np.isin(new, self.ids)], errors - len(self.errors)
        if not (size := places[firsts].size) and not more:
            return self
        return replace(
            self,
            ids=np.append(tags[firsts], self.ids),
            means=np.vstack([places[firsts], self.means]),
            covariance=block_diag(_UNSEEN_M**2 * np.eye(size), self.covariance, np.eye(more)),
            errors=np.pad(self.errors, (0, more)),
            follows=np.pad(self.follows, ((size, more), (0, 0))),
        )
