"""Drives on which odometry fails for a while, and what their answers are worth against the truth."""

import json
from dataclasses import dataclass
from functools import cached_property

import numpy as np

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Closure, Odometry, PosePrior, Sighting, Survey
from driftmap.model.source import Truth
from driftmap.robot.queries import PosesQuery
from tests.engines.clustered.fleet.table import Table, renumbered

SPACING_M, DEPTH_M = 5.0, 30.0
FAULTS = "lift", "return", "stuck", "slow", "spin", "slide", "jump", "park"
BEYOND = "surveys", "closures", "prior", "known tags", "nothing"


@dataclass(frozen=True)
class Ride:
    """Robot 0 drives along x, and its odometry fails for `steps` steps. Robot 1 is sound.

    lift: it goes down 30 m, or sideways in 2D, and odometry stands. return: later it comes back so too.
    stuck, slow: it drives on, and odometry says nothing, or half. spin: it stands, and odometry drives on.
    slide: it drifts aside, faster and then slower. jump: the first step leaps, and the last half way back.
    park: it stands, and odometry says so.
    """

    fault: str
    dim: int = 2
    steps: int = 20
    beyond: str = "surveys"
    blind: int | None = None  # No tag is seen during the fault, nor for so many poses on each side.
    tags: bool = True
    pace_m: float = 0.5
    before: int = 70  # Steps.
    after: int = 70
    understated: float = 1.0  # The odometry's true noise, over the stated.
    seed: int = 0
    reach_m: float = 7.0

    @property
    def group(self):
        return GROUPS[self.dim]

    @cached_property
    def _moves(self):
        """By step: the true move, and what odometry makes of it."""
        count, ahead = self.before + self.steps + self.after, np.eye(self.group.dof)[0] * self.pace_m
        aside, at = np.eye(self.group.dof)[self.dim - 1], slice(self.before, self.before + self.steps)
        true, said = np.tile(ahead, (2, count, 1))
        if self.fault in ("lift", "return"):
            true[at], said[at] = -aside * DEPTH_M / self.steps, 0
        if self.fault == "return":
            true, said = np.vstack([true, -true[at], true[: self.after]]), np.vstack([said, said[at.start :]])
        true[at] *= self.fault not in ("spin", "park")
        said[at] *= {"stuck": 0.0, "park": 0.0, "slow": 0.5}.get(self.fault, 1.0)
        if self.fault == "slide":
            true[at] += np.outer(np.sin(np.linspace(0.3, 2.8, self.steps)), aside) * self.pace_m / 2
        if self.fault == "jump":
            said[[at.start, at.stop - 1]] += np.outer([0.26, -0.13], aside)
        return true, said

    @cached_property
    def path(self):
        return self.group.exp(np.cumsum(np.vstack([np.zeros(self.group.dof), self._moves[0]]), axis=0))

    @cached_property
    def points(self):
        """Tags on alternate walls, wherever it drives ahead."""
        if not self.tags:
            return np.empty((0, self.dim))
        marks = np.arange(int(self.path[-1, 0] / SPACING_M) + 1)
        at = self.path[np.abs(self.path[:, :1] - SPACING_M * marks).argmin(axis=0), : self.dim]
        walls = np.column_stack([0 * marks, 2.0 - 4 * (marks % 2), 1 + 0.8 * (marks % 3)])
        return at + walls[:, : self.dim]

    @cached_property
    def logs(self):
        group, rng, (true, said) = self.group, np.random.default_rng(self.seed), self._moves
        start, stop = self.before, self.before + self.steps
        is_blind = np.zeros(len(self.path), dtype=bool)
        for first in [start, stop + self.after][: 1 + (self.fault == "return")] * (self.blind is not None):
            is_blind[max(first + 1 - self.blind, 0) : first + self.steps + self.blind] = True
        own = self._drive(rng, self.path, said, is_blind, self.understated)
        far = np.arange(stop + self.after // 2, stop + self.after + 1)
        theirs = far if self.beyond in ("closures", "known tags") else np.arange(10)
        is_blind = np.full(len(theirs), self.beyond == "closures")
        peer = self._drive(rng, self.path[theirs], true[theirs[:-1]], is_blind, 1.0)
        noise = {"seq": 0, "t": own[-1].t, "sigma": self._sigma(0.02, 0.005)}
        for n in range(0, len(far), len(far) // 8) if self.beyond == "closures" else ():
            value = group.exp(rng.normal(0, noise["sigma"])).tolist()
            own.append(Closure(pose=int(far[n]), peer=1, peer_pose=n, value=value, **noise))
        if self.beyond == "prior":
            own.append(self._prior(rng, int(far[-1]), self.path[far[-1]], own[-1].t))
        seen = [(m.pose, m.landmark) for m in own if isinstance(m, Sighting)]
        near = sorted({tag for pose, tag in seen if pose < start})[:3]
        beyond = sorted({tag for pose, tag in seen if stop <= pose <= far[-1]} - set(near))[-4:]
        for tag in near + beyond if self.beyond == "surveys" else ():
            value = rng.normal(self.points[tag], 0.005).tolist()
            own.append(Survey(seq=0, t=own[-1].t, landmark=tag, value=value, sigma=[0.005] * self.dim))
        return {0: renumbered(own), 1: renumbered(peer)}

    @cached_property
    def false_steps(self):
        """Their seqs."""
        is_false = np.not_equal(*self._moves).any(axis=1)
        return [m.seq for m in self.logs[0] if isinstance(m, Odometry) and is_false[m.from_]]

    def truth(self, robots=None):
        poses = {0: dict(enumerate(self.path.tolist()))}
        return Truth(dict(enumerate(self.points.tolist())), poses, [(0, seq) for seq in self.false_steps])

    def table(self):
        table = Table(dict(self.logs))
        table.source.truth = self.truth
        return table

    def misses(self, table):
        """The most sigmas by which anything that is said to be in the mine's frame is off."""
        poses = json.loads(table.query(0, PosesQuery(0, len(self.path))))["poses"]
        assert len(poses) == len(self.path)
        found = [(x["mean"], x["covariance"], self.path[x["id"]]) for x in poses if x["frame"] == "mine"]
        for tags in (table.snapshot(robot).landmarks for robot in table.up):
            rows = zip(tags.means, tags.covariances, self.points[tags.ids], tags.frames, strict=True)
            found += [row[:3] for row in rows if row[3] == "mine"]
        dim, worst = self.dim, 0.0
        for mean, covariance, true in found:
            gap = mean[:dim] - true[:dim]
            worst = max(worst, gap @ np.linalg.solve(np.array(covariance)[:dim, :dim], gap))
        return worst**0.5

    def _sigma(self, metres, radians):
        return [metres] * self.dim + [radians] * (self.group.dof - self.dim)

    def _prior(self, rng, pose, true, t):
        sigma = self._sigma(0.02, 0.002)
        value = self.group.retract(true, rng.normal(0, sigma)).tolist()
        return PosePrior(seq=0, t=t, pose=pose, value=value, sigma=sigma)

    def _drive(self, rng, path, moves, is_blind, understated):
        group, sigma, log = self.group, self._sigma(0.005, 0.001), [self._prior(rng, 0, path[0], 0.0)]
        stated = [each / understated for each in sigma]
        for n, pose in enumerate(path):
            if n:
                value = group.retract(group.exp(moves[n - 1]), rng.normal(0, sigma)).tolist()
                log.append(Odometry(seq=0, t=n / 10, from_=n - 1, to=n, value=value, sigma=stated))
            seen = group.to_local(pose, self.points)
            for tag in np.flatnonzero((np.linalg.norm(seen, axis=1) < self.reach_m) & ~is_blind[n]).tolist():
                value, noise = rng.normal(seen[tag], 0.05).tolist(), [0.05] * self.dim
                log.append(
                    Sighting(
                        seq=0, t=n / 10, pose=n, landmark=tag, value=value, sigma=noise, model="position"
                    )
                )
        return log


@dataclass(frozen=True)
class Lap(Ride):
    """A lap and a fifth of a circle with no tags, and true closures every so many steps of the overlap."""

    fault: str = "none"
    tags: bool = False
    every: int = 4
    count: int = 250  # Steps in a lap.

    @cached_property
    def _moves(self):
        move = np.eye(self.group.dof)[0] * self.pace_m + np.eye(self.group.dof)[-1] * 2 * np.pi / self.count
        true, said = np.tile(move, (2, self.count * 6 // 5, 1))
        said[self.before : self.before + self.steps] *= {"stuck": 0.0, "slow": 0.5}.get(self.fault, 1.0)
        return true, said

    @cached_property
    def path(self):
        return self.group.exp(np.arange(len(self._moves[0]) + 1)[:, None] * self._moves[0][0])

    @cached_property
    def logs(self):
        rng, (true, said), unseen = (
            np.random.default_rng(self.seed),
            self._moves,
            np.ones(len(self.path), bool),
        )
        own, sigma = self._drive(rng, self.path, said, unseen, self.understated), self._sigma(0.01, 0.002)
        for pose in range(self.count + 2, len(self.path), self.every):
            value, ends = self.group.exp(rng.normal(0, sigma)).tolist(), (pose, pose - self.count)
            own.append(
                Closure(seq=0, t=own[-1].t, pose=ends[0], peer=0, peer_pose=ends[1], value=value, sigma=sigma)
            )
        return {0: renumbered(own), 1: renumbered(self._drive(rng, self.path[:10], true, unseen, 1.0))}
