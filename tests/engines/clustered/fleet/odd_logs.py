"""Seeded logs of one to three robots, at the edges of what a robot admits.

Each is an ordinary drive with a few quirks. Most quirks are those of real sensors, and the rest are the
extreme numbers of `edges`. `python -m benchmarks.odd_logs` plays many.
"""

from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from driftmap.geometry import GROUPS, Group
from driftmap.model.measurements import (
    Closure,
    Noisy,
    Odometry,
    PeerSighting,
    PosePrior,
    Sighting,
    Start,
    Survey,
    Tilt,
)
from driftmap.robot.admission import MAX_ID
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.edges import STEP_M, admitted, another, made_odd, odd_noise

POSES = 60


@dataclass
class Quirks:
    """Each method gives what a sensor with that quirk makes of one true measurement."""

    rng: np.random.Generator
    group: Group

    def __post_init__(self):
        self._tag, self._axis = int(self.rng.integers(4)), int(self.rng.integers(self.group.dof))
        self._kind = [Odometry, Sighting, Sighting, Tilt][self.rng.integers(self.group.dim + 1)]
        self._factor = float(self.rng.choice([1e-3, 0.1, 0.9, 10.0, 1e3]))
        self._noise = {size: odd_noise(self.rng, size) for size in (2, 3, 6)}
        self._first_value = None

    def ranges_alone(self, m):
        return [_loose(m, range(1, self.group.dim)) if isinstance(m, Sighting) else m]

    def bearings_alone(self, m):
        return [_loose(m, [0]) if isinstance(m, Sighting) else m]

    def unmeasured_axis(self, m):
        return [_loose(m, [self._axis]) if isinstance(m, Odometry | PosePrior) else m]

    def dead_wheels(self, m):
        return [replace(m, value=self.group.identity().tolist()) if isinstance(m, Odometry) else m]

    def steps_told_backwards(self, m):
        if not isinstance(m, Odometry):
            return [m]
        return [replace(m, from_=m.to, to=m.from_, value=self.group.inverse(np.array(m.value)).tolist())]

    def tag_with_two_ids(self, m):
        return [m, replace(m, landmark=100 + self._tag)] if self._is_of_tag(m) else [m]

    def one_id_for_all(self, m):
        return [replace(m, landmark=self._tag) if isinstance(m, Sighting) else m]

    def no_echo(self, m):
        return [replace(m, value=[0.0] * self.group.dim) if self._is_of_tag(m) else m]

    def straight_up_or_aside(self, m):
        is_hit = self._is_of_tag(m) or isinstance(m, Tilt)
        return [replace(m, value=[*m.value[:-1], np.pi / 2]) if is_hit else m]

    def positions(self, m):
        if not isinstance(m, Sighting):
            return [m]
        return [replace(m, model="position", value=self.group.cartesian(np.array(m.value)).tolist())]

    def trusted(self, m):
        return [replace(m, trusted=True) if isinstance(m, Sighting) else m]

    def broken_path(self, m):
        return [Start(seq=0, t=m.t, pose=m.to) if isinstance(m, Odometry) and m.to % 17 == 0 else m]

    def blind(self, m):
        return [] if isinstance(m, Sighting) else [m]

    def said_twice(self, m):
        return [m, m] if isinstance(m, self._kind) else [m]

    def stuck(self, m):
        if not isinstance(m, self._kind):
            return [m]
        self._first_value = self._first_value or m.value
        return [replace(m, value=self._first_value)]

    def wrong_unit(self, m):
        return [
            replace(m, value=[m.value[0] * self._factor, *m.value[1:]]) if isinstance(m, self._kind) else m
        ]

    def extreme_noise(self, m):
        return [replace(m, **self._noise[min(len(m.value), 6)]) if isinstance(m, self._kind) else m]

    def _is_of_tag(self, m):
        return isinstance(m, Sighting) and m.landmark == self._tag


QUIRKS = [name for name in vars(Quirks) if not name.startswith("_")]


@dataclass(frozen=True)
class OddLog:
    measurements: list
    driven: int  # How many are of the drive. The rest name its poses afterwards.
    quirks: list[str]


def odd_logs(seed):
    """By robot. In some fleets, the last robot only listens."""
    rng = np.random.default_rng(seed)
    group, robots = GROUPS[int(rng.choice([2, 2, 3]))], int(rng.choice([1, 1, 2, 2, 2, 3]))
    logs = {robot: _log_of(rng, group, robot, robots) for robot in range(robots)}
    first, stride = [(0, 1), (0, 1), (0, 1), (7, 1000), (MAX_ID - POSES + 1, 1)][rng.integers(5)]
    for log in logs.values():
        log.measurements[:] = [_with_ids(m, first, stride) for m in log.measurements]
    logs |= {robots: OddLog([], 0, [])} if rng.random() < 0.15 else {}
    if rng.random() < 0.15:
        logs[0].measurements[:] = _with_odd_times(rng, logs[0].measurements)
    return _with_odd_names(rng, logs) if rng.random() < 0.15 else logs


