"""What a further shift refuses, how it numbers the day, and that it begins wholly or not at all."""

import contextlib
import itertools
import os
import random
import shutil
import sys

import pytest

from driftmap import InputError
from driftmap.fleet.folder import RunFolder
from driftmap.fleet.folders import inputs, succession
from driftmap.fleet.folders.manifest import kept_source
from driftmap.robot.sqlite_disk import SqliteDisk
from tests.fleet.days import begin, drive, record, stored, work

DEMO = {"robots": 2, "overrides": {"duration_s": "2"}}


@pytest.fixture(autouse=True)
def one_process(monkeypatch):
    for module in inputs, succession:
        monkeypatch.setattr(module, "core_count", lambda: 1)


@pytest.fixture
def day(tmp_path):
    """Makes a recording: of these logs, or else a new day's of two robots."""
    numbers = itertools.count(1)

    def make(logs=None, **options):
        number = next(numbers)
        logs = logs or {robot: drive(10 * number + robot, **options) for robot in range(2)}
        return record(tmp_path / f"day{number}", logs)

    return make


@pytest.fixture
def fleet(tmp_path):
    return tmp_path / "fleet"


def contents(folder):
    files = (path for path in folder.rglob("*") if path.is_file())
    return {str(path.relative_to(folder)): path.read_bytes() for path in files}


def refused(fleet, day, cause, **options):
    before = contents(fleet)
    with pytest.raises(InputError, match=cause):
        begin(fleet, day, fleet, **options)
    assert contents(fleet) == before


def test_a_made_up_mine_does_not_follow_a_real_one(fleet, day):
    work(fleet, day())
    refused(fleet, "demo", "its mine is made up", **DEMO)


def test_a_mine_is_remembered_through_a_shift_with_no_truth(fleet, day):
    work(fleet, "demo", **DEMO)
    work(fleet, day({0: drive(1, steps=0)}), fleet)
    work(fleet, None, fleet, robots=2)
    refused(fleet, "demo", "tags are elsewhere", robots=2, overrides={"duration_s": "2", "mine.seed": "9"})
    work(fleet, "demo", fleet, **DEMO)


def test_another_real_mine_is_known_by_its_tags_or_surveys(fleet, day):
    def surveyed(seed, east_m):
        places = ({"landmark": tag, "value": [east_m + 2.0 * tag, 2.0]} for tag in range(4))
        return [*({"t": 0.0, "kind": "survey", "sigma": [0.01] * 2, **each} for each in places), *drive(seed)]

    work(fleet, day({0: surveyed(1, 0.0)}))
    refused(fleet, day(spacing_m=5.0, steps=200), "distances between tags differ")
    refused(fleet, day({0: surveyed(2, 5000.0)}), "4 of 4 surveys differ")
    work(fleet, day({0: surveyed(3, 0.0)}), fleet)


def test_the_disks_engine_is_the_only_one(fleet, day):
    work(fleet, day(), engine="loopy")
    refused(fleet, day(), "engine loopy")
    work(fleet, day(), fleet, engine="loopy(damping=0.5)")


@pytest.mark.parametrize("seed", range(12))
def test_any_stretch_that_was_taken_in_is_refused_and_a_new_day_is_not(fleet, day, seed):
    draw = random.Random(seed)
    digits, steps = draw.choice([2, 4, 12]), draw.choice([400, 15_000] if seed < 3 else [400])
    logs = {robot: drive(seed + 100 * robot, steps, digits=digits) for robot in range(2)}
    work(fleet, day(logs))
    new, taken = drive(seed + 500, 400, digits=digits), logs[draw.randrange(2)]
    first, at = 1 + 3 * draw.randrange(steps - 200), 1 + 3 * draw.randrange(200)
    copied = [{**n, "value": old["value"]} for n, old in zip(new[at:], taken[first:][:600], strict=False)]

    refused(fleet, day({draw.randrange(3): new[:at] + copied + new[at + 600 :]}), "would count twice")

    work(fleet, day({0: new, 1: drive(seed + 600, 400, digits=digits)}), fleet)


def test_files_that_share_one_step_at_their_seam_are_refused(fleet, day):
    work(fleet, day({0: (old := drive(1))}))
    new = drive(2, x=5.9)
    new[1]["value"] = old[-3]["value"]
    refused(fleet, day({0: new}), "robot 0 took in these measurements in shift 1")


def test_a_day_that_a_robot_would_refuse_half_way_is_refused_at_once(fleet, day):
    work(fleet, day())
    (log := drive(1))[100]["sigma"][0] = 0.0
    refused(fleet, day({0: log}), "robot 0 would refuse .* seq 100: sigma")


def test_a_disk_that_a_lone_robot_is_using_is_not_taken(fleet, day):
    work(fleet, day())
    with (
        contextlib.closing(SqliteDisk(fleet / "robots" / "1", 1)),
        pytest.raises(InputError, match="still running"),
    ):
        begin(fleet, day(), fleet)


def test_a_day_on_the_dock_is_no_repeat_of_the_next(fleet, day):
    work(fleet, day(), most={1: 1})
    work(fleet, day(), fleet)


def test_new_poses_pass_every_id_that_a_closure_has_named(fleet, day):
    def closure(peer, pose):
        named = {"pose": 60, "peer": peer, "peer_pose": pose}
        return {"t": 3.0, "kind": "closure", **named, "value": [0.0] * 3, "sigma": [0.1] * 3}

    closures = [closure(1, 50), closure(2, 7), closure(1, 2**63 - 1)]
    work(fleet, day({0: drive(1) + closures, 1: drive(2)}), most={1: 30})
    work(fleet, day({0: [*drive(3), closure(1, 4)], 1: drive(4), 2: drive(5)}), fleet)

    assert (stored(fleet, 1)[30].pose, stored(fleet, 2)[0].pose, stored(fleet, 0)[-1].peer_pose) == (
        51,
        8,
        55,
    )


