"""A disk that is behind must not displace what the fleet has beyond it."""

import contextlib
import shutil

from driftmap import Fleet, InputError
from driftmap.engines.registry import engine_named
from driftmap.robot.renaming import rename
from driftmap.robot.sqlite_disk import LOG_FILE, read_log
from tests.fleet.days import begin, drive, record, work
from tests.fleet.test_export_choice import numbered
from tests.fleet.test_export_of_stale_robots import live_and_exported, survey
from tests.open_bugs import with_control


@with_control
def test_a_renamed_backup_costs_no_log_of_what_came_after_it(trigger, tmp_path):
    out, noon, whole = tmp_path / "out", tmp_path / "noon", drive(1, 40)
    with Fleet(robots=2, out=noon, speed=10) as fleet:
        fleet.robot(1).post(numbered(whole[:61]))
        fleet.wait_until_settled()
    work(out, record(tmp_path / "monday", {0: drive(0, 9), 1: whole}))
    work(out, record(tmp_path / "tuesday", {0: drive(2, 9), 1: []}), out)
    if trigger:
        rename(noon / "robots/1", 2, engine_named("clustered"), 0)
    shutil.rmtree(out / "robots/1")
    (noon / "robots/1").rename(out / f"robots/{1 + trigger}")
    with contextlib.suppress(InputError):  # A refusal loses nothing.
        begin(out, record(tmp_path / "wednesday", {0: drive(3, 9), 1 + trigger: []}), out)
    longest = max(len(list(read_log(log.parent))) for log in out.rglob(LOG_FILE))
    assert longest == len(whole), "the only log is lost"


@with_control
def test_a_dead_robots_backlog_brings_back_no_rough_prior(trigger, tmp_path):
    first, second = drive(1), drive(2)[1:]
    first[0] |= {"value": [0.0, 2.0, 0.0], "sigma": [1.0, 1.0, 0.01]}
    later = [survey(tag) for tag in (0, 2, 3)], second[-9:] * trigger
    live, exported = live_and_exported(tmp_path, [first, second[:-9]], later)
    assert abs(live.means[:, 1] - 2).max() < 0.1
    assert abs(exported.means[:, 1] - 2).max() < 0.1, "the export is stale"
