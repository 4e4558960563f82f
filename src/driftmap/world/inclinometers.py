"""A robot's inclinometer: at which poses it reads, what it reads there, and which readings are false."""

from collections.abc import Iterator

import numpy as np

from driftmap.geometry import GROUPS
from driftmap.geometry.vertical import tilt_of
from driftmap.model.arrays import Bools, Floats, Ints
from driftmap.model.measurements import Tilt
from driftmap.world.chance import Chance
from driftmap.world.scenario import Scenario

BLUNDER_RAD = (0.1, 0.3)  # What braking at 1 to 3 m/s² does to a pendulum.
BRAKING_S = 3.0


class Inclinometer:
    def __init__(self, scenario: Scenario, chance: Chance, robot: int) -> None:
        self._scenario, self._chance = scenario, chance.of("inclinometer", robot)
        rates, outliers = scenario.rates, scenario.outliers
        draws = chance.uniform("inclinometers", np.arange(scenario.robots))
        rank = int((draws < chance.uniform("inclinometers", robot)).sum())
        is_fitted = rank < round(rates.inclinometers * scenario.robots)
        self._share = is_fitted * min(rates.tilts_per_s / rates.poses_per_s, 1.0)  # Of its poses.
        self._is_askew = rank < outliers.askew_inclinometers
        self._stuck_from = np.inf  # A pose.
        if 0 <= rank - outliers.askew_inclinometers < outliers.stuck_inclinometers:
            self._stuck_from = self._chance.uniform("stuck", 0)[0] * scenario.duration_s * rates.poses_per_s

    def among(self, poses: Ints) -> Ints:
        """Those at which it reads."""
        return poses[np.floor(poses * self._share + 1e-9) > np.floor((poses - 1) * self._share + 1e-9)]

    def is_false(self, poses: Ints) -> Bools:
        return np.asarray(self._blunders(poses).any(axis=1) | (poses >= self._stuck_from))

    def tilts(self, poses: Ints, truths: Floats, seqs: Iterator[int]) -> list[Tilt]:
        if not len(poses):
            return []
        noise, hz = self._scenario.noise, self._scenario.rates.poses_per_s
        values = tilt_of(GROUPS[3].rotation(truths)[:, 2]) + self._blunders(poses)
        values += self._chance.vectors(2, "noise", poses) * noise.tilt_rad * noise.understated
        values[poses >= self._stuck_from] = 3 * self._any_way("stuck at", np.zeros(1, dtype=np.int64))
        return [
            Tilt(seq=seq, t=pose / hz, pose=pose, value=value, sigma=[noise.tilt_rad] * 2)
            for pose, value, seq in zip(poses.tolist(), values.round(9).tolist(), seqs, strict=False)
        ]

    def _blunders(self, poses: Ints) -> Floats:
        outliers, chance = self._scenario.outliers, self._chance
        blunders = np.zeros((len(poses), 2))
        if self._is_askew:
            blunders += self._any_way("askew", np.zeros(1, dtype=np.int64))
        if outliers.tilts:
            is_lone = chance.uniform("lone", poses) < outliers.tilts * (1 - outliers.in_runs)
            blunders[is_lone] += self._any_way("blunder", poses[is_lone])
            spells = (poses / self._scenario.rates.poses_per_s / BRAKING_S).astype(np.int64)
            brakes = (chance.uniform("braking", spells) < outliers.tilts * outliers.in_runs) & ~is_lone
            blunders[brakes, 1] += np.linalg.norm(self._any_way("brake", spells[brakes]), axis=1)
        return blunders

    def _any_way(self, purpose: str, events: Ints) -> Floats:
        ways = self._chance.vectors(2, purpose, events)
        sizes = np.interp(self._chance.uniform(f"{purpose} size", events), (0, 1), BLUNDER_RAD)
        return ways * (sizes / np.linalg.norm(ways, axis=1))[:, None]
