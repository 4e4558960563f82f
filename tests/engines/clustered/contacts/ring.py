"""Makes robots' logs in one winding ring of tunnel. Every measurement has the noise that it states."""

from collections import defaultdict
from dataclasses import dataclass

import numpy as np
from scipy.spatial.transform import Rotation

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Closure, Odometry, PosePrior, Sighting, Start, Tilt
from tests.engines.clustered.fleet.table import renumbered

STEP_NOISE, PRIOR_NOISE, CLOSURE_NOISE = (0.002, 0.0005), (0.02, 0.002), (0.05, 0.01)  # Metres and radians.
TILT_RAD = 0.005
STRAGGLE_S = 30.0
CLOSURE_REACH_M = 5.0


@dataclass(frozen=True)
class Sensors:
    """What a robot measures besides its odometry."""

    reach_m: float = 10.0
    half_view_rad: float = np.pi
    noise: tuple[float, float] = (0.05, 0.01)  # Of a range, and of an angle.
    seen: float = 1.0  # The chance that a tag in view is sighted from a pose.
    late_s: float = 0.0  # Sightings are posted this long after their pose.
    straggling: float = 0.0  # The share that are instead posted at any time in the next `STRAGGLE_S`.
    tilted: float = 0.0  # The chance that a pose has a tilt.


@dataclass(frozen=True)
class Route:
    """By pose: the time, the metres along the ring, and the turn away from the ring's direction."""

    times: np.ndarray
    along: np.ndarray
    yaws: np.ndarray

    @classmethod
    def steady(cls, start_m, seconds, speed, rate=10):
        times = np.arange(int(seconds * rate)) / rate
        return cls(times, start_m + speed * times, np.full(len(times), np.pi * (speed < 0)))

    @classmethod
    def shuttle(cls, start_m, legs, rate):
        """Each leg is a speed and a number of poses. At a speed of 0 the robot turns half round."""
        speeds = np.concatenate([[0.0], *([speed] * count for speed, count in legs)])
        turns = np.concatenate([[0.0], *([np.pi / count * (speed == 0)] * count for speed, count in legs)])
        return cls(np.arange(len(speeds)) / rate, start_m + speeds.cumsum() / rate, turns.cumsum())


class Ring:
    def __init__(self, seed, length_m, spacing_m, dim=2, untagged=(0, 0)):
        """Tags are on alternate walls, but for the `untagged` stretch of metres along the ring."""
        self._rng, self._length_m, self._group = np.random.default_rng(seed), length_m, GROUPS[dim]
        self._logs, self._poses, self._times = defaultdict(list), {}, {}
        along = np.arange(0, length_m, spacing_m)
        along = along[(along < untagged[0]) | (along >= untagged[1])]
        walls, heights = 2.2 * (-1.0) ** np.arange(len(along)), self._rng.uniform(-1, 2, len(along))
        offsets = np.column_stack([0 * along, walls, heights])[:, :dim]
        self._tags = self._group.from_local(self._poses_at(along, 0 * along), offsets)

    def drive(self, robot, route, sensors, has_prior=True):
        poses = self._poses[robot] = self._poses_at(route.along, route.yaws)
        times = self._times[robot] = route.times
        if has_prior:
            self.add_prior(robot, 0)
        else:
            self._add(robot, Start, times[0], pose=0)
        for pose, step in enumerate(self._group.between(poses[:-1], poses[1:]), start=1):
            self._add(robot, Odometry, times[pose], from_=pose - 1, to=pose, **self._noisy(step, STEP_NOISE))
        self._add_sightings(robot, sensors)
        for pose in np.flatnonzero(self._rng.random(len(poses)) < sensors.tilted).tolist():
            roll_and_pitch = Rotation.from_matrix(self._group.rotation(poses[pose])).as_euler("xyz")[:2]
            value = self._rng.normal(roll_and_pitch, TILT_RAD).tolist()
            self._add(robot, Tilt, times[pose], pose=pose, value=value, sigma=[TILT_RAD] * 2)

    def add_prior(self, robot, pose, noise=PRIOR_NOISE):
        reading = self._noisy(self._poses[robot][pose], noise)
        self._add(robot, PosePrior, self._times[robot][pose], pose=pose, **reading)

    def add_closures(self, robot, peer, count, noise=CLOSURE_NOISE, latest_s=0.0):
        """From up to `count` poses to where the peer has been. Each is posted up to `latest_s` late."""
        ours, theirs, dim = self._poses[robot], self._poses[peer], self._group.dim
        for pose in self._rng.choice(len(ours), count, replace=False).tolist():
            t = self._times[robot][pose]
            is_near = np.linalg.norm(theirs[:, :dim] - ours[pose, :dim], axis=1) < CLOSURE_REACH_M
            passed = np.flatnonzero(is_near & (self._times[peer] <= t - (peer == robot)))
            if len(passed):
                other, posted_s = int(self._rng.choice(passed)), t + self._rng.uniform(0, latest_s)
                reading = self._noisy(self._group.between(ours[pose], theirs[other]), noise)
                self._add(robot, Closure, posted_s, pose=pose, peer=peer, peer_pose=other, **reading)

    def logs(self):
        return {robot: renumbered(sorted(log, key=lambda m: m.t)) for robot, log in self._logs.items()}

    def _add(self, robot, kind, t, **fields):
        if "value" in fields:  # Few digits keep stored logs small.
            fields["value"] = np.round(fields["value"], 5).tolist()
        self._logs[robot].append(kind(seq=0, t=round(float(t), 4), **fields))

    def _add_sightings(self, robot, sensors):
        group, (metres, radians) = self._group, sensors.noise
        sigma = [metres] + [radians] * (group.dim - 1)
        for pose, (place, t) in enumerate(zip(self._poses[robot], self._times[robot], strict=True)):
            polar = group.polar(group.to_local(place, self._tags))[0]
            in_view = (polar[:, 0] < sensors.reach_m) & (np.abs(polar[:, 1]) <= sensors.half_view_rad)
            for tag in np.flatnonzero(in_view & (self._rng.random(len(polar)) < sensors.seen)).tolist():
                reading = {"value": self._rng.normal(polar[tag], sigma).tolist(), "sigma": sigma}
                straggles = sensors.straggling and self._rng.random() < sensors.straggling
                late_s = self._rng.uniform(0, STRAGGLE_S) if straggles else sensors.late_s
                self._add(robot, Sighting, t + late_s, pose=pose, landmark=tag, **reading)

    def _noisy(self, pose, noise):
        group, (metres, radians) = self._group, noise
        sigma = [metres] * group.dim + [radians] * (group.dof - group.dim)
        return {"value": group.retract(pose, self._rng.normal(0, sigma)).tolist(), "sigma": sigma}

    def _points_at(self, along):
        angle = 2 * np.pi * along / self._length_m
        radius = self._length_m / (2 * np.pi) * (1 + 0.06 * np.sin(5 * angle))
        height = self._length_m / 150 * np.sin(3 * angle) * (self._group.dim == 3)
        return np.column_stack([radius * np.cos(angle), radius * np.sin(angle), height])

    def _poses_at(self, along, yaws):
        points, dim = self._points_at(along), self._group.dim
        x, y, z = (self._points_at(along + 0.01) - points).T
        angles = np.column_stack([np.arctan2(y, x), -np.arctan2(z, np.hypot(x, y)), yaws])
        turns = Rotation.from_euler("ZYZ", angles).as_matrix()
        return self._group.pose_of(turns[:, :dim, :dim], points[:, :dim])
