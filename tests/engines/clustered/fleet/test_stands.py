"""Two loaders stand at one face, with one tag in view, and one makes closures to the other."""

import numpy as np
import pytest

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.wire.topics import subject_of
from driftmap.model.measurements import Closure, Odometry
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.owner import with_prior

CLOSED = range(350, 1100, 50)


def loader(robot):
    along_m = np.interp(np.arange(1300), [0, 200, 1100, 1300], [0.0, 28.0, 28.0, 15.0])
    rng, sigma = np.random.default_rng(robot), [0.05] * 3 + [0.01] * 3
    for m in drive(3, 1300, robot, step_m=0.0, start_m=along_m[:, None]):
        if getattr(m, "landmark", 0) <= 3:
            yield m
        if robot and isinstance(m, Odometry) and m.to in CLOSED:
            value = [*rng.normal(0, 0.05, 3).tolist(), 0, 0, 0, 1]
            yield Closure(seq=0, t=m.t, pose=m.to, peer=0, peer_pose=m.to - 20, value=value, sigma=sigma)


@pytest.fixture(scope="module")
def table():
    return Table({robot: with_prior(3, renumbered([*loader(robot)])) for robot in (0, 1)}).rest()


def flooded(table, subject):
    return [x for x in table.records if x.owner == 1 and x.body and subject_of(x.topic) is subject]


def test_both_end_at_the_batch_solution(table):
    table.assert_exact()


def test_its_closures_there_cost_it_no_conditionals(table):
    assert not [x.first for x in flooded(table, Subject.CONDITIONAL) if x.first in CLOSED]


def test_each_costs_it_one_small_piece(table):
    sizes = [len(x.body) for x in flooded(table, Subject.PIECE)]
    assert len(CLOSED) <= len(sizes) < 1.5 * len(CLOSED)
    assert np.median(sizes) < 330
