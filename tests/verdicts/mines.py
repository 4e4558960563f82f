"""Small mines made by hand: a tunnel, its tags, and drives whose sensors a test can spoil.

Unless it is spoilt, every measurement has the Gaussian noise that it states. Frozen tests depend on the
order of the draws, so a new kind of draw must be off by default.
"""

from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass

import msgspec
import numpy as np
from scipy.spatial.transform import Rotation

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Measurement

UNMEASURED = 100.0  # The sigma of an axis that a sensor doesn't measure. Its value is posted as 0.
ACCELERATION_M_S2 = 0.7


@dataclass(frozen=True)
class Wheels:
    """Odometry, with its noise for each step."""

    sigma_m: float = 0.002
    sigma_rad: float = 0.0005
    growth: tuple = (0.0, 0.0)  # Of those two, for each metre of the step.
    roughness: float = 1.0  # The true noise over the stated.
    scale: float = 1.0
    bias_deg_s: float = 0.0  # Of the heading.
    tipping_deg_s: tuple = (0.0, 0.0)  # The bias of roll and pitch.
    askew_rad: tuple = ()  # As a camera's.
    slip: Callable = lambda t, step: None  # Gives a false step in place of the true one, or None.


@dataclass(frozen=True)
class Camera:
    """Gives range and bearing, or else positions."""

    sigma_m: float = 0.05
    sigma_rad: float = 0.01
    gives_positions: bool = False
    reach_m: float = 10.0
    field_rad: float = 2 * np.pi
    every: int = 1  # It looks once in so many poses.
    chance: float = 1.0  # That a look finds a tag in view.
    roughness: float = 1.0
    scale: float = 1.0
    lag_poses: int = 0
    askew_rad: tuple = ()  # Its turn from where it is taken to be: about z, or in 3D a rotation vector.


@dataclass(frozen=True)
class Inclinometer:
    sigma_rad: float
    every: int
    askew_rad: tuple = (0.0, 0.0)


def go(metres, top_m_s):
    """A leg from rest to rest. Like every leg, it gives the distance and the turn so far, by pose."""
    top_m_s = min(top_m_s, (metres * ACCELERATION_M_S2) ** 0.5)
    seconds = metres / top_m_s + top_m_s / ACCELERATION_M_S2

    def leg(hz):
        t = np.arange(1, int(seconds * hz) + 1) / hz
        speeds = np.minimum(top_m_s, ACCELERATION_M_S2 * np.minimum(t, seconds - t))
        return np.cumsum(speeds) / hz, np.zeros(len(t))

    return leg


def cruise(seconds, m_s):
    def leg(hz):
        t = np.arange(1, int(seconds * hz) + 1) / hz
        return m_s * t, np.zeros(len(t))

    return leg


def stop(seconds):
    return cruise(seconds, 0.0)


def turn_round(seconds=4):
    def leg(hz):
        shares = np.linspace(0, 1, int(seconds * hz) + 1)[1:]
        return np.zeros(len(shares)), np.pi * (1 - np.cos(np.pi * shares)) / 2

    return leg


def there_and_back(metres, top_m_s):
    return [go(metres, top_m_s), turn_round(), go(metres, top_m_s)]


class Tunnel:
    """A centre line that winds, and in 3D also rises and falls. `bend` is its greatest curvature."""

    STEP_M, MARGIN_M = 0.05, 30

    def __init__(self, dim, length_m, bend, grade, phase):
        self.group, self.length_m = GROUPS[dim], length_m
        self._along_m = np.arange(-self.MARGIN_M, length_m + self.MARGIN_M, self.STEP_M)
        portal = round(self.MARGIN_M / self.STEP_M)
        yaws = np.cumsum(bend * np.sin(self._along_m / 14 + phase)) * self.STEP_M
        self._yaws = yaws - yaws[portal]
        self._climbs = grade * np.sin(self._along_m / 20) * (dim == 3)
        level = np.cos(self._climbs)
        ahead = np.array([np.cos(self._yaws) * level, np.sin(self._yaws) * level, np.sin(self._climbs)])
        places = np.cumsum(ahead, axis=1) * self.STEP_M
        self._places = places - places[:, [portal]]

    def at(self, along_m, left_m=0.0, up_m=0.0, turn_rad=0.0):
        """The pose or poses there."""
        columns = self._yaws, self._climbs, *self._places
        yaw, climb, x, y, z = (np.interp(along_m, self._along_m, column) for column in columns)
        x, y = x - np.sin(yaw) * left_m, y + np.cos(yaw) * left_m
        if self.group.dim == 2:
            return self.group.normalised(np.stack([x, y, yaw + turn_rad], axis=-1))
        turns = Rotation.from_euler("ZYZ", np.stack(np.broadcast_arrays(yaw, -climb, turn_rad), axis=-1))
        return np.concatenate([np.stack([x, y, z + up_m], axis=-1), turns.as_quat()], axis=-1)

    def path(self, legs, hz, start_m, left_m):
        """The poses of a drive. One that starts at the far end faces the portal."""
        along_m, turns = [start_m], [np.pi * (start_m == self.length_m)]
        for leg in legs:
            gone_m, turned = leg(hz)
            along_m.extend(along_m[-1] + np.sign(np.cos(turns[-1])) * gone_m)
            turns.extend(turns[-1] + turned)
        return self.at(np.array(along_m), left_m, turn_rad=np.array(turns))


