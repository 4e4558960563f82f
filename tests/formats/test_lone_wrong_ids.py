"""A wrong id in a g2o file, where no track shows it."""

import pytest

from driftmap.formats import open_source
from driftmap.model.measurements import Sighting
from tests.formats.test_trust import items, steps


def opened(write, places, more=""):
    """By pose: how far along the drive it puts the tag."""
    return open_source(write("a.g2o", steps(0, 300) + sightings(1000, places) + more), robots=1)


def sightings(tag, places):
    return "".join(f"EDGE_SE2_XY {pose} {tag} {x - pose} 2 100 0 100\n" for pose, x in places.items())


def doubted(source):
    return [m.pose for m in items(source, Sighting) if not m.trusted]


def test_two_lone_sightings_that_put_a_tag_four_metres_apart_are_not_both_trusted(write):
    assert [m.trusted for m in items(opened(write, {5: 6, 30: 10}), Sighting)] != [True, True]


@pytest.mark.parametrize(
    ("places", "line", "poses"),
    [
        ({5: 6, 30: 10}, 301, [5, 30]),
        ({5: 6, 15: 6.1, 30: 10}, 303, [30]),
        ({5: 6, 15: 7.5, 25: 6}, 301, [5, 15, 25]),
    ],
)
def test_a_note_names_the_line_and_the_setting(write, places, line, poses):
    [note] = (source := opened(write, places)).notes
    assert f"line {line}" in note and "sightings=trusted" in note and doubted(source) == poses


def test_among_true_sightings_that_are_as_far_off_it_is_trusted_and_a_note_says_so(write):
    """The file is the same if that sighting has a wrong id, and if it is one more of those."""
    tracks = (sightings(2000 + n, {n + i: n + 2.0 * (i == 4) for i in range(9)}) for n in (50, 100, 150))
    [note] = (source := opened(write, {5: 6, 15: 6.1, 25: 8.1}, "".join(tracks))).notes
    assert "line 303" in note and "sightings=judged" in note and not doubted(source)


def test_one_that_only_another_session_can_check_is_left_to_the_robots(write):
    source = opened(
        write, {5: 6, 6: 6}, steps(400, 420) + sightings(1000, {410: 411}) + sightings(1001, {9: 9})
    )
    assert len(doubted(source)) == 1


def test_there_is_none_for_what_biased_odometry_would_explain(write):
    assert not opened(write, {5: 6, 290: 16}).notes
