"""Seeded drives among tags on which the wheels spin or stick once, at any rate of poses and of sightings."""

import json
from dataclasses import dataclass

import msgspec
import numpy as np

from driftmap.robot.queries import Place, RelativeQuery
from tests.engines.clustered.fleet.table import Table
from tests.verdicts.mines import Camera, Mine, Wheels, cruise
from tests.verdicts.told import sigmas_off, worst_sigmas

SHOWN_M = 0.5  # Ten sigmas of a range.


@dataclass(frozen=True)
class Slip:
    seed: int
    dim: int
    hz: int
    speed_m_s: float
    looks_hz: float
    chance: float  # That a look finds a tag in view.
    late_s: float  # How long after their poses the sightings are posted.
    fault: str
    start_s: float
    lasts_s: float

    @classmethod
    def drawn(cls, seed):
        rng = np.random.default_rng(seed)

        def one_of(*options):
            return options[rng.integers(len(options))]

        rates = one_of(2, 2, 3), one_of(5, 10, 20, 50), one_of(0.5, 1.0, 2.0)
        camera = *one_of((1, 1.0), (2, 1.0), (5, 0.15), (5, 0.5), (10, 1.0)), one_of(0.0, 0.0, 0.3, 1.0)
        fault = one_of("spin", "swell", "stuck", "half"), round(rng.uniform(8, 16), 2), one_of(0.5, 1, 2, 4)
        return cls(seed, *rates, *camera, *fault)

    def mine(self):
        seconds = self.start_s + self.lasts_s + 10
        mine = Mine(self.seed, seconds * self.speed_m_s + 6, self.dim).hang_tags(
            6.0 if self.dim == 2 else 4.0
        )
        camera = Camera(every=max(round(self.hz / self.looks_hz), 1), chance=self.chance)
        mine.drive(0, [cruise(seconds, self.speed_m_s)], Wheels(slip=self._stated), camera, hz=self.hz)
        for sighting in mine.of_kind("sighting"):
            sighting["t"] += self.late_s
        return mine

    def excess(self, t):
        """The share by which the step at that time is too long."""
        phase = (t - self.start_s) / self.lasts_s
        shares = {"spin": 2, "swell": 2 * np.sin(np.pi * phase) ** 2, "stuck": -1, "half": -0.5, "none": 0}
        return shares[self.fault] * (0 < phase < 1)

    def shown_s(self, mine):
        """When the log first has two sightings of a tag that the slip puts clearly apart."""
        slipped_m = np.cumsum([self.excess(t) for t in mine.times[0]]) * self.speed_m_s / self.hz
        first = {}
        for each in mine.of_kind("sighting"):
            here_m = slipped_m[each["pose"]]
            if abs(here_m - first.setdefault(each["landmark"], here_m)) > SHOWN_M:
                return each["t"]
        return np.inf

    def _stated(self, t, step):
        return np.append(step[0] * (1 + self.excess(t)), step[1:]) if self.excess(t) else None


def posted_until(mine, t):
    """A robot that is given its log up to that time all at once."""
    table = Table({0: []})
    table.robot(0).post(msgspec.json.encode([m for m in mine.logs()[0] if m.t <= t]), 0.0)
    return table


def misses(slip):
    """The most sigmas by which each kind of answer is off, and the poses in the end."""
    mine, found = slip.mine(), {"live": 0.0, "relative": 0.0}
    path, shown_s = np.array(mine.poses[0])[:, : slip.dim], slip.shown_s(mine)
    for t in (shown_s, shown_s + 1.4) if shown_s < np.inf else ():
        if (pose := posted_until(mine, t).pose(0)).frame == "mine":
            found["live"] = max(found["live"], sigmas_off(pose.mean, pose.covariance, path[pose.id]))
    (table := posted_until(mine, np.inf)).pose(0)
    poses = table.engine(0).poses(0, len(path), 1)
    found |= {
        "poses": worst_sigmas(poses, path),
        "tags": worst_sigmas(table.engine(0).landmarks(), mine.tags),
    }
    ends = np.linspace(slip.start_s - 0.5, slip.start_s + slip.lasts_s + 0.5, 12) * slip.hz
    for end in np.unique(ends.astype(int)).tolist():
        if poses.frames[end - 2] == poses.frames[end] == "mine":
            gap = json.loads(table.query(0, RelativeQuery(Place(True, end - 2), Place(True, end))))
            sigmas = sigmas_off(gap["mean"], gap["covariance"], path[end] - path[end - 2])
            found["relative"] = max(found["relative"], sigmas)
    return found, poses