class Ring(Tunnel):
    """A loop in 3D that winds, rises and falls."""

    def __init__(self, length_m):
        self.group, self.length_m = GROUPS[3], length_m

    def at(self, along_m, left_m=0.0, up_m=0.0, turn_rad=0.0):
        place = self._place(along_m)
        x, y, z = (self._place(along_m + 0.01) - place).T
        angles = np.broadcast_arrays(np.arctan2(y, x), -np.arctan2(z, np.hypot(x, y)), turn_rad)
        turns = Rotation.from_euler("ZYZ", np.stack(angles, axis=-1))
        return np.concatenate([place + turns.apply([0, left_m, up_m]), turns.as_quat()], axis=-1)

    def _place(self, along_m):
        angle = 2 * np.pi * along_m / self.length_m
        radius_m = self.length_m / (2 * np.pi) * (1 + 0.06 * np.sin(5 * angle))
        return np.stack([radius_m * np.cos(angle), radius_m * np.sin(angle), 4 * np.sin(3 * angle)], axis=-1)


class Mine:
    """The truth, and each robot's measurements as dicts. A test that falsifies one sets its "false"."""

    def __init__(self, seed, length_m, dim=2, bend=0.04, grade=0.05):
        self.rng, self.group = np.random.default_rng(seed), GROUPS[dim]
        self.tunnel = Tunnel(dim, length_m, bend, grade, phase=seed)
        self.tags = np.empty((0, dim))  # Where each was at first, by id.
        self.poses, self.times, self.measurements = defaultdict(list), defaultdict(list), defaultdict(list)
        self._moves = []

    def hang_tags(self, spacing_m=6.0, first_m=-4.0, last_m=None, wall_m=2.2):
        """On the two walls in turn."""
        last_m = self.tunnel.length_m + 4 if last_m is None else last_m
        for number, along_m in enumerate(np.arange(first_m, last_m, spacing_m)):
            along_m += self.rng.uniform(-0.1, 0.1) * spacing_m
            left_m = wall_m * (-1) ** number + self.rng.uniform(-0.2, 0.2)
            pose = self.tunnel.at(along_m, left_m, self.rng.uniform(-0.5, 2))
            self.tags = np.vstack([self.tags, pose[: self.group.dim]])
        return self

    def move_tag(self, tag, by_m, after_s):
        """For the drives that are added from now on."""
        self._moves.append((tag, by_m, after_s))

    def tags_at(self, t):
        places = self.tags.copy()
        for tag, by_m, after_s in self._moves:
            if t > after_s:
                places[tag] += by_m
        return places

    def drive(self, robot, legs, *sensors, hz=20, start_m=0.0, left_m=0.0, start_s=0.0, prior=True):
        """One unbroken path. It has sound `Wheels` and a sound `Camera`, unless `sensors` has others."""
        fitted = {type(sensor): sensor for sensor in (Wheels(), Camera(), *sensors)}
        camera, inclinometer = fitted[Camera], fitted.get(Inclinometer)
        first, path = len(self.poses[robot]), self.tunnel.path(legs, hz, start_m, left_m)
        self.poses[robot].extend(path)
        self.times[robot].extend(start_s + np.arange(len(path)) / hz)
        for pose, t in enumerate(self.times[robot][first:], first):
            if pose > first:
                self._step(robot, pose, wheels=fitted[Wheels], hz=hz)
            elif prior:
                self.prior(robot, pose)
            else:
                self._add(robot, t, "start", pose=pose)
            if inclinometer and pose % inclinometer.every == 0:
                self._tilt(robot, pose, inclinometer)
            if pose % camera.every == 0:
                self._look(robot, pose, camera)

    def prior(self, robot, pose, sigma_m=0.02, sigma_rad=0.002):
        stated = self._noisy_pose(self.poses[robot][pose], sigma_m, sigma_rad)
        return self._add(robot, self.times[robot][pose], "pose_prior", pose=pose, **stated)

    def survey(self, tag, sigma_m=0.005, off_m=0.0):
        """Robot 0 has it from the start."""
        stated = self._noisy(self.tags[tag] + off_m, [sigma_m] * self.group.dim)
        return self._add(0, 0.0, "survey", landmark=tag, false=np.any(off_m), **stated)

    def closure(self, robot, pose, peer, peer_pose):
        true = self.group.between(self.poses[robot][pose], self.poses[peer][peer_pose])
        t, stated = (
            max(self.times[robot][pose], self.times[peer][peer_pose]),
            self._noisy_pose(true, 0.05, 0.01),
        )
        return self._add(robot, t, "closure", pose=pose, peer=peer, peer_pose=peer_pose, **stated)

    def of_kind(self, kind):
        return [each for own in self.measurements.values() for each in own if each["kind"] == kind]

    def logs(self):
        """It also sorts `measurements`, so that each one's index is its `seq`."""
        logs = {}
        for robot, own in sorted(self.measurements.items()):
            own.sort(key=lambda each: each["t"])
            logs[robot] = [msgspec.convert(each | {"seq": seq}, Measurement) for seq, each in enumerate(own)]
        return logs

    def _step(self, robot, pose, wheels, hz):
        group, t = self.group, self.times[robot][pose]
        ends = self.poses[robot][pose - 1 : pose + 1]
        step = group.between(*(self._turned(x, wheels.askew_rad) if wheels.askew_rad else x for x in ends))
        grown = np.multiply(wheels.growth, np.linalg.norm(step[: group.dim]))
        sigma_m, sigma_rad = np.add([wheels.sigma_m, wheels.sigma_rad], grown).tolist()
        step[: group.dim] *= wheels.scale
        drift = np.radians([*wheels.tipping_deg_s, wheels.bias_deg_s])[group.dim - group.dof :] / hz
        step = self._turned(step, drift)
        false = wheels.slip(t, step)
        stated = self._noisy_pose(step if false is None else false, sigma_m, sigma_rad, wheels.roughness)
        self._add(robot, t, "odometry", **{"from": pose - 1}, to=pose, false=false is not None, **stated)

    def _tilt(self, robot, pose, inclinometer):
        x, y, z = self.group.rotation(self._turned(self.poses[robot][pose], [*inclinometer.askew_rad, 0]))[2]
        stated = self._noisy([np.arctan2(y, z), -np.arcsin(x)], [inclinometer.sigma_rad] * 2)
        self._add(robot, self.times[robot][pose], "tilt", pose=pose, **stated)

    def _look(self, robot, pose, camera):
        group, t = self.group, self.times[robot][pose]
        stand = self.poses[robot][max(pose - camera.lag_poses, 0)]
        stand = self._turned(stand, camera.askew_rad) if camera.askew_rad else stand
        local = group.to_local(stand, self.tags_at(t))
        ranges_m, bearings = np.linalg.norm(local, axis=1), np.arctan2(local[:, 1], local[:, 0])
        in_view = (ranges_m > 0.5) & (ranges_m < camera.reach_m) & (abs(bearings) <= camera.field_rad / 2)
        for tag in np.flatnonzero(in_view).tolist():
            if camera.chance < 1 and self.rng.random() >= camera.chance:
                continue
            seen = local[tag] * camera.scale
            if camera.gives_positions:
                stated = self._noisy(seen, [camera.sigma_m] * group.dim, camera.roughness)
                stated["model"] = "position"
            else:
                sigma = [camera.sigma_m] + [camera.sigma_rad] * (group.dim - 1)
                stated = self._noisy(group.polar(seen)[0], sigma, camera.roughness)
            self._add(robot, t, "sighting", pose=pose, landmark=tag, **stated)

    def _turned(self, pose, by_rad):
        return self.group.retract(pose, np.concatenate([np.zeros(self.group.dim), by_rad]))

    def _noisy(self, true, sigma, roughness=1.0):
        value = true + self.rng.standard_normal(len(sigma)) * roughness * sigma
        return {"value": np.where(np.less(sigma, UNMEASURED), value, 0.0).tolist(), "sigma": sigma}

    def _noisy_pose(self, true, sigma_m, sigma_rad, roughness=1.0):
        is_length = np.arange(self.group.dof) < self.group.dim
        sigma = np.where(is_length, sigma_m, sigma_rad)
        error = self.rng.standard_normal(len(sigma)) * roughness * sigma
        value = self._turned(self.group.retract(true, error * is_length), error[~is_length])
        return {"value": value.tolist(), "sigma": sigma.tolist()}

    def _add(self, robot, t, kind, **fields):
        measurement = {"t": round(float(t), 4), "kind": kind, **fields}
        self.measurements[robot].append(measurement)
        return measurement
