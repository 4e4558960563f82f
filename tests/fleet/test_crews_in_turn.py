"""Two crews take turns, and each day's logs are put in one folder. In the controls that is copied."""

import shutil

import pytest

from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders import inputs
from driftmap.fleet.folders.manifest import kept_source
from tests.fleet.days import begin, drive, record, stored, work
from tests.open_bugs import with_control

UNIX_S, DAY_S = 1e9, 86_400


@pytest.fixture
def day(tmp_path, monkeypatch, trigger):
    if trigger:
        monkeypatch.setattr(inputs, "MAX_COPY_BYTES", 0)

    def refilled(number):
        shutil.rmtree(tmp_path / "today", ignore_errors=True)
        return record(tmp_path / "today", {number % 2: drive(number, start_s=UNIX_S + DAY_S * number)})

    return refilled


@with_control
def test_the_other_crews_day_is_the_next_shift(tmp_path, day):
    out = tmp_path / "out"
    work(out, day(0), settle_s=None, finished=False)
    work(out, day(1), out, settle_s=None, finished=False)
    assert not begin(out, day(2), out, settle_s=None).resumes, "it resumes Tuesday, with no hand-over"


@with_control
def test_the_other_crews_day_leaves_the_last_ones_clock(tmp_path, day):
    work(out := tmp_path / "out", day(0))
    source = work(out, day(1), out)
    assert source.time_of(0, stored(out, 0)[0]) == UNIX_S, "it has Tuesday's clock"


def test_a_crew_that_has_only_shrunk_keeps_its_clock(tmp_path, monkeypatch):
    monkeypatch.setattr(inputs, "MAX_COPY_BYTES", 0)
    day = record(tmp_path / "day", {robot: drive(robot, start_s=UNIX_S) for robot in (0, 1)})
    work(out := tmp_path / "out", day, settle_s=None, finished=False)
    (day / "robots/1.jsonl").unlink()
    assert kept_source(RunFolder(out)).start_s == UNIX_S
