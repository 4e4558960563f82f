"""What a robot tells of a mine made by hand, set against that mine's truth."""

import json
from collections import Counter

import numpy as np

from driftmap.audit.auditor import Auditor
from driftmap.robot.queries import NearbyQuery
from tests.engines.clustered.fleet.table import Table

MISSED = "the truth is missed"
REJECTED = "true measurements are rejected"
DISPUTED = "sound tags are disputed"
TOO_WIDE = "error bars are too wide"
EXCLUDED = "the bound excludes the true error"


def sigmas_off(mean, covariance, place):
    """How far a position is from that place, by its own error bars."""
    size = len(place)
    error = np.subtract(mean[:size], place)
    return float(error @ np.linalg.solve(np.asarray(covariance)[:size, :size], error)) ** 0.5


def worst_sigmas(estimates, places):
    """Of those in the mine's frame. `places` has the truth, by id."""
    rows = zip(estimates.ids, estimates.frames, estimates.means, estimates.covariances, strict=True)
    return max(
        (sigmas_off(*told, places[name]) for name, frame, *told in rows if frame == "mine"), default=0.0
    )


def require_bound(status, name, true):
    error = status.calibration[name]
    assert error.within is None or abs(error.covered - true) <= error.within, f"{EXCLUDED}: {true}, {error}"


def played(mine, robot=0):
    """What that robot tells once the whole fleet has driven and settled."""
    return Told(mine, Table(mine.logs()).rest(), robot)


class Told:
    def __init__(self, mine, table, robot):
        self.mine, self.table, self.robot = mine, table, robot
        self.snapshot, self.status = table.snapshot(robot), table.status(robot)

    def lost(self):
        """How many true measurements of each kind are rejected."""
        rejected = (self.mine.measurements[robot][seq] for robot, seq in self.snapshot.evidence.rejected)
        return Counter(each["kind"] for each in rejected if not each.get("false"))

    def nearby_sigmas(self, origins, within_m=10.0):
        """How far from the truth each tag is that a planner is told of from those poses."""
        group, found = self.mine.group, []
        for origin in origins:
            places = group.to_local(self.mine.poses[self.robot][origin], self.mine.tags)
            tags = json.loads(self.table.query(self.robot, NearbyQuery(origin, within_m)))["landmarks"]
            found += [sigmas_off(tag["mean"], tag["covariance"], places[tag["id"]]) for tag in tags]
        return np.array(found)

    def require_covered(self, sigmas=5.0, tags=None):
        """Every tag and own pose in the mine's frame is that near the truth."""
        path = np.array(self.mine.poses[self.robot])[:, : self.mine.group.dim]
        poses = self.table.engine(self.robot).poses(0, len(path), 1)
        tags = self.mine.tags if tags is None else tags
        worst = max(worst_sigmas(self.snapshot.landmarks, tags), worst_sigmas(poses, path))
        assert "mine" in self.snapshot.landmarks.frames + poses.frames
        assert worst < sigmas, f"{MISSED} by {worst:.1f} sigma"

    def require_kept(self, kind, but=0):
        lost = self.lost()
        assert lost[kind] <= but, f"{REJECTED}: {dict(lost)}"

    def require_undisputed(self, but=()):
        assert set(self.status.disputed) <= set(but), f"{DISPUTED}: {self.status.disputed}"

    def finding(self):
        return Auditor(self.table.logs.get).examine(self.snapshot)

    def require_narrow(self):
        ratio = self.finding().median_ratio
        assert ratio < 1.5, f"{TOO_WIDE}: {ratio:.1f} times the batch's"
