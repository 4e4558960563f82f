"""A drawing gives the same mine however it was saved, and keeps its tags as it grows."""

import json
from itertools import pairwise

import numpy as np
import pytest

from driftmap.formats import open_source
from driftmap.model.errors import InputError
from driftmap.model.measurements import Sighting
from driftmap.world import Shift
from tests.world.test_centre_lines import drawn

BEND = [[500 + 60 * np.sin(a), 60 - 60 * np.cos(a)] for a in np.linspace(0, 2, 41)]
MINE = [
    [[300, 0], [450, 0], *BEND],
    [[400, 0.4], [400, -90]],
    [[350, 70], [350, 0]],
    [[450, -40], [450, 0], [450, 30]],
]


def tags_of(shift):
    return shift.truth([]).landmarks


def meeting(shift):
    return sorted(np.bincount(shift.mine.ends.ravel()).tolist())


def assert_kept(before, after):
    assert before.keys() <= after.keys()
    assert np.array([after[tag] for tag in before]) == pytest.approx(np.array([*before.values()]), abs=1e-6)


@pytest.mark.parametrize("leg_m", [0.4, 1, 3, 5, 33])
@pytest.mark.parametrize("is_shuffled", [False, True])
def test_a_tunnel_in_legs_is_the_tunnel_in_one_line(tmp_path, leg_m, is_shuffled):
    whole = drawn(tmp_path, [[[500, 0], [698, 0]]])
    first, *rest = pairwise([x, 0] for x in np.linspace(500, 698, 1 + round(198 / leg_m)))
    if is_shuffled:
        rng = np.random.default_rng(0)
        rest = [rest[i][:: rng.choice([1, -1])] for i in rng.permutation(len(rest))]
    cut = drawn(tmp_path, [first, *rest])
    assert cut.mine.lengths_m == pytest.approx([198]) and not cut.notes
    assert len(tags_of(cut)) == len(tags_of(whole)) == 25
    assert_kept(tags_of(whole), tags_of(cut))
    seen = [[m.landmark for m in each.measurements(0) if isinstance(m, Sighting)] for each in (whole, cut)]
    assert seen[0] == seen[1]


def test_two_legs_that_meet_on_a_third_line_join_it(tmp_path):
    lines = [[[500, 0], [600, 0]], [[550, -30], [550, 0]], [[550, 0], [550, 30]]]
    assert meeting(drawn(tmp_path, lines)) == [1, 1, 1, 1, 4]


@pytest.mark.parametrize(
    "grown",
    [
        [[*MINE[0], [540, 110]], *MINE[1:]],
        [MINE[0], [[400, 0.4], [400, -104]], *MINE[2:]],
        [*MINE[:2], [[350, 90], [350, 0]], MINE[3]],
        [*MINE[:3], [[450, -70], [450, 0], [450, 55]]],
        [*MINE, [[400, -90], [402, -130]]],
        [*MINE, [BEND[20], [600, 0]]],
        [*MINE, [[400, -40], [450, -40]]],
        [*MINE, [[300, 0], [250, 0]]],
    ],
)
@pytest.mark.parametrize("settings", [{}, {"tags.shuffled_ids": True, "dimension": 3}])
def test_a_heading_that_grows_or_is_added_moves_no_tag(tmp_path, grown, settings):
    before, after = (tags_of(drawn(tmp_path, lines, **settings)) for lines in (MINE, grown))
    assert len(after) > len(before) == pytest.approx(550 / 8, abs=2)
    assert_kept(before, after)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize("form", ["into a later line", "into an earlier line", "past a bend"])
def test_a_heading_that_holes_through_or_passes_a_fork_moves_no_tag(tmp_path, form, seed):
    x, y = np.random.default_rng(seed).uniform(40, 70, 2)

    def lines(more_m):
        main, *loop = [[0, 0], [200, 0]], [[150, 0], [150, y]], [[150, y], [0, y]]
        return {
            "into a later line": [main, [[x, 0], [x, y - 12 + more_m]], *loop],
            "into an earlier line": [main, *loop, [[x, y], [x, 12 - more_m]]],
            "past a bend": [[[0, 0], [100 + more_m, 0]], [[100, 0], [100 + 2 * x, y]], [[x, 0], [x, -y]]],
        }[form]

    before, after = (tags_of(drawn(tmp_path, lines(more_m))) for more_m in (0, 12))
    assert len(before.keys() - after.keys()) <= 1
    assert_kept({tag: before[tag] for tag in before.keys() & after.keys()}, after)


LOOP, DRIVE = [[0, 0], [150, 0], [150, 60], [0, 60]], [[500, 0], [700, 0]]
# Two drawings, and a third that is either of them with a heading lengthened or a line added.
GROWN_TWO_WAYS = {
    "drawn from its face": [[LOOP, [[50, top], [50, foot]]] for top, foot in ((48, 0), (60, 12), (60, 0))],
    "stub": [
        [DRIVE, [[550, 0], [550, 6]], [[550, 6], [620, 50]]],
        [DRIVE, [[550, 0], [550, 30]]],
        [DRIVE, [[550, 0], [550, 30]], [[550, 6], [620, 50]]],
    ],
    "fork": [
        [[[500, 0], [600, 0]], [[600, 0], [700, 14]]],
        [[[500, 0], [630, 0]]],
        [[[500, 0], [630, 0]], [[600, 0], [700, 14]]],
    ],
}


