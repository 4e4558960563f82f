"""Small made-up fleets, and the answers that a perfect robot would give."""

from collections import defaultdict
from dataclasses import replace

import numpy as np
from scipy.spatial.transform import Rotation

from driftmap.audit import batch
from driftmap.geometry import GROUPS
from driftmap.model import measurements as m
from driftmap.model.answers import Snapshot
from driftmap.model.source import Truth


class World:
    """Measurements are added by hand, each with fresh, correlated noise around the truth."""

    def __init__(self, dim=2, seed=0, offset=0.0, noise=1.0):
        self.group, self.rng, self.noise = GROUPS[dim], np.random.default_rng(seed), noise
        self.offset = np.array([offset, -2 * offset, 0.0])[:dim]
        self.by_robot, self.poses, self.landmarks, self.false = defaultdict(list), {}, {}, []

    def logs(self, robot):
        return self.by_robot.get(robot, [])

    def add(self, kind, robot, **fields):
        seq = len(self.by_robot[robot])
        self.by_robot[robot].append(kind(seq=seq, t=seq / 50, **fields))
        return robot, seq

    def _draw(self, sigma):
        size = len(sigma)
        root = (np.eye(size) + 0.3 * np.triu(self.rng.normal(size=(size, size)), 1)) / sigma
        return self.noise * np.linalg.solve(root, self.rng.normal(size=size)), (root.T @ root).tolist()

    def _noisy_pose(self, pose, metres, radians):
        group = self.group
        error, information = self._draw(np.array([metres] * group.dim + [radians] * (group.dof - group.dim)))
        return {"value": group.retract(pose, -error).tolist(), "information": information}

    def _noisy_point(self, point, sigma):
        error, information = self._draw(np.array(sigma[: self.group.dim]))
        return {"value": (point + error).tolist(), "information": information}

    def place(self, near, spread=0.0):
        return self.offset + np.array(near)[: self.group.dim] + spread * self.rng.normal(size=self.group.dim)

    def drive(self, robot, start, steps, prior=False, sees=(), heading=0.0):
        """A wavy path with gaps in its ids, sighting those of `sees` that are within 12 m."""
        group, tangent = self.group, np.zeros(self.group.dof)
        tangent[-1] = heading
        pose = group.exp(tangent)
        pose[: group.dim] = self.place(start)
        self.poses[robot] = {0: pose}
        if prior:
            self.add(m.PosePrior, robot, pose=0, **self._noisy_pose(pose, 0.02, 0.002))
        for n in range(1, steps):
            step = group.exp(np.eye(group.dof)[0] * 0.3 + 0.01 * self.rng.normal(size=group.dof))
            pose = self.poses[robot][2 * n] = group.compose(pose, step)
            self.add(m.Odometry, robot, from_=2 * n - 2, to=2 * n, **self._noisy_pose(step, 0.01, 0.002))
            for landmark in sees:
                if np.linalg.norm(self.landmarks[landmark] - pose[: group.dim]) < 12:
                    self.sight(robot, 2 * n, landmark)

    def sight(self, robot, pose, landmark):
        local = self.group.to_local(self.poses[robot][pose], self.landmarks[landmark])
        if self.rng.random() < 0.3:
            fields = {"model": "position", **self._noisy_point(local, [0.05] * 3)}
        else:
            fields = self._noisy_point(self.group.polar(local)[0], [0.05, 0.01, 0.01])
        return self.add(m.Sighting, robot, pose=pose, landmark=landmark, **fields)

    def close(self, robot, pose, peer, peer_pose, false=False):
        relative = self.group.between(self.poses[robot][pose], self.poses[peer][peer_pose])
        relative[0] += 5 * false
        fields = self._noisy_pose(relative, 0.05, 0.01)
        name = self.add(m.Closure, robot, pose=pose, peer=peer, peer_pose=peer_pose, **fields)
        self.false += [name] * false
        return name

    def sight_peer(self, robot, pose, peer, peer_pose):
        local = self.group.to_local(self.poses[robot][pose], self.poses[peer][peer_pose][: self.group.dim])
        fields = self._noisy_point(self.group.polar(local)[0], [0.05, 0.01, 0.01])
        return self.add(m.PeerSighting, robot, pose=pose, peer=peer, peer_pose=peer_pose, **fields)

    def tilt(self, robots, every=5):
        for robot in robots:
            for n, pose in list(self.poses[robot].items())[::every]:
                angles = Rotation.from_quat(pose[3:]).as_euler("ZYX")[:0:-1]
                self.add(m.Tilt, robot, pose=n, **self._noisy_point(angles, [0.005, 0.005]))
        return self

    def survey(self, robots, landmark):
        fields = self._noisy_point(self.landmarks[landmark], [0.005] * 3)
        for robot in robots:
            self.add(m.Survey, robot, landmark=landmark, **fields)

    def truth(self):
        poses = {robot: {n: pose.tolist() for n, pose in own.items()} for robot, own in self.poses.items()}
        return Truth({n: point.tolist() for n, point in self.landmarks.items()}, poses, self.false)

    def acknowledged(self):
        return {robot: len(log) - 1 for robot, log in self.by_robot.items()}

    def evidence(self, robots=None, rejected=None):
        robots = list(self.by_robot) if robots is None else robots
        rejected = [name for name in self.false if name[0] in robots] if rejected is None else rejected
        return batch.everything(self.logs, robots, rejected)

    def answers(self, robots=None, evidence=None):
        evidence = evidence or self.evidence(robots)
        return perfect_answers(self.logs, evidence, list(self.by_robot) if robots is None else robots)


def perfect_answers(logs, evidence, robots):
    solution = batch.solve(logs, evidence)
    age_s = 1.0 if len(evidence.included) > 1 else None
    landmarks = solution.landmarks()
    return [Snapshot(robot, age_s, landmarks, solution.poses(robot, 20), evidence) for robot in robots]


def gallery(dim=2, seed=0, anchored=True, steps=100, **options):
    """Three robots in one tagged gallery, with every kind of measurement and one false closure."""
    world = World(dim, seed, **options)
    world.landmarks = {7 * n: world.place([5 * n, 4 * (-1) ** n, 1], 0.7) for n in range(steps // 14)}
    world.drive(0, [0, 0, 0], steps, anchored, world.landmarks)
    world.drive(1, [0.3 * steps, 1, 0], steps, False, world.landmarks, heading=3.1)
    world.drive(5, [0, -1, 0], steps, False, world.landmarks)
    for n in range(0, 2 * steps, 10):
        world.close(0, n, 5, min(n + 4, 2 * steps - 2))
    world.close(1, 10, 1, 30)
    world.close(1, 50, 0, 120, false=True)
    world.sight_peer(5, 20, 1, 150)
    if anchored:
        world.survey([0, 1, 5], 21)
    return world


def spoiled(snapshot, part, field, change):
    estimates = getattr(snapshot, part)
    values = getattr(estimates, field).copy()
    values[2] = change(values[2])
    return replace(snapshot, **{part: replace(estimates, **{field: values})})


def widened(snapshot, factor):
    parts = {"landmarks": snapshot.landmarks, "poses": snapshot.poses}
    return replace(
        snapshot, **{n: replace(e, covariances=e.covariances * factor**2) for n, e in parts.items()}
    )
