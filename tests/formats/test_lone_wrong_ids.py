"""A wrong id in a g2o file, where no track shows it."""

import pytest

from driftmap.formats import open_source
from driftmap.model.measurements import Sighting
from tests.formats.test_trust import items, steps


def opened(write, places):
    """By pose: how far along the drive it puts the tag."""
    seen = "".join(f"EDGE_SE2_XY {pose} 1000 {x - pose} 2 100 0 100\n" for pose, x in places.items())
    return open_source(write("a.g2o", steps(0, 300) + seen))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a steady track takes a sighting's trust")
def test_two_lone_sightings_that_put_a_tag_four_metres_apart_are_not_both_trusted(write):
    assert [m.trusted for m in items(opened(write, {5: 6, 30: 10}), Sighting)] != [True, True]


@pytest.mark.parametrize(("places", "line"), [({5: 6, 30: 10}, 301), ({5: 6, 15: 6.1, 30: 10}, 303)])
def test_a_note_names_the_line_and_the_setting(write, places, line):
    [note] = opened(write, places).notes
    assert f"line {line}" in note and "sightings=judged" in note


def test_there_is_none_for_what_biased_odometry_would_explain(write):
    assert not opened(write, {5: 6, 290: 16}).notes
