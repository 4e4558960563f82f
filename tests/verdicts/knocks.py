"""Seeded fleets that drive in and out past a tag that is knocked aside once, with slow and rough cameras."""

from dataclasses import dataclass

import numpy as np

from tests.verdicts.mines import Camera, Mine, Wheels, there_and_back

LENGTH_M = 20


@dataclass(frozen=True)
class Knock:
    seed: int
    dim: int
    robots: int
    hz: int
    looks_hz: float
    camera_m: float  # The sigma of a range.
    wheels_m: float  # And of a step.
    move_sigmas: float  # Of a range.
    at_s: float

    @classmethod
    def drawn(cls, seed):
        rng = np.random.default_rng(seed)
        options = (2, 2, 3), (1, 2), (2, 4), (0.5, 1, 2), (0.02, 0.05, 0.3), (0.002, 0.01), (3, 5, 10, 20)
        return cls(seed, *(rng.choice(some).item() for some in options), round(rng.uniform(5, 28), 1))

    def mine(self):
        """Tag 2 moves."""
        mine = Mine(self.seed, LENGTH_M, self.dim).hang_tags(5.0)
        way = np.array([np.cos(self.seed), np.sin(self.seed), 0.0])[: self.dim]
        mine.move_tag(2, self.move_sigmas * self.camera_m * way, self.at_s)
        camera = Camera(self.camera_m, self.camera_m / 6, every=round(self.hz / self.looks_hz))
        wheels = Wheels(self.wheels_m, self.wheels_m / 4)
        for robot in range(self.robots):
            mine.drive(robot, there_and_back(LENGTH_M, 1.5), wheels, camera, hz=self.hz, start_m=2 * robot)
        return mine
