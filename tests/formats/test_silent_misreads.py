"""Files that must be read rightly or refused."""

import json
import os
import subprocess
import sys

import pytest

from driftmap import InputError
from driftmap.formats import open_source
from tests.robot.toy import odometry, prior


@pytest.mark.parametrize(("first", "again", "stop_s"), [(0, 1, 0), (100, 0, 0), (0, 1, 300)])
def test_pose_ids_that_restart_at_another_than_the_first_are_refused(tmp_path, first, again, stop_s):
    starts = [*range(first, first + 40), *range(again, again + 60)]
    log = [prior(pose=first), *(odometry(seq, pose, pose + 1) for seq, pose in enumerate(starts, 1))]
    log[20:] = [item | {"t": item["t"] + stop_s} for item in log[20:]]
    (tmp_path / "robots").mkdir()
    (tmp_path / "robots/0.jsonl").write_text("\n".join(map(json.dumps, log)))
    with pytest.raises(InputError, match="line 42"):
        open_source(tmp_path)


@pytest.mark.skipif(sys.platform != "linux", reason="other systems refuse such a name themselves")
def test_a_sweep_reads_or_refuses_a_name_that_is_not_utf_8(tmp_path):
    path = tmp_path / os.fsdecode(b"S\xfcd.g2o")
    path.write_text("EDGE_SE2 0 1 1 0 0 400 0 0 400 0 400\n")
    words = ["sweep", path, "--robots=1", "--seeds=1", "--grid=radio.loss=0", "--out", tmp_path / "out"]
    done = subprocess.run([sys.executable, "-m", "driftmap", *words], capture_output=True, check=False)
    assert done.returncode == 2 and b"is not UTF-8" in done.stderr


@pytest.mark.parametrize("form", ["a second odometry lags", "a later prior comes first"])
def test_no_sound_log_is_taken_for_a_restart(tmp_path, form):
    steps = [odometry(0, pose, pose + 1) | {"t": pose / 10} for pose in range(40)]
    more = [prior(pose=20)] if "prior" in form else [step | {"t": step["t"] + 0.35} for step in steps]
    log = [item | {"seq": seq} for seq, item in enumerate(sorted(more + steps, key=lambda item: item["t"]))]
    (tmp_path / "robots").mkdir()
    (tmp_path / "robots/0.jsonl").write_text("\n".join(map(json.dumps, log)))
    assert len(list(open_source(tmp_path).measurements(0))) == len(log)
