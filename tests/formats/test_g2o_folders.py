"""In a folder of g2o files, a line means its own file's offsets and vertices. No NaN passes for a number."""

import pytest

from driftmap.formats import open_source
from driftmap.model.errors import InputError
from driftmap.model.measurements import Sighting, Survey

UNIT_6 = " ".join("1" + " 0" * (5 - row) for row in range(6))


def values_of(kind, folder, *files):
    for robot, lines in enumerate(files):
        (folder / f"robot{robot}.g2o").write_text("\n".join(lines) + "\n")
    source = open_source(folder)
    return [m.value for robot in source.robots for m in source.measurements(robot) if isinstance(m, kind)]


def with_a_camera(robot, *aheads_m):
    return [
        *(f"PARAMS_SE3OFFSET 0 {ahead_m} 0 0 0 0 0 1" for ahead_m in aheads_m),
        f"EDGE_SE3:QUAT {10 * robot} {10 * robot + 1} 1 0 0 0 0 0 1 {UNIT_6}",
        f"EDGE_SE3_TRACKXYZ {10 * robot} {500 + robot} 0 3 0 0 400 0 0 400 0 400",
    ]


def with_a_tag(robot, x=None, is_fixed=False):
    return [
        *[f"VERTEX_XY 500 {x} 2"] * (x is not None),
        *["FIX 500"] * is_fixed,
        f"EDGE_SE2 {10 * robot} {10 * robot + 1} 1 0 0 1 0 0 1 0 1",
        f"EDGE_SE2_XY {10 * robot} 500 3 {robot} 400 0 400",
    ]


def test_a_sighting_goes_through_its_own_files_offset_or_the_only_one(tmp_path):
    assert values_of(Sighting, tmp_path, with_a_camera(0, 1), with_a_camera(1, 2)) == [[4, 0, 0], [5, 0, 0]]
    assert values_of(Sighting, tmp_path, with_a_camera(0), with_a_camera(1, 2)) == [[5, 0, 0]] * 2
    with pytest.raises(InputError, match=r"robot1\.g2o, line 2: sensor offset 0 differs between"):
        values_of(Sighting, tmp_path, with_a_camera(0, 1), with_a_camera(1), with_a_camera(2, 2))
    with pytest.raises(InputError, match="line 2: sensor offset 0 is already given"):
        values_of(Sighting, tmp_path, with_a_camera(0, 1, 2))


def test_a_vertex_is_fixed_where_the_file_that_fixes_it_has_it(tmp_path):
    assert values_of(Survey, tmp_path, with_a_tag(0, 4), with_a_tag(1, 3, True)) == [[3, 2]]
    assert values_of(Survey, tmp_path, with_a_tag(0, 4), with_a_tag(1, None, True)) == [[4, 2]]
    with pytest.raises(InputError, match="fixes 500 too, at another place"):
        values_of(Survey, tmp_path, with_a_tag(0, 4, True), with_a_tag(1, 3, True))


@pytest.mark.parametrize("word", ["1.#QNAN", "-1.#IND00", "1.#INF00e+000", "1,#INF", "1.#J"])
def test_a_nan_from_windows_is_no_one_with_a_comment(tmp_path, word):
    with pytest.raises(InputError, match=r"line 1: .* is not a finite number"):
        values_of(Sighting, tmp_path, [f"EDGE_SE2 0 1 1 0 0 400 0 0 400 0 {word}"])