@pytest.mark.parametrize("form", GROWN_TWO_WAYS)
def test_a_drawing_that_has_two_pasts_needs_its_fleet_to_keep_the_tags_of_either(tmp_path, form):
    """Each past is a plain heading whose ids count up from its mouth, so no one numbering suits both."""
    *pasts, grown = GROWN_TWO_WAYS[form]
    one, other = (tags_of(drawn(tmp_path, lines)) for lines in pasts)
    clashes = sum(np.hypot(*np.subtract(one[x], other[x])) > 1 for x in one.keys() & other.keys())
    too_many = len(one | other) - len(tags_of(drawn(tmp_path, grown)))  # For the spacing.
    assert max(clashes, too_many) > 1
    for hung in one, other:
        assert_kept(hung, tags_of(Shift(drawn(tmp_path, grown).scenario, hung)))


def test_a_share_of_a_drawn_mine_has_no_tags(tmp_path):
    assert len(tags_of(drawn(tmp_path, [[[500, 0], [2500, 0]]], **{"tags.untagged": 0.75}))) in range(58, 68)


@pytest.mark.parametrize(
    "lines",
    [
        [[[0, 0, 1200], [100, 0, 1190], [200, 0], [300, 0, 1170]]],
        [[[0, 0, 1200], [200, 0]], [[200, 0, 1180], [300, 0, 1170]]],
        [[[0, 0, 1200], [100, 0, 1190]], [[100, 0], [200, 0]], [[200, 0], [250, 0, 1175], [300, 0, 1170]]],
        [[[0, 0, 1200], [300, 0, 1170]], [[150, 0], [150, 50]], [[150, 50], [150, 90]]],
    ],
)
def test_a_missing_height_is_taken_from_what_is_next_to_it(tmp_path, lines):
    shift = drawn(tmp_path, lines, dimension=3)
    x, _, z = np.concatenate(shift.centre_lines()).T
    assert z == pytest.approx(1200 - x / 10, abs=0.01) and meeting(shift).count(1) == 2 + (
        lines[-1][-1][1] > 0
    )
    assert [note for note in shift.notes if "no height" in note] == shift.notes != []


@pytest.mark.parametrize("shares_a_vertex", [True, False])
def test_a_line_that_comes_round_meets_itself(tmp_path, shares_a_vertex):
    at = [[50, 0]] * shares_a_vertex
    line = [[0, 0], *at, [80, 0], [80, 0], [80, 30], [50, 30], *at, [50, -40]]
    shift = drawn(tmp_path, [line], **{"mine.join_crossings": not shares_a_vertex})
    assert (meeting(shift), shift.notes) == ([1, 1, 4], [])
    assert len(drawn(tmp_path, [line]).notes) == (not shares_a_vertex)


def test_in_2d_levels_are_not_joined_and_rough_heights_are(tmp_path):
    ramp = [
        [0, 0, 0],
        [100, 0, 0],
        [200, 0, -25],
        [200, 40, -30],
        [100, 40, -55],
        [100, 0, -60],
        [100, -50, -60],
    ]
    shift = drawn(tmp_path, [ramp, [[100, 0, 2], [60, 40, 2]]])
    assert meeting(shift) == [1, 1, 1, 3] and "dimension=3" in shift.notes[0]
    assert shift.mine.lengths_m.sum() == pytest.approx(430 + 56.6, abs=1)
    shift = drawn(tmp_path, [[[0, 0, 900], [100, 0, 890]], [[50, 0, 0], [50, 40, 0]]])
    assert meeting(shift) == [1, 1, 1, 3] and "every height is ignored" in shift.notes[0]


def test_depths_become_heights(tmp_path):
    shift = drawn(tmp_path, [[[5e5, 44e5, 100], [500120, 44e5, 115]]], "EPSG:26913+6357", dimension=3)
    ends = shift.mine.tunnels[0].points[[0, -1]]
    assert ends[:, 2] == pytest.approx([-100, -115]) and "depths" in shift.notes[0]
    assert shift.grid.from_metres(ends)[:, 2] == pytest.approx([100, 115])


def test_a_malformed_json_scenario_is_refused_by_its_line(tmp_path):
    (path := tmp_path / "mine.json").write_text(
        json.dumps({"robots": 2, "seed": 1}, indent=1).replace("1", "x")
    )
    with pytest.raises(ValueError, match="line 3"):
        open_source(path)


@pytest.mark.parametrize("name", ["mine.dxf", "MINE.DXF.gz"])
def test_a_dxf_is_told_how_to_become_geojson(tmp_path, name):
    (tmp_path / name).write_bytes(b"  0\nSECTION\n  2\nENTITIES\n  1\nH\xf6he\n")
    with pytest.raises(InputError, match="ogr2ogr"):
        open_source("demo", overrides={"mine.centre_lines": str(tmp_path / name)})
