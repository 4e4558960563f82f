"""A ring of tunnel with one crowded chamber, and what robots measure there.

The load is uneven. One robot in ten makes five times the poses of the others, and one in five circles the
chamber, whose few tags get a large share of all sightings. A third of the robots have no prior, and sight
tags' whole poses. One in ten measures each step from a keyframe.
"""

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.transform import Rotation

from benchmarks.outsider import rotations

PER_ROBOT_M, TAG_GAP_M, REACH_M, CHAMBER_M, SURVEY_EVERY = 25.0, 6.0, 9.0, 6.0, 10
STEP, SIGHTING, CLOSURE, PRIOR = (0.002, 0.0005), (0.05, 0.01), (0.05, 0.01), (0.02, 0.002)
TILT_RAD, FALSE_CLOSURES, MISREAD_TAGS = 0.01, 0.03, 0.0005
TAG_POSE, SURVEYED_POSE, FLIPS, KEYFRAME_EVERY = (0.05, 0.05), (0.005, 0.02), 0.05, 5
MISREAD_BY = 7  # What a misread adds to an id.


class Mine:
    def __init__(self, robots, dimension, seed):
        self.robots, self.dimension, self.seed = robots, dimension, seed
        self.radius_m = max(PER_ROBOT_M * robots / (2 * np.pi), 30.0)
        draw, count = np.random.default_rng(seed), round(2 * np.pi * self.radius_m / TAG_GAP_M)
        around = np.arange(count) * 2 * np.pi / count
        out_m = self.radius_m + 2.5 * (-1) ** np.arange(count)
        plan = out_m[:, None] * np.c_[np.cos(around), np.sin(around)]
        chamber = np.add([self.radius_m, 0], draw.uniform(-3.5, 3.5, (3, 2)))
        plan = np.vstack([plan, chamber])
        heights = self._floor(plan) + draw.uniform(0.5, 3.0, len(plan))
        self.tags = np.c_[plan, heights][:, :dimension]
        self.facings = rotations.exp(draw.uniform(-1.5, 1.5, (len(plan), 2 * dimension - 3)))

    def has_keyframes(self, robot):
        return robot % 10 == 3

    def is_busy(self, robot):
        return robot % 10 == 0

    def _floor(self, plan):
        return 0.06 * self.radius_m * np.sin(2 * np.arctan2(plan[..., 1], plan[..., 0]))

    def _place(self, robot, driven_s):
        along_m = (1.0 + 0.13 * (robot % 4)) * driven_s + 1.5 * np.sin(driven_s / 6 + robot)
        way, weave_m = (-1) ** (robot // 2), 0.6 * np.sin(along_m / 4 + robot)
        if robot % 5 == 1 or robot == 0:
            centre, radius_m, start = [self.radius_m, 0], CHAMBER_M, robot
        else:
            centre, radius_m, start = [0, 0], self.radius_m, 2 * np.pi * robot / self.robots
        around = start + way * along_m / radius_m
        plan = centre + (radius_m + weave_m)[:, None] * np.c_[np.cos(around), np.sin(around)]
        return np.c_[plan, self._floor(plan)]

    def poses(self, robot, driven_s):
        """Where the robot truly is, after so many seconds of driving."""
        places = self._place(robot, driven_s)
        x, y, z = (self._place(robot, driven_s + 1e-3) - places).T
        if self.dimension == 2:
            return places[:, :2], rotations.exp(np.arctan2(y, x)[:, None])
        angles = np.c_[np.arctan2(y, x), -np.arctan2(z, np.hypot(x, y)), 0.04 * np.sin(driven_s / 3)]
        return places, Rotation.from_euler("ZYX", angles).as_matrix()

    def in_view(self, place):
        return np.flatnonzero(np.linalg.norm(self.tags - place, axis=1) < REACH_M).tolist()

    def blurred(self, pose, noise, draw):
        """A measured pose, whose noise is in its own frame."""
        sigma = [noise[0]] * self.dimension + [noise[1]] * (2 * self.dimension - 3)
        error = draw.normal(0, sigma)
        place = pose[0] + pose[1] @ error[: self.dimension]
        value = rotations.values_of(place, pose[1] @ rotations.exp(error[self.dimension :]))
        return {"value": value.tolist(), "sigma": sigma}


class Shift:
    """Each robot's measurements, with seconds of driving for `t`, and the truth."""

    def __init__(self, mine, robots, seconds):
        self._mine, self._draw = mine, np.random.default_rng([mine.seed, 1])
        self._times = {x: np.arange(0, seconds, 0.05 if mine.is_busy(x) else 0.25) for x in robots}
        self.poses = {x: mine.poses(x, times) for x, times in self._times.items()}
        self._keys = [(x, pose) for x in robots for pose in range(0, len(self._times[x]), self._every(x))]
        self._passed = KDTree([self.poses[x][0][pose] for x, pose in self._keys])
        self.false, self.logs = [], {x: [] for x in robots}
        for robot, log in self.logs.items():
            for pose, t in enumerate(self._times[robot].tolist()):
                for fields in self._measured(robot, pose, t):
                    if fields.pop("is_false", False):
                        self.false.append((robot, len(log)))
                    log.append({"seq": len(log), "t": t, **fields})

    def _every(self, robot):
        return KEYFRAME_EVERY if self._mine.has_keyframes(robot) else 1

    def _pose(self, robot, pose):
        return tuple(part[pose] for part in self.poses[robot])

    def _measured(self, robot, pose, t):
        mine, draw, here = self._mine, self._draw, self._pose(robot, pose)
        if pose:
            last = pose - 1 - (pose - 1) % self._every(robot)
            step, noise = (
                rotations.between(self._pose(robot, last), here),
                [x * (pose - last) ** 0.5 for x in STEP],
            )
            yield {"kind": "odometry", "from": last, "to": pose, **mine.blurred(step, noise, draw)}
        elif robot % 3 == 2:
            yield {"kind": "start", "pose": 0}
        else:
            yield {"kind": "pose_prior", "pose": 0, **mine.blurred(here, PRIOR, draw)}
        for tag in range(0, len(mine.tags), SURVEY_EVERY) if robot == pose == 0 else ():
            fields = mine.blurred((mine.tags[tag], mine.facings[tag]), SURVEYED_POSE, draw)
            yield {"kind": "survey", "landmark": tag, "model": "pose", **fields}
        for tag in mine.in_view(here[0]):
            yield {"kind": "sighting", "pose": pose, **self._sighting(robot, here, tag)}
        if mine.dimension == 3 and robot % 2 and pose % 4 == 0:
            value = draw.normal(rotations.roll_and_pitch(here[1]), TILT_RAD).tolist()
            yield {"kind": "tilt", "pose": pose, "value": value, "sigma": [TILT_RAD] * 2}
        if draw.random() < 0.06:
            near = (self._keys[x] for x in self._passed.query_ball_point(here[0], 3.0))
            if peers := [(x, at) for x, at in near if x != robot and self._times[x][at] < t - 1]:
                yield {
                    "kind": "closure",
                    "pose": pose,
                    **self._closure(here, *peers[draw.integers(len(peers))]),
                }

    def _sighting(self, robot, here, tag):
        mine, draw = self._mine, self._draw
        seen, is_false = rotations.into(here[1], mine.tags[tag] - here[0]), draw.random() < MISREAD_TAGS
        fields = {"landmark": (tag + MISREAD_BY) % len(mine.tags) if is_false else tag, "is_false": is_false}
        if robot % 3 == 2:
            flip = rotations.exp(np.full(2 * mine.dimension - 3, 0.6 * (draw.random() < FLIPS)))
            pose = seen, here[1].T @ mine.facings[tag] @ flip
            return {**fields, "model": "pose", **mine.blurred(pose, TAG_POSE, draw)}
        if robot % 4 == 3 or np.hypot(*seen[:2]) < 1:
            sigma, fields["model"] = [SIGHTING[0]] * mine.dimension, "position"
        else:
            sigma = [SIGHTING[0]] + [SIGHTING[1]] * (mine.dimension - 1)
            seen = rotations.range_and_bearing(seen)
        return {**fields, "value": draw.normal(seen, sigma).tolist(), "sigma": sigma}

    def _closure(self, here, peer, at):
        fields = self._mine.blurred(rotations.between(here, self._pose(peer, at)), CLOSURE, self._draw)
        if is_false := self._draw.random() < FALSE_CLOSURES:
            fields["value"][self._draw.integers(2)] += self._draw.choice([-1, 1]) * self._draw.uniform(2, 5)
        return {"peer": peer, "peer_pose": at, "is_false": is_false, **fields}
