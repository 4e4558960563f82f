"""Ordinary faults make each solve so long that real robots miss their 30 s.

Virtual time gives computation away, so these count the engine's work.
"""

from collections import Counter
from itertools import count

import numpy as np
import pytest

from driftmap.engines.clustered.chain.fit import Fit
from driftmap.engines.clustered.path.planner import Planner
from driftmap.gaussian.linearisation import Lineariser
from driftmap.outliers.hypotheses.rivals import Contest
from tests.open_bugs import open_bug, open_bug_with_control, with_control
from tests.verdicts.drawn.trial import Trial
from tests.verdicts.mines import (
    Camera,
    Mine,
    Wheels,
    cruise,
    go,
    stop,
    turn_round,
)
from tests.verdicts.slipping import Slip, posted_until
from tests.verdicts.told import (
    played,
)

TENFOLD = "it works ten times as much as without the fault"
LONG = pytest.mark.long
# What each step reads too long, at 2 m/s and 20 Hz.
SPIN_M, STAND_M = (0.08 * np.sin(np.pi * (np.arange(14) + 0.5) / 14) ** 2).tolist(), [-0.1] * 10


def require_little_work(mine, monkeypatch, owner, method, usual):
    """Without the fault, that method is called about `usual` times."""
    work, calls = getattr(owner, method), count()

    def counted(*arguments, **options):
        if next(calls) > 10 * usual:
            pytest.fail(TENFOLD)
        return work(*arguments, **options)

    monkeypatch.setattr(owner, method, counted)
    played(mine)


def slip(mine, robot, fault_m, every):
    steps = [each for each in mine.measurements[robot] if each["kind"] == "odometry"]
    for first in range(100, len(steps) - 40, every):
        for step, more_m in zip(steps[first:], fault_m, strict=False):
            step["value"][0] += more_m
            step["false"] = True


@pytest.mark.parametrize("seed", [*range(4), *(pytest.param(n, marks=LONG) for n in range(4, 24))])
def test_the_true_steps_between_outages_are_kept(seed):
    mine = Mine(seed, 40, dim=2 + seed // 2 % 2, bend=0.01).hang_tags(6)
    mine.drive(0, [cruise(18, 2)])
    slip(mine, 0, [SPIN_M, STAND_M][seed % 2], every=int(mine.rng.integers(35, 90)))
    told = played(mine)
    told.require_kept("odometry", but=10)
    told.require_covered()


def test_a_row_of_steps_in_doubt_is_one_rival(monkeypatch):
    """Fifty steps lie between two looks. A trial without each of them has used up the allowance."""
    wins, trials = Contest._wins, Counter()
    monkeypatch.setattr(Contest, "_wins", lambda own, rival: trials.update([own]) or wins(own, rival))
    posted_until(Slip.drawn(106).mine(), np.inf).pose(0)
    assert 0 < max(trials.values()) < 50


@LONG
@with_control
def test_a_slippery_floor_keeps_solves_short(monkeypatch, trigger):
    """Every 2.5 s one vehicle's wheels spin by half a metre, and the other's stand for half a second."""
    mine = Mine(0, 740, bend=0.01).hang_tags(8)
    for robot, fault_m in enumerate([SPIN_M, STAND_M]):
        mine.drive(robot, [cruise(170, 2)], start_m=400 * robot)
        slip(mine, robot, fault_m * trigger, every=50)
    require_little_work(mine, monkeypatch, Planner, "_issue_from", usual=140)


@LONG
@with_control
def test_a_biased_gyro_in_space_keeps_solves_short(monkeypatch, trigger):
    mine = Mine(1, 120, dim=3).hang_tags()
    camera = Camera(0.04, gives_positions=True, every=10, chance=0.8)
    legs = [go(60, 3), stop(5), go(60, 3), turn_round()] * 4
    for robot, bias_deg_s in enumerate([0.3 if trigger else 0, 0]):
        mine.drive(
            robot, legs, camera, Wheels(0.0006, 0.0001, bias_deg_s=bias_deg_s), hz=5, start_m=120 * robot
        )
    require_little_work(mine, monkeypatch, Lineariser, "at", usual=260)


@LONG
def test_a_search_goes_on_until_it_has_found_every_moved_tag():
    mine, moved = Mine(1, 200, bend=0.01).hang_tags(3), range(4, 64, 5)
    mine.drive(0, [go(200, 4)], hz=10)
    for tag in moved:
        mine.move_tag(tag, mine.rng.permutation([0.15, 0]), 60)
    mine.drive(1, [go(200, 4)], hz=10, start_s=70)
    assert sorted(played(mine, 1).status.disputed) == [*moved]


@LONG
@open_bug_with_control(TENFOLD, "a false alarm in screening costs many fits, each of the square of the tags")
def test_a_hundred_tags_in_view_take_no_more_fits(monkeypatch, trigger):
    mine = Mine(1, 40).hang_tags(0.2 if trigger else 4)
    mine.drive(0, [cruise(12, 1)])
    require_little_work(mine, monkeypatch, Fit, "settled", usual=13)


@LONG
@open_bug(TENFOLD, "ranges alone leave many frames in space, and their linkages do not converge")
def test_a_short_drive_among_ranges_in_space_keeps_solves_short(monkeypatch):
    require_little_work(Trial(101963).mine(), monkeypatch, Lineariser, "at", usual=500)
