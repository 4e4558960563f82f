"""A fleet that goes on from an earlier shift's disks."""

import shutil

import numpy as np
import pytest

from driftmap.robot.sqlite_disk import read_log
from tests.fleet.support import driftmap, read_json, verdicts

DAY = ("demo", "--set", "duration_s=12", "--set", "radio.range_m=3000", "--speed", 4, "--settle", 6)


@pytest.fixture(scope="module")
def first(tmp_path_factory):
    folder = tmp_path_factory.mktemp("shifts") / "first"
    code, output = driftmap("run", *DAY, "--robots", 2, "--out", folder)
    assert code == 0, output
    return folder


def variances(folder):
    landmarks = read_json(folder / "answers" / "0.json")["landmarks"]
    return {each["id"]: np.trace(each["covariance"]) for each in landmarks}


def test_three_shifts_add_up_with_robots_added_wiped_and_retired(first, tmp_path):
    before, out = shutil.copytree(first, tmp_path / "before"), tmp_path / "out"
    wipe = ("--set", 'faults.script=[{t=2, robot=1, do="wipe"}]')
    code, output = driftmap("run", *DAY, *wipe, "--robots", 3, "--from", before, "--out", out)
    assert code == 0 and "shift 2 of this fleet, with seed 1; robots added: 2" in output, output
    shutil.rmtree(before)
    for robot in "01":
        old, log = list(read_log(first / "robots" / robot)), list(read_log(out / "robots" / robot))
        assert log[: len(old)] == old and len(log) > 1.5 * len(old)
        assert [each.t for each in log] == sorted(each.t for each in log)

    code, output = driftmap("run", *DAY, "--robots", 2, "--from", out)

    assert code == 0 and "robots retired: 2" in output, output
    assert all(verdicts(out).values()) and all(verdicts(out / "shifts" / "2").values())
    assert set(read_json(out / "answers" / "0.json")["evidence"]["included"]) == {"0", "1", "2"}
    one, two, three = map(variances, (first, out / "shifts" / "2", out))
    assert all(three[tag] < 1.01 * two[tag] and two[tag] < 1.01 * one[tag] for tag in one)
    assert sum(three[tag] for tag in one) < 0.9 * sum(one.values())


def test_another_mine_or_a_repeat_of_a_shift_is_refused_and_changes_nothing(first, tmp_path):
    driftmap("convert", *DAY[:5], "--robots", 2, "--out", tmp_path / "same")
    before = sorted(first.rglob("*"))
    for words, cause in [
        ((*DAY, "--seed", 0), "would count twice"),
        ((tmp_path / "same",), "robot 0 took in these measurements in shift 1"),
        ((*DAY, "--set", "mine.seed=9"), "another mine"),
        ((*DAY, "--overwrite"), "would delete the disks"),
    ]:
        code, output = driftmap("run", *words, "--from", first)
        assert code == 2 and cause in output, output
    assert sorted(first.rglob("*")) == before