@pytest.mark.parametrize("backed_up", [0, 1])
@pytest.mark.parametrize("has_ledger", [True, False])
def test_a_disk_that_is_behind_is_fed_what_it_lacks_first(fleet, day, tmp_path, backed_up, has_ledger):
    disk, backup = fleet / "robots" / "1", tmp_path / "backup"
    work(fleet, day())
    shutil.copytree(disk, backup) if backed_up else backup.mkdir()
    work(fleet, day(), fleet)
    whole = stored(fleet, 1)
    shutil.rmtree(disk)
    backup.rename(disk)
    if not has_ledger:
        RunFolder(fleet).ledger.unlink()

    work(fleet, day(), fleet, spanned={1: len(whole)})

    assert stored(fleet, 1)[: len(whole)] == whole and len(stored(fleet, 1)) > len(whole)


def test_seqs_that_are_lost_for_good_bar_that_robot_alone(fleet, day):
    work(fleet, day())
    shutil.rmtree(fleet / "robots" / "1")
    shutil.rmtree(fleet / "input")
    refused(fleet, day(), "robot 1 has lost seqs 0 to 180")
    work(fleet, None, fleet, robots=2)
    work(fleet, day({0: drive(1), 2: drive(2)}), fleet)
    refused(fleet, day(), "robot 1 has lost seqs 0 to 180")


def test_a_damaged_log_bars_that_robot_alone(fleet, day):
    work(fleet, day())
    whole = stored(fleet, 1)
    (fleet / "robots" / "1" / "log.sqlite").write_bytes(b"rubbish" * 1000)
    refused(fleet, day(), "robot 1 can't work")
    assert list(work(fleet, day({0: drive(1)}), fleet).measurements(1)) == whole


def test_a_recording_is_kept_through_its_links(fleet, day, tmp_path):
    (tmp_path / "linked").mkdir()
    (tmp_path / "linked" / "robots").symlink_to(day() / "robots")
    (tmp_path / "linked" / "loop").symlink_to(tmp_path)
    work(fleet, tmp_path / "linked")
    assert list(kept_source(RunFolder(fleet)).measurements(1)) == stored(fleet, 1)


def test_a_fleet_resumes_only_on_the_input_that_it_began_with(fleet, tmp_path):
    today, up = tmp_path / "today", {"settle_s": None, "finished": False}
    work(fleet, record(today, {0: drive(1)}), most={0: 100}, **up)
    assert begin(fleet, today, settle_s=None).resumes
    with pytest.raises(InputError, match="other measurements"):
        begin(fleet, record(today, {0: drive(2)}), settle_s=None)

    for seed in 2, 3:
        work(fleet, record(today, {0: drive(seed)}), fleet, **up)

    assert len(stored(fleet, 0)) == 100 + 2 * (1 + 181)


def test_a_shift_that_was_stopped_half_way_goes_on(fleet, day):
    work(fleet, day())
    source = work(fleet, second := day(), fleet, most={0: 50, 1: 70}, finished=False)
    work(fleet, second, fleet)
    assert stored(fleet, 0) == list(source.measurements(0)) and os.listdir(fleet / "shifts") == ["1"]


def test_a_shift_that_release_0_3_left_half_shelved_goes_on(fleet):
    work(fleet, "demo", **DEMO)
    (fleet / "earlier.partial").mkdir()
    (fleet / "shifts" / "1").mkdir(parents=True)
    (fleet / "input").rename(fleet / "shifts" / "1" / "input")

    assert work(fleet, "demo", fleet, **DEMO).today.scenario.seed == 1

    assert os.listdir(fleet / "shifts") == ["1"] and not (fleet / "earlier.partial").exists()


def ended_at(step, job):
    """Does the job in a child that dies just before that change to the disk. Whether it got that far."""
    if pid := os.fork():
        code = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        assert code in (0, 9)
        return code == 9
    steps = itertools.count()

    def watch(event, details):
        writes = event == "open" and details[2] & (os.O_WRONLY | os.O_RDWR)
        if (writes or event in ("os.rename", "os.mkdir", "os.remove", "os.rmdir")) and next(steps) == step:
            os._exit(9)

    try:
        sys.addaudithook(watch)
        job()
        os._exit(0)
    finally:
        os._exit(1)


@pytest.mark.parametrize("in_place", [True, False])
def test_a_shift_that_dies_at_any_step_of_its_start_goes_on_as_if_it_had_not(day, tmp_path, in_place):
    second, third = tmp_path / "second", day({robot: drive(90 + robot, 20) for robot in (0, 2)})
    work(second, day(steps=20))
    work(second, day(steps=20), second)
    (second / "poses").mkdir()
    for name in "poses/0.json", "truth.json", "report.json":
        (second / name).write_text(name)
    results = {
        name: data for name, data in contents(second).items() if name.startswith(("p", "t", "rep", "i"))
    }
    before = tmp_path / "before"
    out = before if in_place else tmp_path / "out"

    def attempt(step):
        for folder in before, out:
            shutil.rmtree(folder, ignore_errors=True)
        shutil.copytree(second, before)
        has_died = ended_at(step, lambda: begin(out, third, before))
        work(out, third, before)
        assert results.items() <= contents(before / "shifts" / "2" if in_place else before).items()
        return has_died, sorted(contents(out)), [stored(out, robot) for robot in range(3)]

    _, *unbroken = attempt(-1)
    for step in itertools.count():
        has_died, *outcome = attempt(step)
        assert outcome == unbroken, step
        if not has_died:
            break
    assert step > 15
