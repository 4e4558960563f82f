"""What a surveyor's vehicle, a client's clock or a second folder does to later shifts and to exports."""

import contextlib
import shutil

import numpy as np
import pytest

from driftmap import Fleet
from driftmap.fleet.local.feeder import _Feed
from driftmap.fleet.results import results_in
from driftmap.model.errors import InputError
from driftmap.system.clock import Clock
from tests.fleet.days import begin, drive, record, stored, work
from tests.fleet.support import driftmap
from tests.fleet.test_operator_mishaps import numbered, survey
from tests.open_bugs import with_control

UNIX_S = 1.8e9
LOST = [{"t": 0.0, "kind": "start", "pose": 0}, *drive(1)[1:]]
SURVEYS = [survey(tag, 2.0 * tag) | {"t": 60.0} for tag in (0, 1, 3)]


def misplaced(steps=60):
    log = numbered(drive(2, steps))
    log[0]["value"][1] += 3
    return log


def assert_tags_follow_the_surveys(folder):
    means = results_in(folder, None, "").landmarks.means
    assert abs(means[:2, 1] - 2).max() < 0.1, "the tags are where the false prior put them"


def first_stamp(folder, robot):
    assert driftmap("export", folder)[0] == 0
    return np.loadtxt(folder / f"export/{robot}.tum")[0, 0]


@pytest.mark.long
@with_control
def test_the_export_of_a_split_run_is_one_map(tmp_path, trigger):
    """In the control the answers are deleted, so that the disks are read."""
    links = [{"t": t, "a": 0, "b": 1, "up": up} for t, up in ((0.0, True), (55.0, False))]
    late = [item | {"t": 60.0} if item["seq"] > 180 else item for item in misplaced(70)]
    day, out = record(tmp_path / "day", {0: late, 1: LOST + SURVEYS}, links=links), tmp_path / "out"
    driftmap("run", day, "--out", out, "--speed", 4, "--settle", 3)
    assert (out / "answers/1.json").exists()
    if not trigger:
        shutil.rmtree(out / "answers")
    assert_tags_follow_the_surveys(out)


@with_control
def test_an_export_has_the_surveys_of_a_vehicle_that_only_listened(tmp_path, trigger):
    """In the control the surveyor has shared a drive before it leaves."""
    shared, log = [] if trigger else LOST, misplaced()
    with Fleet(robots=2, out=tmp_path) as fleet:
        fleet.robot(0).post(log[:-6])
        fleet.robot(1).post(numbered(shared))
        fleet.wait_until_settled()
        fleet.fault("isolate", 1)
        fleet.robot(1).post(numbered(shared + SURVEYS))
        fleet.robot(0).post(log)
        fleet.wait_until_settled()
    assert_tags_follow_the_surveys(tmp_path)


def monday_with_an_added_vehicle(folder, start_s, clients_s):
    day = record(folder / "monday", {0: drive(1, 20, start_s=start_s)})
    with Fleet(day, out=folder / "out", speed=10) as fleet:
        fleet.robot(fleet.add()).post(numbered(drive(2, 20, start_s=clients_s)))
        fleet.wait_until_settled()
    return folder / "out"


@with_control
def test_an_added_vehicle_is_fed_again_whatever_its_clock(tmp_path, trigger):
    out = monday_with_an_added_vehicle(tmp_path, 0.0, UNIX_S * trigger)
    tuesday = begin(out, None, after=out, robots=2, settle_s=None).source
    assert _Feed(tuesday, 1, "", None, Clock())._top_up(), "nothing falls due for its empty disk"


@pytest.mark.long
@with_control
def test_an_added_vehicle_keeps_its_clock_after_a_further_shift(tmp_path, trigger):
    out = monday_with_an_added_vehicle(tmp_path, UNIX_S, UNIX_S + 10)
    if trigger:
        work(out, record(tmp_path / "tuesday", {0: drive(3, 20, start_s=UNIX_S + 86400)}), after=out)
    assert first_stamp(out, 1) == UNIX_S + 10, "its clock is doubled"


@with_control
def test_a_log_that_comes_late_moves_no_other_robots_stamps(tmp_path, trigger):
    day, out = record(tmp_path / "day", {0: drive(1, 20, start_s=UNIX_S)}), tmp_path / "out"
    work(out, day, finished=False, settle_s=None)
    record(day, {1: drive(2, 20, start_s=UNIX_S + (-20 if trigger else 1))})
    with contextlib.suppress(InputError):
        work(out, day, finished=False, settle_s=None)
    assert first_stamp(out, 0) == UNIX_S, "the stamps have moved"


@with_control
def test_two_folders_that_are_used_in_turn_lose_no_shift(tmp_path, trigger):
    """In the control Tuesday's folder is deleted before Thursday."""
    a, b, waiting = tmp_path / "a", tmp_path / "b", {"robots": 1, "settle_s": None}
    work(a, record(tmp_path / "monday", {0: drive(1)}))
    work(b, None, after=a, finished=False, **waiting)
    shutil.rmtree(a)
    work(a, record(tmp_path / "wednesday", {0: drive(2)}), after=b)
    if not trigger:
        shutil.rmtree(b)
    with contextlib.suppress(InputError):
        begin(b, None, after=a, **waiting)
        assert len(stored(b, 0)) == len(stored(a, 0)), "it lacks Wednesday"
