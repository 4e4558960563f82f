"""Dead reckoning from a fix, for as long as nothing that the robot measures could overturn that fix.

`Track.follow` has the list of what may be passed over without a solve. Nothing here decides which
measurement is false, and nothing but a step moves the pose.
"""

from collections.abc import Sequence
from contextlib import suppress
from functools import cache

import numpy as np

from driftmap.gaussian import regular
from driftmap.gaussian.gate import gate
from driftmap.gaussian.readings import as_points, noise_roots
from driftmap.gaussian.widening import pose_turns, widened
from driftmap.geometry import Group
from driftmap.geometry.group import times
from driftmap.geometry.vertical import tilt_residual, up_of
from driftmap.model.arrays import Floats
from driftmap.model.beliefs import MINE_FRAME, Estimates
from driftmap.model.measurements import Closure, Measurement, Noisy, Odometry, Sighting, Tilt
from driftmap.outliers.structure.ends import UNKNOWN_SIGMA
from driftmap.robot.fixes import Fix
from driftmap.robot.surroundings import NeedsSolve, Placed, Seen, Surroundings

# No sighting corrects these steps, so they may have a wheel's and a gyro's usual errors beside their noise.
WHEEL_SCALE, GYRO_RAD_PER_S = 0.01, np.radians(0.1)
# The share of sound measurements that wait for a solve. It is far above the share that a solve rejects.
_FALSE_ALARM = 1e-4
_MOST_BLIND = 5  # Steps since a sighting. A solve doubts a halt that no tag checks.
_LONG_GAP = 10  # Usual steps, or seconds if that is more.
_AXES = "roll", "pitch", "yaw"


@cache
def _gate(dof: int) -> float:
    return gate(dof, _FALSE_ALARM)


def _require_agreement(gaps: Floats, covariances: Floats, otherwise: str) -> None:
    squares = (gaps * regular.solve(covariances, gaps[..., None])[..., 0]).sum(axis=-1)
    if not np.all(np.abs(squares) <= _gate(gaps.shape[-1])):
        raise NeedsSolve(otherwise)


