"""Every measurement is screened and counts once, of whatever kind, however late, and whoever repeats it."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Closure, Odometry, PeerSighting, PosePrior, Sighting, Survey, Tilt
from tests.engines.clustered.drives import drive, tag_at
from tests.engines.clustered.fleet.table import Table

POSES, STEP_M, POSES_PER_S = 800, 0.05, 20
DELAYS_S = 0.0, 0.7, 5.0, 18.0, 25.0, 45.0


class Shift:
    """Two robots side by side in a tunnel. Each reading is told once or more, on time or late."""

    def __init__(self, seed):
        self.rng, self.dim, self.is_located = np.random.default_rng(seed), 2 + seed % 2, seed % 4 < 2
        self.group = GROUPS[self.dim]
        self.logs = {robot: drive(self.dim, POSES, 2 * seed + robot, spacing_m=5.0) for robot in (0, 1)}
        self.reports, self.false = [], []
        for robot, log in self.logs.items():
            for kind in (Odometry, Sighting):
                for m in self.rng.choice([m for m in log if isinstance(m, kind)], 8, replace=False):
                    self.repeat(robot, m)
            self.add_the_other_kinds(robot)
        for log in self.logs.values():
            log.sort(key=lambda m: m.t)
            for seq, m in enumerate(log):
                m.seq = seq

    def add_the_other_kinds(self, robot):
        dim, peer = self.dim, 1 - robot
        if self.is_located:
            self.repeat(robot, self.add(robot, PosePrior, 0, **self.rigid(0)))
            place = {"value": self.rng.normal(tag_at(dim, robot), 0.005).tolist(), "sigma": [0.005] * dim}
            self.logs[robot].append(survey := Survey(seq=0, t=1.0, landmark=robot, **place))
            self.repeat(peer, survey, is_listed=False)
        for pose in range(10, POSES, 20) if dim == 3 else ():
            value = self.rng.normal(0, 0.005, 2).tolist()
            tilt = self.add(robot, Tilt, pose, value=value, sigma=[0.005] * 2)
            if self.rng.random() < 0.5:
                self.repeat(robot, tilt)
        for pose in self.rng.integers(20, POSES - 60, 4).tolist():
            self.add_false_readings(robot, pose)
            ends = {"peer": peer, "peer_pose": pose + 40}
            is_trusted = bool(self.rng.random() < 0.3)
            closure = self.add(robot, Closure, pose, 2.0, **ends, **self.rigid(40), trusted=is_trusted)
            self.repeat(robot, closure)
            self.report_from_the_other_end(robot, closure)
            seen = self.polar(np.eye(dim)[0] * 40 * STEP_M)
            self.repeat(robot, self.add(robot, PeerSighting, pose, 2.0, **ends, **seen))

    def add_false_readings(self, robot, pose):
        """They come late, and at once a loop names a pose beside them, so that their piece is cut anew."""
        late_s, tag = float(self.rng.choice(DELAYS_S)), round(pose * STEP_M / 5.0)
        seen = self.polar(tag_at(self.dim, tag, 5.0) - np.eye(self.dim)[0] * pose * STEP_M)
        seen["value"][0] += 1.0
        self.false.append((robot, self.add(robot, Sighting, pose, late_s, landmark=tag, **seen)))
        if self.dim == 3:
            self.false.append(
                (robot, self.add(robot, Tilt, pose, late_s, value=[0.0, 0.2], sigma=[0.005] * 2))
            )
        self.add(robot, Closure, pose - 7, late_s + 1, peer=robot, peer_pose=pose + 3, **self.rigid(10))

    def report_from_the_other_end(self, robot, closure):
        value = self.group.inverse(np.array(closure.value)).tolist()
        ends = {"pose": closure.peer_pose, "peer": robot, "peer_pose": closure.pose}
        turned = replace(closure, t=closure.t + float(self.rng.choice(DELAYS_S)), value=value, **ends)
        self.logs[closure.peer].append(turned)
        self.reports[-1].append((closure.peer, turned))

    def add(self, robot, kind, pose, late_s=0.0, **fields):
        self.logs[robot].append(m := kind(seq=0, t=pose / POSES_PER_S + late_s, pose=pose, **fields))
        return m

    def repeat(self, robot, m, is_listed=True):
        copies = [replace(m, t=m.t + late_s) for late_s in self.rng.choice(DELAYS_S, 2).tolist()]
        self.logs[robot] += copies
        if is_listed:  # The copies of a survey are all in the evidence, as one claim.
            self.reports.append([(robot, each) for each in (m, *copies)])

    def rigid(self, steps):
        group = self.group
        sigma = np.array([0.05] * self.dim + [0.005] * (group.dof - self.dim))
        true = group.exp(np.eye(group.dof)[0] * steps * STEP_M)
        return {"value": group.retract(true, self.rng.normal(0, sigma)).tolist(), "sigma": sigma.tolist()}

    def polar(self, point):
        sigma = [0.05, 0.01, 0.01][: self.dim]
        return {"value": self.rng.normal(self.group.polar(point)[0], sigma).tolist(), "sigma": sigma}


def assert_screened_and_counted_once(seed):
    shift = Shift(seed)
    table = Table(shift.logs, seed=seed).rest()
    for robot in table.up:
        rejected = set(map(tuple, table.snapshot(robot).evidence.rejected.tolist()))
        assert [m for owner, m in shift.false if (owner, m.seq) not in rejected] == []
        in_use = [[m for owner, m in told if (owner, m.seq) not in rejected] for told in shift.reports]
        assert [told for told, used in zip(shift.reports, in_use, strict=True) if len(used) != 1] == []
    table.assert_exact(0.01, 1e-3)


@pytest.mark.parametrize("seed", range(4))
def test_each_reading_is_screened_and_counts_once(seed):
    assert_screened_and_counted_once(seed)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(4, 60))
def test_so_it_is_in_many_more_shifts(seed):
    assert_screened_and_counted_once(seed)
