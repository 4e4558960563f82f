"""A tag that is knocked a little aside is disputed, and bends nothing. A trusted sighting never goes."""

import numpy as np
import pytest
from msgspec.structs import replace

from driftmap.geometry import GROUPS
from driftmap.model.measurements import Sighting
from driftmap.model.source import LinkEvent
from tests.engines.clustered.drives import drive
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.owner import with_prior

TAG = 7


def second_pass(moved_m, scale, name):
    group, log = GROUPS[2], with_prior(2, drive(2, 600, 1, step_m=0.1, spacing_m=4.0, scale=scale))
    for m in log:
        m.t += 40.0
        if isinstance(m, Sighting) and m.landmark == TAG:
            point = group.cartesian(np.array(m.value)) + moved_m * np.array([0.6, 0.8])
            m.value, m.landmark = group.polar(point)[0].tolist(), name
    return log


def passes(moved_m, scale, links=None, late_from_s=np.inf):
    """The second robot's answer, and the same if the tag had had a new id for that robot."""
    first = with_prior(2, drive(2, 600, step_m=0.1, spacing_m=4.0, scale=scale))
    first = [replace(m, t=m.t + 70.0 * (m.t >= late_from_s)) for m in first]
    return (
        Table({0: first, 1: second_pass(moved_m, scale, name)}, links).rest().snapshot(1)
        for name in (TAG, 99)
    )


def assert_unbent(moved, renamed, within_m):
    assert (
        np.abs(moved.landmarks.means - renamed.landmarks.means[:-1])[moved.landmarks.ids != TAG].max() < 0.005
    )
    assert np.abs(moved.poses.means - renamed.poses.means)[:, :2].max() < within_m


@pytest.mark.parametrize(
    ("moved_m", "scale"), [(0.1, 0.1), (0.05, 0.1), (0.15, 1.0), (0.08, 1.0), (0.06, 1.0)]
)
def test_the_other_tags_are_where_they_would_be_if_it_were_a_new_tag(moved_m, scale):
    moved, renamed = passes(moved_m, scale)
    assert moved.landmarks.disputed.tolist() == [TAG]
    assert_unbent(moved, renamed, 0.002)


@pytest.mark.parametrize("moved_m", [0.08, 0.1])
def test_so_they_are_if_each_pass_was_summed_before_the_robots_met(moved_m):
    moved, renamed = passes(moved_m, 1.0, [LinkEvent(t=62.0, a=0, b=1, up=True)])
    assert moved.landmarks.disputed.tolist() == [TAG]
    assert_unbent(moved, renamed, 0.002)


def test_a_move_that_noise_could_explain_bends_nothing_by_a_centimetre():
    """A pass may well see a tag 4 cm aside. With sightings of 5 cm, a move is seen from 6 to 9 cm."""
    assert_unbent(*passes(0.04, 1.0), 0.01)


@pytest.fixture(scope="module")
def glimpsed():
    """The first robot pauses just as the tag comes into view, and goes on after the second has passed."""
    return [*passes(0.1, 1.0, late_from_s=11.0)]


def test_a_glimpse_that_was_summed_with_the_other_place_bends_the_map_within_its_error_bars(glimpsed):
    moved, renamed = (each.landmarks for each in glimpsed)
    gaps = (moved.means - renamed.means[:-1])[..., None]
    assert moved.disputed.tolist() == [TAG]
    assert (gaps.mT @ np.linalg.solve(moved.covariances, gaps))[moved.ids != TAG].max() < 5.99


def test_a_glimpse_that_was_summed_with_the_other_place_bends_nothing(glimpsed):
    assert_unbent(*glimpsed, 0.01)


@pytest.mark.parametrize(
    ("dim", "pausing", "at_s", "dies"), [(2, 0, 11.0, True), (2, 1, 11.0, False), (3, 1, 11.6, False)]
)
def test_nor_does_one_of_the_new_place_or_in_space_or_whose_owner_has_died(dim, pausing, at_s, dies):
    group, tables = GROUPS[dim], []
    for name in TAG, 99:
        logs = {x: with_prior(dim, drive(dim, 450, x, step_m=0.1, spacing_m=4.0)) for x in (0, 1)}
        for m in logs[pausing]:
            m.t += 70.0 * (m.t >= at_s)
        for m in logs[1]:
            m.t += 40.0
            if isinstance(m, Sighting) and m.landmark == TAG:
                point = group.cartesian(np.array(m.value)) + [0.06, 0.08, 0.0][:dim]
                m.value, m.landmark = group.polar(point)[0].tolist(), name
        (table := Table(logs)).run_until(logs[pausing][-1].t + 3.0)
        if dies:
            table.kill(pausing)
        tables.append(table.rest())
    tables[0].assert_exact()
    assert_unbent(*(table.snapshot(1) for table in tables), 0.01)


def test_a_trusted_sighting_stays_though_all_the_others_of_its_tag_disagree():
    """It is 90 sigma off. Trust ends at 100, which `test_restless_tags.py` holds."""
    log = with_prior(2, drive(2, 300))
    log = renumbered([*log, replace(log[-1], value=[log[-1].value[0] + 4.5, log[-1].value[1]], trusted=True)])
    table = Table({0: log})
    table.run_shift()
    table.run_for(10.0)
    assert [0, len(log) - 1] not in table.snapshot(0).evidence.rejected.tolist()