class Track:
    """The poses and tags since a fix, in the frame of its pose. After an exception it is of no more use."""

    def __init__(self, group: Group, robot: int, fix: Fix, earlier: Sequence[Measurement]) -> None:
        """`earlier` is the end of the log that the fix holds, for late sightings and keyframes."""
        known = fix.estimate
        assert known.times is not None
        self._group, self._robot, self._fix = group, robot, fix
        self.pose, self._t, self.reckoned_s = int(known.ids[0]), float(known.times[0]), 0.0
        axes = group.along_frame_axes(known.means[0])
        self._solved_spread = axes.T @ known.covariances[0] @ axes
        self._found = {name: error.covered for name, error in fix.provenance.calibration.items()}

        # The drifts are by each usual error of the sensors, and last by all those that were found.
        drifts = np.zeros((group.dof, 2 + group.dof - group.dim))
        self._poses = {self.pose: Placed(group.identity(), np.zeros((group.dof, group.dof)), drifts)}
        self._oldest = self.pose
        self._step_into = {max(m.from_, m.to): m for m in reversed(earlier) if isinstance(m, Odometry)}
        named = (pose for step in self._step_into.values() for pose in (step.from_, step.to))
        before = max((pose for pose in named if pose < self.pose), default=self.pose)
        self._pace = group.difference(self._placed(before).mean, group.identity())  # The last move.
        self._span_s = self._t - self._step_into[before].t if before in self._step_into else 0.0  # Its time.
        times_s = [step.t for step in self._step_into.values()] or [0.0]
        self._usual_s = float(np.ptp(times_s)) / max(len(times_s) - 1, 1)
        self._last_tilt = next((m for m in reversed(earlier) if isinstance(m, Tilt)), None)
        self._surroundings, self._blind = fix.surroundings if fix.is_plain else None, 0
        # By tag: the pose and the value of its last sighting.
        self._last = {m.landmark: (m.pose, m.value) for m in earlier if isinstance(m, Sighting)}
        # By tag: running totals of the information matrices of its places, with their vectors beside them.
        self._totals: dict[int, Floats] = {}

    def follow(self, measurements: Sequence[Measurement]) -> None:
        """Raises `NeedsSolve` for every measurement that is not known to leave the fix standing."""
        sightings = []
        for m in measurements:
            match m:
                case Odometry() if max(m.from_, m.to) > self.pose:
                    self._drive(m)
                case Sighting() if m.model != "pose" or m.landmark not in self._fix.provenance.few_rotations:
                    sightings.append(m)
                    self._blind = 0
                case Tilt():
                    self._check_tilt(m)
                case Closure(trusted=False) if m.peer != self._robot:
                    pass  # No belief uses it until the peer has tested it, or it is flooded as a record.
                case _:
                    raise NeedsSolve(f"a {type(m).__name__}")
        if sightings:
            self._check_sightings(as_points(self._group, sightings))

    def surroundings(self) -> Surroundings | None:
        """As seen from the newest pose, unless those take a solve."""
        found = self._surroundings
        return found.at(self.pose, self._placed) if found and found.pose != self.pose else found

    def estimate(self) -> Estimates:
        group, known, newest = self._group, self._fix.estimate, self._poses[self.pose]
        mean = group.compose(known.means[0], newest.mean)
        carry = group.adjoint(group.inverse(newest.mean))
        shorter = max(self._usual_s / self._span_s, 1.0) if self._span_s > 0 else 1.0  # Than a usual step.
        lag = self._found.get("camera_lag_poses", 0.0) * shorter * self._pace
        spread = carry @ (self._solved_and_found() + self._usual_errors()) @ carry.T + np.outer(lag, lag)
        axes = group.along_frame_axes(mean[None])
        plain = axes @ spread @ axes.mT
        covariance = widened((plain + plain.mT) / 2, pose_turns(plain, group.dim), 1.0, group.dim)
        regular.cholesky(covariance)  # Raises if an unmeasured axis has left nothing of the others.
        return Estimates(
            np.array([self.pose]), known.frames, mean[None], covariance, times=np.array([self._t])
        )

    def _usual_errors(self) -> Floats:
        _, spread, drifts = self._poses[self.pose]
        return spread + drifts[:, :-1] @ drifts[:, :-1].T

    def _solved_and_found(self) -> Floats:
        """The fix covers the same errors up to its own pose, so the two parts add as sigmas do."""
        solved, drift = self._solved_spread, self._poses[self.pose].drifts[:, -1]
        if not (drift.any() and solved.any()):
            return solved + np.outer(drift, drift)
        share = min(float(drift @ regular.solve(solved, drift)), 1.0) ** 0.5
        return (1 + share) * solved + (1 + 1 / share) * np.outer(drift, drift)

    def _noise(self, measurements: Sequence[Noisy], size: int) -> Floats:
        spreads = regular.inverse(noise_roots(measurements, size)) * self._fix.provenance.noise_scale
        return spreads @ spreads.mT

    def _placed(self, pose: int) -> Placed:
        """A pose before the fix is reached by going back along the steps, and then along any side branch."""
        while pose < self._oldest and (step := self._step_into.get(self._oldest)):
            self._oldest = min(step.from_, step.to)
            self._join(step, self._oldest)
        step = self._step_into.get(pose)
        if pose not in self._poses and step and min(step.from_, step.to) in self._poses:
            self._join(step, pose)
        if pose not in self._poses:
            raise NeedsSolve("a pose from long ago")
        return self._poses[pose]

    def _join(self, step: Odometry, pose: int) -> Floats:
        """Places one end of a step by the other, and returns the step's covariance."""
        group, is_forward = self._group, pose == step.to
        other, move = (
            self._placed(step.from_ if is_forward else step.to),
            group.normalised(np.array(step.value)),
        )
        mean = group.compose(other.mean, move if is_forward else group.inverse(move))
        noise = self._noise([step], group.dof)[0] * self._found.get("odometry_noise", 1.0) ** 2
        if noise.diagonal().max() >= UNKNOWN_SIGMA**2:
            raise NeedsSolve("a step that leaves an axis unmeasured, and may start a frame")
        carry = group.adjoint(mean if is_forward else other.mean)
        self._poses[pose] = Placed(mean, other.spread + carry @ noise @ carry.T, other.drifts)
        return np.asarray(noise)

    def _drive(self, step: Odometry) -> None:
        """To a new pose, from the newest or from a keyframe."""
        group, dim, pose = self._group, self._group.dim, max(step.from_, step.to)
        noise = self._join(step, pose)
        pace = group.difference(self._poses[self.pose].mean, self._poses[pose].mean)
        span_s = min(max(step.t - self._t, 0.0), np.pi / GYRO_RAD_PER_S)
        if span_s > _LONG_GAP * max(self._usual_s, 1.0):
            raise NeedsSolve("a long gap, over which a gyro's bias would leave the heading unknown")
        # Poses may come at uneven times, or only their time stamps may be uneven.
        expected = self._pace, self._pace * (span_s / self._span_s if self._span_s > 0 else 1.0)
        gap = min((pace - each for each in expected), key=np.linalg.norm)
        # Three poses that are each measured from one keyframe have six variances in their second difference.
        _require_agreement(gap, 6 * noise, "a step unlike the last")

        stretch = self._fix.provenance.tag_sizes.get(self._robot, 1.0) - 1
        before = self._poses[self.pose].drifts
        errors = np.zeros(before.shape)
        errors[:dim, 0] = np.hypot(WHEEL_SCALE, stretch) * pace[:dim]
        errors[dim:, 1:-1] = GYRO_RAD_PER_S * span_s * np.eye(group.dof - dim)
        turns = [self._found.get(f"gyro_{axis}_rad", 0.0) for axis in _AXES[dim - group.dof :]]
        errors[:, -1] = np.append(self._found.get("wheel_scale", 0.0) * pace[:dim], turns)
        placed = self._poses[pose]
        self._poses[pose] = placed._replace(drifts=before + group.adjoint(placed.mean) @ errors)
        self._blind += 1
        has_halted = (
            self._blind > _MOST_BLIND and pace[:dim] @ pace[:dim] < gate(dim) * noise[:dim, :dim].trace()
        )
        if has_halted or min(step.from_, step.to) != self.pose:
            self._surroundings = None
        self.reckoned_s += span_s
        self.pose, self._t, self._pace, self._span_s = pose, step.t, pace, span_s

    def _check_tilt(self, tilt: Tilt) -> None:
        group, placed = self._group, self._placed(tilt.pose)
        up, spread = self._vertical()
        up = up @ group.rotation(placed.mean)
        gaps, for_turn, _ = tilt_residual(up[None], np.array([tilt.value]), noise_roots([tilt], 2)[..., 1])
        slope = for_turn @ group.rotation(placed.mean).T
        turns = spread + placed.spread[3:, 3:]
        _require_agreement(gaps, self._noise([tilt], 2) + slope @ turns @ slope.mT, "a tilt that disagrees")

    def _vertical(self) -> tuple[Floats, Floats]:
        """Which way is up, and its covariance as a turn. In a local frame, the last solved tilt says so."""
        if self._fix.estimate.frames == [MINE_FRAME]:
            return self._group.rotation(self._fix.estimate.means[0])[2], self._solved_spread[3:, 3:]
        if not (tilt := self._last_tilt) or tilt.seq in self._fix.rejected:
            raise NeedsSolve("a tilt with none to agree with")
        placed = self._placed(tilt.pose)
        spread = placed.spread[3:, 3:] + self._noise([tilt], 2).max() * np.eye(3)
        return self._group.rotation(placed.mean) @ up_of(np.array(tilt.value)), spread

    def _check_sightings(self, sightings: Sequence[Sighting]) -> None:
        group, tags = self._group, np.array([m.landmark for m in sightings])
        seen_from = np.array([self._placed(m.pose).mean for m in sightings])
        points, roots = np.array([m.value for m in sightings], dtype=float), noise_roots(sightings, group.dim)
        is_polar = np.array([m.model != "position" for m in sightings])
        points[is_polar] = group.cartesian(points[is_polar])
        roots[is_polar] = roots[is_polar] @ group.polar(points[is_polar])[1]
        roots = roots @ group.rotation(seen_from).mT / self._fix.provenance.noise_scale
        seen = Seen(
            np.array([m.pose for m in sightings]), tags, group.from_local(seen_from, points), roots.mT @ roots
        )
        places = _with_vectors(seen.informations, seen.places)
        for tag in set(tags.tolist()):
            self._check_tag(tag, places[tags == tag])
        before, self._surroundings = self._surroundings, None
        if before:
            seen = seen.take(np.flatnonzero([*map(self._is_new, sightings)]))
            with suppress(NeedsSolve, np.linalg.LinAlgError):
                self._surroundings = before.after(seen, self._placed) if len(seen.tags) else before

    def _is_new(self, m: Sighting) -> bool:
        """A solve may count a repeated reading only once."""
        pose, value = self._last.get(m.landmark, (-1, None))
        self._last[m.landmark] = max(pose, m.pose), m.value
        return m.pose > pose and m.value != value

    def _check_tag(self, tag: int, places: Floats) -> None:
        """However its places are split into earlier and later ones, the two means must agree.

        So a slow drift shows as well as a jump. The first place is the fix's, unless the tag is new.
        """
        if tag in self._totals:
            totals = np.vstack([self._totals[tag], self._totals[tag][-1] + places.cumsum(axis=0)])
        elif solved := self._fix.near.get(tag):
            first = _with_vectors(regular.inverse(solved.covariance), solved.mean)
            totals = np.vstack([first[None], places]).cumsum(axis=0)
        elif tag in self._fix.mapped:
            raise NeedsSolve("a tag that the map has elsewhere")
        else:
            totals = places.cumsum(axis=0)
        self._totals[tag] = totals
        if len(totals) == 1:
            return
        some = np.vstack([totals[:-1], places])  # Each new place is also set against all the rest.
        sides = np.stack([some, totals[-1] - some])
        covariances = regular.inverse(sides[..., :-1])
        means = times(covariances, sides[..., -1])
        slope = self._group.generators(means[0, 0])
        _, spread, drifts = self._poses[self.pose]
        both = covariances.sum(axis=0) + slope @ (spread + drifts @ drifts.T) @ slope.T
        _require_agreement(means[1] - means[0], both, "a tag in two places")


def _with_vectors(information: Floats, means: Floats) -> Floats:
    return np.concatenate([information, information @ means[..., None]], axis=-1)
