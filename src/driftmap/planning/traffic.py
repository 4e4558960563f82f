"""Where a fleet drives in a shift, and how much, without the shift's measurements."""

from dataclasses import dataclass

import numpy as np

from driftmap.model.arrays import Floats, Ints
from driftmap.world.mine import Mine
from driftmap.world.stream import World

_MOST_CELLS = 20_000  # In a longer mine two cells share a pose, which takes about 2% off the sigmas.
_LOOK_M = 1.0  # A vehicle's place is looked up about this often,
_MOST_LOOKS = 20_000  # and at most so many times.


@dataclass(frozen=True)
class Traffic:
    """A lane is a cell of tunnel, driven one way. All who drive there share one pose, numbered from 1."""

    lanes: Floats  # Where a robot stands in each.
    cells: Ints
    counts: Floats  # Of the robots' own poses in each.
    poses: Ints
    steps: Ints  # (2, n) of shared poses.
    passes: Ints  # How often each step is made,
    weights: Floats  # and the sum over its passes of one over the robot's own steps.
    starts: Ints  # By robot, its first shared pose.
    facing: Ints  # The shared poses whose next one is at the same place, and faces them.

    @classmethod
    def of(cls, world: World) -> "Traffic":
        routes, rates, mine = world.routes, world.scenario.rates, world.routes.mine
        stride = int(_LOOK_M / rates.speed_m_s * rates.poses_per_s)
        stride, pose_of = max(1, stride, world.planner.pose_count // _MOST_LOOKS), _poses_by_lane(mine)
        counts, lanes = np.zeros(len(pose_of)), np.full((len(pose_of), mine.group.size), np.nan)
        pairs, takes, starts = [], [], []
        for robot, count in enumerate(world.planner.pose_counts.tolist()):
            looks = np.unique(np.r_[np.arange(0, count, stride), count - 1])
            times_s = looks / rates.poses_per_s
            ways = routes.forward[routes.leg_at(robot, times_s)]
            lane = 2 * mine.cell_at(*routes.places(robot, times_s)) + ways
            np.add.at(counts, lane, np.diff(np.r_[-0.5, (looks[1:] + looks[:-1]) / 2, count - 0.5]))
            new, at = np.unique(np.where(np.isnan(lanes[lane, 0]), lane, lane[0]), return_index=True)
            lanes[new], path = routes.poses(robot, times_s[at]), pose_of[lane]
            entries = np.flatnonzero(np.diff(path, prepend=-1))
            pairs.append(path[entries[:-1]] * len(pose_of) + path[entries[1:]])
            takes.append(np.diff(looks[entries]))
            starts.append(path[0])
        used = np.flatnonzero(counts)
        driven, poses = np.unique(pose_of[used], return_inverse=True)
        keys, which, passes = np.unique(np.concatenate(pairs), return_inverse=True, return_counts=True)
        steps, firsts = (1 + np.searchsorted(driven, x) for x in (np.divmod(keys, len(pose_of)), starts))
        weights = np.bincount(which, 1 / np.concatenate(takes)).astype(float)
        facing = 1 + np.flatnonzero((np.diff(driven) == 1) & (driven[:-1] % 2 == 0))
        return cls(lanes[used], used // 2, counts[used], 1 + poses, steps, passes, weights, firsts, facing)

    @property
    def counts_by_pose(self) -> Floats:
        return np.bincount(self.poses, self.counts).astype(float)


def _poses_by_lane(mine: Mine) -> Ints:
    """Lanes and poses that go forward have the odd numbers."""
    size = 1 if mine.cell_counts.sum() <= _MOST_CELLS else 2
    firsts = np.cumsum(np.r_[0, -(-mine.cell_counts // size)])
    tunnels = np.repeat(np.arange(len(mine.cell_counts)), mine.cell_counts)
    places = firsts[tunnels] + (np.arange(len(tunnels)) - mine.first_cells[tunnels]) // size
    return (2 * places[:, None] + [0, 1]).ravel()
