"""Files that must be read rightly or refused."""

import json
import os
import subprocess
import sys

import pytest

from driftmap import InputError
from driftmap.formats import open_source
from driftmap.model.measurements import Sighting, Survey
from tests.robot.toy import odometry, prior

UNIT = "1 0 0 0 0 0 1 0 0 0 0 1 0 0 0 1 0 0 1 0 1".replace("1", "10000")


def open_bug(name, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=f"journal/bugs/bug-{name}.md")


def test_each_robots_file_has_its_own_sensor_offsets(tmp_path):
    for robot, ahead_m in enumerate([0.2, 1.5]):
        (tmp_path / f"{robot}.g2o").write_text(
            f"PARAMS_SE3OFFSET 0 {ahead_m} 0 0 0 0 0 1\n"
            f"EDGE_SE3:QUAT {100 * robot} {100 * robot + 1} 1 0 0 0 0 0 1 {UNIT}\n"
            f"EDGE_SE3_TRACKXYZ {100 * robot} 500 0 5 0 0 400 0 0 400 0 400\n"
        )
    source = open_source(tmp_path)
    seen = [m.value[0] for r in source.robots for m in source.measurements(r) if isinstance(m, Sighting)]
    assert seen == pytest.approx([5.2, 6.5])


def test_a_vertex_is_held_where_the_file_that_fixes_it_says(tmp_path):
    for robot, vertex in enumerate(["VERTEX_XY 500 6 1", "VERTEX_XY 500 5 0\nFIX 500"]):
        (tmp_path / f"{robot}.g2o").write_text(
            f"{vertex}\nEDGE_SE2 {100 * robot} {100 * robot + 1} 1 0 0 400 0 0 400 0 400\n"
            f"EDGE_SE2_XY {100 * robot} 500 5 0 400 0 400\n"
        )
    source = open_source(tmp_path)
    held = [m.value for r in source.robots for m in source.measurements(r) if isinstance(m, Survey)]
    assert held == [[5, 0]]


@pytest.mark.parametrize("word", ["1.#QNAN", "1.#INF00"])
def test_a_nan_as_microsofts_runtime_prints_it_is_refused(tmp_path, word):
    (path := tmp_path / "a.g2o").write_text(f"EDGE_SE2 0 1 1 0 0 400 0 0 400 0 {word}\n")
    with pytest.raises(InputError, match="line 1"):
        open_source(path)


@open_bug("restart-at-another-pose", pytest.fail.Exception)
@pytest.mark.parametrize(("first", "again"), [(0, 1), (100, 0)])
def test_pose_ids_that_restart_at_another_than_the_first_are_refused(tmp_path, first, again):
    starts = [*range(first, first + 40), *range(again, again + 60)]
    log = [prior(pose=first), *(odometry(seq, pose, pose + 1) for seq, pose in enumerate(starts, 1))]
    (tmp_path / "robots").mkdir()
    (tmp_path / "robots/0.jsonl").write_text("\n".join(map(json.dumps, log)))
    with pytest.raises(InputError, match="line 42"):
        open_source(tmp_path)


@pytest.mark.skipif(sys.platform != "linux", reason="other systems refuse such a name themselves")
@open_bug("sweep-of-a-latin-1-name")
def test_a_sweep_reads_or_refuses_a_name_that_is_not_utf_8(tmp_path):
    path = tmp_path / os.fsdecode(b"S\xfcd.g2o")
    path.write_text("EDGE_SE2 0 1 1 0 0 400 0 0 400 0 400\n")
    words = ["sweep", path, "--robots=1", "--seeds=1", "--grid=radio.loss=0", "--out", tmp_path / "out"]
    done = subprocess.run([sys.executable, "-m", "driftmap", *words], capture_output=True, check=False)
    assert b"UnicodeEncodeError" not in done.stderr