def _with_odd_times(rng, log):
    """By a clock in nanoseconds, one that runs backwards, or one that gives any number."""
    ticks = np.arange(len(log), dtype=float)
    wild = rng.choice([0.0, 1e-300, 1e9, 1e19, 1.7e308, -1.7e308], len(log))
    times = [1.8e18 + 1e7 * ticks, -ticks, wild][rng.integers(3)]
    return [replace(m, t=t) for m, t in zip(log, times.tolist(), strict=True)]


def _with_odd_names(rng, logs):
    """Robots and tags get the largest ids, and some closures name a robot or a pose that never comes."""

    def renamed(m):
        if isinstance(m, Sighting | Survey):
            return replace(m, landmark=MAX_ID - m.landmark) if min(m.landmark, MAX_ID - m.landmark) % 2 else m
        if not isinstance(m, Closure | PeerSighting):
            return m
        m = replace(m, peer=names[m.peer])
        return [m, replace(m, peer=77), replace(m, peer_pose=2**62)][rng.choice(3, p=[0.8, 0.1, 0.1])]

    names = {robot: robot and MAX_ID + 1 - robot for robot in logs}
    return {
        names[robot]: OddLog(
            admitted(names[robot], [*map(renamed, log.measurements)]), log.driven, log.quirks
        )
        for robot, log in logs.items()
    }


def _log_of(rng, group, robot, robots):
    log, quirks = _sound_drive(rng, group), rng.choice(QUIRKS, rng.integers(4)).tolist()
    for name in quirks:
        quirk, first = getattr(Quirks(rng, group), name), int(rng.integers(len(log)) * (rng.random() < 0.8))
        stretch = slice(first, first + int(rng.choice([1, 5, 40, 400])))
        log[stretch] = [odd for m in log[stretch] for odd in quirk(m)]
    for at in rng.integers(len(log), size=rng.choice([0, 0, 1, 3])):
        log[at] = made_odd(rng, log[at])
    driven = len(admitted(robot, log))
    log += [_afterthought(rng, group, robots) for _ in range(rng.choice([1, 3, 8]))]
    return OddLog(admitted(robot, [replace(m, t=0.0) for m in log]), driven, quirks)


def _sound_drive(rng, group):
    """A parked robot's, or one along a straight tunnel."""
    step_m, reach_m = STEP_M * (rng.random() < 0.85), float(rng.choice([3, 6, 6]))
    log = drive(group.dim, POSES, int(rng.integers(2**32)), step_m, spacing_m=4.0, reach_m=reach_m)
    if group.dim == 3 and rng.random() < 0.5:
        log = [each for m in log for each in [m, *_tilts_after(rng, m)]]
    prior = PosePrior(seq=0, t=0.0, pose=0, value=group.identity().tolist(), sigma=[0.01] * group.dof)
    return [prior, *log] if rng.random() < 0.75 else log


def _tilts_after(rng, m):
    return [_tilt(rng, m.to)] if isinstance(m, Odometry) and m.to % 4 == 0 else []


def _tilt(rng, pose):
    return Tilt(seq=0, t=0.0, pose=pose, value=(0.01 * rng.normal(size=2)).tolist(), sigma=[0.01] * 2)


def _afterthought(rng, group, robots):
    """A measurement of any kind: true, loose on some axes, or extreme."""
    pose, far = rng.integers(POSES, size=2).tolist()
    other = min(pose + 3, POSES - 1) if rng.random() < 0.7 else far
    m = another(rng, group, pose, int(rng.integers(robots)), other)
    if group.dim == 3 and rng.random() < 0.1:
        m = _tilt(rng, pose)
    if isinstance(m, Survey) and rng.random() < 0.3:
        m = replace(m, supersedes=int(rng.integers(3)))
    loose = _loose(m, np.flatnonzero(rng.random(group.dof) < 0.5))
    return [m, loose, made_odd(rng, m)][rng.choice(3, p=[0.35, 0.15, 0.5])]


def _loose(m: Noisy, axes):
    if m.sigma is None:
        return m
    return replace(m, sigma=[1e3 if axis in axes else sigma for axis, sigma in enumerate(m.sigma)])


def _with_ids(m, first, stride):
    names = (name for name in ("pose", "peer_pose", "from_", "to") if hasattr(m, name))
    return replace(m, **{name: first + stride * getattr(m, name) for name in names})
