"""A new day is no repeat, however like an old one its driving is."""

import numpy as np
import pytest

from driftmap import InputError
from tests.fleet.days import drive, record, work
from tests.open_bugs import with_control


def log_of(steps):
    moves = (
        {"t": (at + 1) / 10, "kind": "odometry", "from": at, "to": at + 1, "value": x, "sigma": [0.002] * 3}
        for at, x in enumerate(steps.tolist())
    )
    return [*drive(0, 0), *moves]


def require_taken(days, folder):
    for number, steps in enumerate(days):
        day = record(folder / str(number), {0: log_of(steps)})
        try:
            work(folder / "out", day, folder / "out" if number else None)
        except InputError as error:
            pytest.fail(f"a new day is refused: {error}")


@with_control
def test_a_vehicle_on_rails_may_halt_every_day(trigger, tmp_path):
    def day(seed):
        rng = np.random.default_rng(seed)
        steps = rng.normal([0.1, 0, 0], 0.002, (400, 3)) * [1, not trigger, not trigger]
        steps[(at := rng.integers(100, 280)) : at + rng.integers(10, 40)] = 0
        return steps

    require_taken(map(day, range(5)), tmp_path)


@with_control
def test_a_robot_may_halt_at_the_same_stations_every_day(trigger, tmp_path):
    def day(seed):
        route = np.random.default_rng(7 if trigger else 7 + seed)
        return np.random.default_rng(seed).normal(
            route.uniform([1, -0.3, -0.2], [4, 0.3, 0.2], (300, 3)), 0.002
        )

    require_taken(map(day, range(2)), tmp_path)
