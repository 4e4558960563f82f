"""Every measurement keeps the time on its own clock, whoever posted it and however many shifts follow."""

import contextlib
import random

import msgspec
import pytest

from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders.manifest import kept_source
from driftmap.model.errors import InputError
from driftmap.robot.log import Log
from driftmap.robot.sqlite_disk import SqliteDisk
from tests.fleet.days import drive, record, stored, work
from tests.open_bugs import open_bug_with_control


def post(out, robot, log):
    texts = [msgspec.Raw(msgspec.json.encode(item | {"seq": seq})) for seq, item in enumerate(log)]
    with contextlib.closing(SqliteDisk(out / "robots" / str(robot), robot)) as disk:
        Log(disk).store(0, texts, 1.0)


@pytest.mark.parametrize("seed", range(6))
def test_stamps_outlast_late_logs_added_vehicles_and_further_shifts(tmp_path, seed):
    """The first day is stopped halfway, and gains a log. Each day, a client posts for an added vehicle."""
    draw, out, start_s, stamps = random.Random(seed), tmp_path / "out", 1.8e9, {}

    def driven(robot, lead_s):
        log = drive(draw.random(), 10, start_s=start_s + lead_s)
        stamps.setdefault(robot, []).extend(item["t"] for item in log)
        return log

    day = record(tmp_path / "first", {0: driven(0, 0.0)})
    work(out, day, most={0: 9}, finished=False, settle_s=None)
    work(out, record(day, {1: driven(1, draw.uniform(-90, 30))}), finished=False, settle_s=None)
    for number in range(3):
        post(out, 10 + number, driven(10 + number, draw.uniform(-900, 900)))
        start_s += draw.choice([3600, 86_400, 10**6])
        work(out, record(tmp_path / str(number), {0: driven(0, 0.0)}), after=out)
    post(out, 20, driven(20, draw.uniform(-900, 900)))

    source = kept_source(RunFolder(out))
    for robot, expected in stamps.items():
        told = [source.time_of(robot, item) for item in stored(out, robot) if hasattr(item, "value")]
        assert told == pytest.approx(expected, abs=1e-4, rel=0), robot


def test_one_robots_corrected_clock_moves_no_other_robots(tmp_path):
    def day(fast_s):
        return record(tmp_path / "day", {0: drive(1, start_s=1.8e9 + fast_s), 1: drive(2, start_s=1.8e9)})

    work(out := tmp_path / "out", day(30), most={0: 50, 1: 50}, finished=False, settle_s=None)
    with pytest.raises(InputError, match="were fed other measurements"):
        work(out, day(0), settle_s=None)


def test_a_day_that_was_stopped_halfway_resumes_though_the_fleet_before_it_has_gone_on(tmp_path):
    a, b, day = tmp_path / "a", tmp_path / "b", record(tmp_path / "day", {0: drive(2)})
    work(a, record(tmp_path / "first", {0: drive(1)}))
    work(b, day, after=a, most={0: 50}, finished=False)
    work(a, record(tmp_path / "other", {0: drive(3)}), after=a)
    work(b, day, after=a)
    assert stored(b, 0)[-1].value == drive(2)[-1]["value"]


@open_bug_with_control("it is refused", "an input that has changed counts as the next shift")
def test_a_stopped_further_shift_takes_a_late_log(tmp_path, trigger):
    work(out := tmp_path / "out", record(tmp_path / "first", {0: drive(1)}))
    work(out, day := record(tmp_path / "day", {0: drive(2)}), after=out, most={0: 50}, finished=False)
    try:
        work(out, record(day, {1: drive(3)} if trigger else {}), after=out)
    except InputError as error:
        pytest.fail(f"it is refused: {error}")
    assert stored(out, 0)[-1].value == drive(2)[-1]["value"]
