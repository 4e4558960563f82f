"""A robot with ranges alone and no prior finds itself among tags that others have placed, if it can."""

import numpy as np
import pytest

from driftmap.model.measurements import Sighting, Survey
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_rough_sensors import RANGE_ALONE, TAGS, USUAL, assert_true_to, drive


def lost(seed, sigma=RANGE_ALONE, **more):
    return renumbered(drive(seed, sigma, poses=200, **more)[1:])


@pytest.mark.parametrize("start", [(40.0, 0.5, np.pi), (8.0, -1.0, 0.1), (20.0, -9.0, 1.5)], ids=str)
def test_it_is_placed_whichever_way_it_faces(start):
    table = Table({0: lost(2, start=start), 1: drive(1, USUAL)}).rest()
    assert_true_to(table, TAGS)
    table.assert_exact()


def test_surveys_place_it_too():
    surveys = [
        Survey(seq=0, t=0.0, landmark=n, value=at.tolist(), sigma=[0.005] * 2) for n, at in TAGS.items()
    ]
    table = Table({0: renumbered([*surveys, *lost(2)])}).rest()
    assert_true_to(table, TAGS)
    table.assert_exact()


def test_false_ranges_are_rejected_and_do_not_misplace_it():
    log = lost(2)
    false = [m for m in log if isinstance(m, Sighting)][::15]
    for m in false:
        m.value[0] += 3.0
    table = Table({0: drive(1, USUAL), 1: log}).rest()
    assert table.snapshot(1).evidence.rejected.tolist() == [[1, m.seq] for m in false]
    assert set(table.snapshot(1).poses.frames) == {"mine"}
    table.assert_right()


@pytest.fixture(scope="module")
def beside_one_wall():
    wall = {n: at for n, at in TAGS.items() if n % 2}
    return Table({0: drive(1, USUAL, wall), 1: lost(2, tags=wall)}).rest()


def test_it_stays_local_beside_one_wall_of_tags_since_it_may_be_on_either_side(beside_one_wall):
    snapshot = beside_one_wall.snapshot(1)
    assert set(snapshot.poses.frames) == {"robot:1:0"} and not len(snapshot.evidence.rejected)
    assert min(finding.smallest_ratio for finding in beside_one_wall.findings()) >= 1


def test_ranges_to_one_wall_of_tags_shape_the_map_as_in_the_batch(beside_one_wall):
    assert beside_one_wall.findings()[0].worst_m < 0.01
