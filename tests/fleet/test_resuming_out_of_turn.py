"""Resuming a day that a later one has followed, or that an older release began."""

import contextlib
import json
import shutil

from driftmap.model.errors import InputError
from tests.fleet.days import begin, drive, record, stored, work
from tests.fleet.test_surveyors_and_clocks import UNIX_S, first_stamp
from tests.open_bugs import with_control

UP = {"finished": False, "settle_s": None}


@with_control
def test_folders_in_turn_lose_no_shift_if_days_are_cut_short(tmp_path, trigger):
    a, b, day = tmp_path / "a", tmp_path / "b", record(tmp_path / "day", {0: drive(2)})
    work(a, record(tmp_path / "monday", {0: drive(1)}))
    work(b, day, after=a, most={0: 50} if trigger else None, **UP)
    shutil.rmtree(a)
    work(a, record(tmp_path / "wednesday", {0: drive(3)}), after=b)
    with contextlib.suppress(InputError):
        begin(b, day, after=a, settle_s=None)
        assert len(stored(b, 0)) == len(stored(a, 0)), "it lacks Wednesday"


@with_control
def test_a_late_log_moves_no_stamps_after_an_upgrade(tmp_path, trigger):
    day, out = record(tmp_path / "day", {0: drive(1, 20, start_s=UNIX_S)}), tmp_path / "out"
    work(out, day, **UP)
    if trigger:
        run = out / "run.json"
        run.write_text(json.dumps(json.loads(run.read_text()) | {"driftmap": "0.4.2"}))
    record(day, {1: drive(2, 20, start_s=UNIX_S - 20)})
    with contextlib.suppress(InputError):
        work(out, day, **UP)
    assert first_stamp(out, 0) == UNIX_S, "the stamps have moved"
