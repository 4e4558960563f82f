"""Two robots' seeded logs of every kind of measurement: on time, late, early and repeated; true and false."""

import numpy as np
from msgspec.structs import replace

from driftmap.geometry import GROUPS
from driftmap.geometry.vertical import tilt_of
from driftmap.model.measurements import (
    Closure,
    Odometry,
    PeerSighting,
    PosePrior,
    Sighting,
    Start,
    Survey,
    Tilt,
)
from tests.engines.clustered.drives import tag_at
from tests.engines.clustered.fleet.table import renumbered

HZ, TAGS, REACH_M = 20, 8, 10.0


class Log:
    """One robot's drive past tags. Each method adds or spoils measurements, as of pose `now`."""

    def __init__(self, rng, dim, robot, poses, keyframe=1, late=0, jitter=0.0):
        self.rng, self.group, self.robot, self.measurements = rng, GROUPS[dim], robot, []
        group, self.peer = self.group, self
        step = np.zeros(group.dof)
        step[[0, -1]] = rng.uniform(0.05, 0.15), rng.normal(0, 0.001)
        self.beats = np.arange(poses) + jitter * np.sin(np.arange(poses) ** 2)
        self.truth = group.exp(self.beats[:, None] * step)
        self.tags = np.array([tag_at(dim, tag, 4.0) for tag in range(TAGS)])
        self.add(Start, 0, pose=0)
        for pose in range(poses):
            if pose:
                self.step(pose, (pose - 1) // keyframe * keyframe, pose)
            for tag in self.in_view(pose - late) if pose >= late else ():
                self.sighting(pose, pose - late, tag)
            if dim == 3 and not pose % HZ:
                self.tilt(pose, pose)

    def finished(self):
        """A start is left out if a prior has declared its pose."""
        log = sorted(self.measurements, key=lambda m: m.t)
        declared = log[0].pose if isinstance(log[0], PosePrior) else None
        return renumbered(m for m in log if not (isinstance(m, Start) and m.pose == declared))

    def add(self, kind, now, **fields):
        self.measurements.append(kind(seq=0, t=float(self.beats[now] / HZ), **fields))

    def in_view(self, pose):
        ranges_m = np.linalg.norm(self.tags - self.truth[pose, : self.group.dim], axis=1)
        return np.flatnonzero(ranges_m < REACH_M).tolist()

    def noisy_pose(self, pose, metres, radians, off_m):
        group = self.group
        sigma = [metres] * group.dim + [radians] * (group.dof - group.dim)
        value = group.retract(pose, self.rng.normal(0, sigma) + off_m * np.eye(group.dof)[1])
        return {"value": value.tolist(), "sigma": sigma}

    def noisy_point(self, pose, point):
        sigma = [0.05, 0.01, 0.01][: self.group.dim]
        value = self.rng.normal(self.group.polar(self.group.to_local(self.truth[pose], point))[0], sigma)
        return {"value": value.tolist(), "sigma": sigma}

    def step(self, now, one, other, off_m=0.0):
        noisy = self.noisy_pose(self.group.between(*self.truth[[one, other]]), 0.002, 0.0005, off_m)
        self.add(Odometry, now, from_=one, to=other, **noisy)

    def sighting(self, now, pose, tag, off_m=0.0):
        self.add(Sighting, now, pose=pose, landmark=tag, **self.noisy_point(pose, self.tags[tag] + off_m))

    def prior(self, now, pose, off_m=0.0):
        self.add(PosePrior, now, pose=pose, **self.noisy_pose(self.truth[pose], 0.02, 0.002, off_m))

    def early_prior(self, now, _, off_m=0.0):
        """It comes before the step to its pose."""
        self.prior(now, now, off_m)
        self.measurements.insert(0, self.measurements.pop())

    def surveys(self, now, _, off_m=0.0):
        supersedes = bool(self.rng.random() < 0.3)
        for tag in self.rng.choice(5, self.rng.integers(1, 4), replace=False).tolist():
            value = self.rng.normal(self.tags[tag] + off_m, 0.005).tolist()
            self.add(
                Survey, now, landmark=tag, value=value, sigma=[0.005] * len(value), supersedes=supersedes
            )

    def tilt(self, now, pose, off_m=0.0):
        if self.group.dim == 3:
            value = self.rng.normal(tilt_of(self.group.rotation(self.truth[pose])[2]) + off_m / 20, 0.005)
            self.add(Tilt, now, pose=pose, value=value.tolist(), sigma=[0.005] * 2)

    def closures(self, now, pose, off_m=0.0):
        to, trusted = self.rng.choice([self, self.peer]), bool(not off_m and self.rng.random() < 0.3)
        for other in self.rng.choice(pose, 3, replace=False).tolist():
            noisy = self.noisy_pose(self.group.between(self.truth[pose], to.truth[other]), 0.05, 0.01, off_m)
            self.add(Closure, now, pose=pose, peer=to.robot, peer_pose=other, trusted=trusted, **noisy)

    def peer_sighting(self, now, pose, off_m=0.0):
        noisy = self.noisy_point(pose, self.peer.truth[0, : self.group.dim] + off_m)
        self.add(PeerSighting, now, pose=pose, peer=self.peer.robot, peer_pose=0, **noisy)

    def lone_sighting(self, now, pose, off_m=0.0):
        self.sighting(now, pose, int(self.rng.integers(TAGS)), off_m)

    def second_step(self, now, pose, off_m=0.0):
        self.step(now, pose, pose - int(self.rng.integers(1, 5)), off_m)

    def repeat(self, now, *_):
        earlier = [m for m in self.measurements if m.t < now / HZ and not isinstance(m, Start)]
        self.measurements.append(replace(earlier[self.rng.integers(len(earlier))], t=now / HZ))

    def break_off(self, now, *_):
        self.measurements = [
            Start(seq=0, t=m.t, pose=now)
            if isinstance(m, Odometry) and m.from_ < m.to == now == m.t * HZ
            else m
            for m in self.measurements
        ]

    def spin(self, now, _, off_m=0.0):
        """Of one step, or rising and falling smoothly over a second."""
        steps = int(self.rng.choice([1, HZ]))
        shares = np.sin(np.pi * (np.arange(steps) + 0.5) / steps) ** 2
        for m in self.measurements:
            if isinstance(m, Odometry) and now <= m.to < now + steps:
                m.value[0] += float(off_m * shares[m.to - now] / shares.sum())

    def move_tag(self, now, _, off_m=0.0):
        tag = self.rng.choice(self.in_view(now))
        for m in self.measurements:
            if isinstance(m, Sighting) and m.landmark == tag and m.pose >= now:
                m.value = self.noisy_point(m.pose, self.tags[tag] + off_m)["value"]

    def go_blind(self, now, *_):
        self.measurements = [
            m for m in self.measurements if not (isinstance(m, Sighting) and now <= m.pose < now + 2 * HZ)
        ]


EVENTS = [
    *(Log.prior, Log.early_prior, Log.surveys, Log.tilt, Log.closures, Log.peer_sighting, Log.lone_sighting),
    *(Log.second_step, Log.repeat, Log.break_off, Log.spin, Log.move_tag, Log.go_blind),
]


def mixed_logs(seed, poses=80):
    rng, dim = np.random.default_rng(seed), 2 + seed % 2
    manners = (
        {"keyframe": int(rng.choice([1, 1, 1, 1, 5])), "late": int(rng.choice([0, 10]))} for _ in range(2)
    )
    logs = [Log(rng, dim, robot, poses, **manner) for robot, manner in enumerate(manners)]
    for log in logs:
        log.peer = logs[1 - log.robot]
        if rng.random() < 0.8:
            log.early_prior(0, 0, rng.choice([0.0, 0.0, 3.0]))
        for event in rng.choice(EVENTS, 4):
            now = int(rng.integers(HZ, poses))
            event(log, now, now - int(rng.choice([0, 2, 12])), rng.choice([0.0, 0.0, 0.5, 3.0]))
    return {log.robot: log.finished() for log in logs}


def healthy_log(seed, dim, poses, has_prior=True, **manner):
    log = Log(np.random.default_rng(seed), dim, 0, poses, **manner)
    if has_prior:
        log.early_prior(0, 0)
    return log.finished()
