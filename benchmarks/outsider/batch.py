"""The batch solution of some measurements, by Gauss-Newton with numerical Jacobians.

A variable is `(robot, pose)` or `(TAG, id)`. Each has a position and a rotation, and a tag's rotation is
unused. An error is along the mine's axes for a position, and about the variable's own axes for a rotation.
"""

from collections import defaultdict

import numpy as np
import qdldl
from scipy import sparse

from benchmarks.outsider import rotations

TAG, NUDGE = -1, 1e-6
# Where a path begins, a prior at the guess holds frames that nothing ties. Rounding spoils a looser one.
LOOSE_M, LOOSE_RAD = 30.0, 0.3


def variables_of(robot, m):
    if m["kind"] == "odometry":
        return (robot, m["from"]), (robot, m["to"])
    own = [(robot, m["pose"])] if "pose" in m else []
    tag = [(TAG, m["landmark"])] if "landmark" in m else []
    return *own, *tag, *([(m["peer"], m["peer_pose"])] if "peer" in m else [])


def _wrapped(angles):
    return (angles + np.pi) % (2 * np.pi) - np.pi


def _residuals(kind, model, values):
    """A function of the poses of the variables that such measurements name."""
    if kind in ("odometry", "closure", "pose_prior"):
        stated = rotations.pose_of(values)

        def of_poses(*ends):
            place, turn = rotations.between(stated, rotations.between(*ends) if ends[1:] else ends[0])
            return np.hstack([place, rotations.log(turn)])

        return of_poses
    if kind == "survey":
        return lambda tag: tag[0] - values
    if kind == "rotation":
        return lambda pose: rotations.log(values.swapaxes(1, 2) @ pose[1])
    if kind == "tilt":
        return lambda pose: _wrapped(rotations.roll_and_pitch(pose[1]) - values)

    def of_sighting(pose, tag):
        seen = rotations.into(pose[1], tag[0] - pose[0])
        if model == "position":
            return seen - values
        misses = rotations.range_and_bearing(seen) - values
        return np.hstack([misses[:, :1], _wrapped(misses[:, 1:])])

    return of_sighting


def _root_of(m):
    return np.diag(1 / np.array(m["sigma"])) if "sigma" in m else np.linalg.cholesky(m["information"]).T


class Batch:
    def __init__(self, measurements, guess, wanted):
        """It takes pairs of a robot and a measurement. Only what is wanted has a covariance."""
        self.index, by_kind = {}, defaultdict(list)
        for robot, m in measurements:
            ends = [self.index.setdefault(key, len(self.index)) for key in variables_of(robot, m)]
            if m["kind"] != "start":
                by_kind[m["kind"], m.get("model")].append((ends, m["value"], _root_of(m)))
        self.places, self.turns = map(np.array, zip(*map(guess, self.index), strict=True))
        self.dimension = self.places.shape[1]
        self.size = 3 * (self.dimension - 1)
        root = np.diag(1 / np.where(np.arange(self.size) < self.dimension, LOOSE_M, LOOSE_RAD))
        for key in self.index.keys() - {(x, m["to"]) for x, m in measurements if "to" in m}:
            if key[0] != TAG:
                value = rotations.values_of(*self.pose(key))
                by_kind["pose_prior", None].append(([self.index[key]], value, root))
        groups = []
        for kind, rows in by_kind.items():
            ends, values, roots = map(np.array, zip(*rows, strict=True))
            groups.append((ends, _residuals(*kind, values), roots))
        solver = self._solve(groups)
        self._at = {key: at for at, key in enumerate(x for x in wanted if x in self.index)}
        unknowns = np.array([self.index[key] for key in self._at], dtype=int)[:, None] * self.size
        unknowns = (unknowns + np.arange(self.size)).ravel()
        is_used = [axis < self.dimension or key[0] != TAG for key in self._at for axis in range(self.size)]
        self._covariance = np.zeros((len(unknowns), len(unknowns)))
        for column in np.flatnonzero(is_used):
            unit = np.zeros(len(self.index) * self.size)
            unit[unknowns[column]] = 1.0
            self._covariance[column] = solver.solve(unit)[unknowns]

    def _moved(self, places, turns, by):
        return places + by[..., : self.dimension], turns @ rotations.exp(by[..., self.dimension :])

    def _linearised(self, ends, residuals, roots):
        poses = [(self.places[end], self.turns[end]) for end in ends.T]
        misses, columns = residuals(*poses), []
        for at, pose in enumerate(poses):
            for nudge in NUDGE * np.eye(self.size):
                nudged = [*poses[:at], self._moved(*pose, nudge), *poses[at + 1 :]]
                columns.append((residuals(*nudged) - misses) / NUDGE)
        blocks = roots @ np.stack(columns, -1)
        unknowns = (ends[:, :, None] * self.size + np.arange(self.size)).reshape(len(ends), 1, -1)
        layout = np.broadcast_to(unknowns, blocks.shape).ravel(), np.arange(0, blocks.size + 1, len(columns))
        jacobian = sparse.csr_array((blocks.ravel(), *layout), (misses.size, len(self.index) * self.size))
        return jacobian, np.einsum("nij,nj->ni", roots, misses).ravel()

    def _solve(self, groups):
        for count in range(40):
            jacobians, misses = zip(*(self._linearised(*group) for group in groups), strict=True)
            jacobian = sparse.vstack(jacobians)
            information = jacobian.T @ jacobian
            information += sparse.diags_array(1.0 * (information.diagonal() == 0))  # The tags' rotations.
            solver, pull = qdldl.Solver(sparse.csc_matrix(information)), jacobian.T @ np.concatenate(misses)
            step, share = (
                solver.solve(-pull),
                1.0 if count < 6 else 0.5,
            )  # Full steps can swing about a hinge.
            self.places, self.turns = self._moved(
                self.places, self.turns, share * step.reshape(-1, self.size)
            )
            self.has_converged = -pull @ step < 1e-4  # The step was a hundredth of a sigma.
            if self.has_converged:
                break
        return solver

    def pose(self, key):
        return self.places[self.index[key]], self.turns[self.index[key]]

    def has_covariance(self, *keys):
        return all(key in self._at for key in keys)

    def covariance(self, *keys):
        rows = np.concatenate([self._at[key] * self.size + np.arange(self.size) for key in keys])
        return self._covariance[np.ix_(rows, rows)]

    def seen_from(self, origin, key):
        """The position of a variable in the frame of a pose, with its covariance."""

        def seen(by):
            place, turn = self._moved(*self.pose(origin), by[: self.size])
            return rotations.into(turn, self._moved(*self.pose(key), by[self.size :])[0] - place)

        mean = seen(np.zeros(2 * self.size))
        jacobian = np.array([seen(by) - mean for by in NUDGE * np.eye(2 * self.size)]).T / NUDGE
        return mean, jacobian @ self.covariance(origin, key) @ jacobian.T
