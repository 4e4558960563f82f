"""Logs of a vehicle whose detector gives the whole pose of each tag."""

import numpy as np

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Odometry, Sighting, Start, Survey
from tests.engines.clustered.fleet.table import renumbered

HZ = 20
SEEN, SURVEYED, STEP = (0.03, 0.03), (0.005, 0.005), (0.002, 0.0005)


class Bay:
    """A vehicle far from the origin at any angle, with tags 2 to 6 m ahead that it sees obliquely."""

    def __init__(self, dim, seed, tags=1):
        self.group, self.rng = GROUPS[dim], np.random.default_rng([dim, seed])
        self.start = self._pose(self.rng.normal([5e5, 7e6, -300], 100), self.rng.uniform(-3, 3))
        self.tags, self.truth = [], [self.start]
        for tag in range(tags):
            ahead = self.rng.uniform([2, 4 * tag - 1, 0], [6, 4 * tag + 1, 2])
            away = self.rng.choice([-1, 1]) * self.rng.uniform(0.3, 1.0)
            seen = self._pose(ahead, np.arctan2(-ahead[1], -ahead[0]) + away)
            self.tags.append(self.group.compose(self.start, seen))

    def _pose(self, place, yaw):
        turn = [*self.rng.uniform(-0.15, 0.15, 2), yaw][self.group.dim - self.group.dof :]
        pose = self.group.exp(np.append(np.zeros(self.group.dim), turn))
        pose[: self.group.dim] = place[: self.group.dim]
        return pose

    def _measured(self, pose, sigmas):
        sigma = np.repeat(sigmas, [self.group.dim, self.group.dof - self.group.dim])
        return {
            "value": self.group.retract(pose, self.rng.normal(0, sigma)).tolist(),
            "sigma": sigma.tolist(),
        }

    def survey(self, tag=0, t=0.0):
        return Survey(seq=0, t=t, landmark=tag, model="pose", **self._measured(self.tags[tag], SURVEYED))

    def look(self, pose, tag, is_flipped=False):
        group, seen = self.group, self.group.between(self.truth[pose], self.tags[tag])
        if is_flipped:  # Its x axis is mirrored in plan about the line of sight.
            yaw = 2 * (np.arctan2(-seen[1], -seen[0]) - np.arctan2(*group.rotation(seen)[1::-1, 0]))
            turn = group.rotation(group.exp(yaw * np.eye(group.dof)[-1]))
            seen = group.pose_of(turn @ group.rotation(seen), seen[: group.dim])
        return Sighting(
            seq=0, t=pose / HZ, pose=pose, landmark=tag, model="pose", **self._measured(seen, SEEN)
        )

    def log(self, seconds, flips=lambda pose, tag: False, sees=lambda pose, tag: True, speed_m_s=0.0):
        group, log = self.group, [Start(seq=0, t=0.0, pose=0)]
        step = group.exp(speed_m_s / HZ * np.eye(group.dof)[0])
        for pose in range(round(seconds * HZ)):
            if pose:
                self.truth.append(group.compose(self.truth[-1], step))
                log.append(
                    Odometry(seq=0, t=pose / HZ, from_=pose - 1, to=pose, **self._measured(step, STEP))
                )
            log += [self.look(pose, x, flips(pose, x)) for x in range(len(self.tags)) if sees(pose, x)]
        return renumbered(log)

    def misses(self, pose, mean, covariance):
        """The squared sigmas by which an answer is off, in position and in rotation."""
        dim, true = self.group.dim, self.truth[pose]
        errors = true[:dim] - mean[:dim], self.group.difference(np.array(mean), true)[dim:]
        blocks = covariance[:dim, :dim], covariance[dim:, dim:]
        return [error @ np.linalg.solve(block, error) for error, block in zip(errors, blocks, strict=True)]
