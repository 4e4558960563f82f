"""What a further shift takes from backups, from `earlier/` and from the days' clocks."""

import contextlib
import json
import shutil

import pytest

from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.claim import Claim, Findings
from driftmap.fleet.plan import Plan
from driftmap.model.errors import InputError
from tests.fleet.days import begin, drive, record, stored, work
from tests.fleet.test_surveyors_and_clocks import UNIX_S, first_stamp
from tests.open_bugs import with_control


@with_control
def test_the_wrong_backup_does_not_become_a_robots_past(tmp_path, trigger):
    day, out = record(tmp_path / "day", {0: drive(1), 1: drive(2)}), tmp_path / "out"
    waiting = {"after": out, "robots": 2, "settle_s": None}
    work(tmp_path / "backup", day, most={0: 100, 1: 100})
    work(out, day)
    own = stored(out, 1)
    shutil.rmtree(out / "robots/1")
    shutil.copytree(tmp_path / f"backup/robots/{0 if trigger else 1}", out / "robots/1")
    with contextlib.suppress(InputError):
        begin(out, None, **waiting)
    shutil.rmtree(out / "robots/1")
    assert list(begin(out, None, **waiting).source.measurements(1)) == own, "it is fed robot 0's log"


@with_control
def test_a_log_that_only_earlier_has_is_handed_over_on_any_day(tmp_path, trigger):
    """In the control the disks are lost before robot 1 has retired."""
    out, called = tmp_path / "out", []
    work(out, record(tmp_path / "monday", {0: drive(1), 1: drive(2)}))
    if trigger:
        work(out, record(tmp_path / "tuesday", {0: drive(3)}), after=out)
    shutil.rmtree(out / "robots")

    def gather(summons):
        called.extend(summons.retiring)
        return Findings({})

    plan = Plan(input=str(record(tmp_path / "wednesday", {0: drive(4)})), after=str(out), settle_s=1.0)
    with contextlib.ExitStack() as stack:
        Claim(RunFolder(out), plan, 0, False, gather, stack)
    assert 1 in called, "it is not called to the meeting"


@pytest.mark.long
@with_control
def test_a_further_shift_keeps_each_bags_clock(tmp_path, trigger):
    out = tmp_path / "out"
    for n in range(1 + trigger):
        day = record(tmp_path / f"day{n}", {robot: drive(2 * n + robot, 20) for robot in (0, 1)})
        (day / "about.json").write_text(json.dumps({"start_s": UNIX_S + 86400 * n, "leads_s": {1: 3600}}))
        work(out, day, after=out if n else None)
    assert first_stamp(out, 1) == UNIX_S + 3600, "its lead is lost"


@with_control
def test_overwriting_spares_an_export_that_was_moved_to_its_shift(tmp_path, trigger):
    out = tmp_path / "out"
    work(out, record(tmp_path / "monday", {0: drive(1)}))
    work(out, record(tmp_path / "tuesday", {0: drive(2)}), after=out)
    (export := out / ("shifts/1/export" if trigger else "export")).mkdir()
    (export / "landmarks.csv").write_text("id\n")
    with contextlib.suppress(InputError), contextlib.ExitStack() as stack:
        Claim(RunFolder(out), Plan(robots=1), 0, True, None, stack).commit()
    assert (export / "landmarks.csv").exists(), "it is deleted"


@with_control
def test_a_scenario_that_was_edited_does_not_resume(tmp_path, trigger):
    mine, out, text = tmp_path / "mine.toml", tmp_path / "out", "robots = 2\nduration_s = 60\n"
    mine.write_text(text)
    work(out, mine, finished=False, settle_s=None)
    mine.write_text(text + "[outliers]\nslips_per_min = 2\n" * trigger)
    with contextlib.suppress(InputError):
        source = begin(out, mine, settle_s=None).source
        assert all([*source.measurements(r)] == stored(out, r) for r in (0, 1)), "it resumes on other logs"
