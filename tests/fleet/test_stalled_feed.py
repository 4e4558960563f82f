"""A feed that has stalled is an obstacle only until its robot takes measurements again."""

import sqlite3
from contextlib import closing

from driftmap.fleet.handle import RunningFleet
from tests.fleet.days import drive, record, stored
from tests.fleet.support import entries, eventually, finish, read_json, start

IMPATIENT = "import driftmap.fleet.local.feeding as f, driftmap.cli as c; f.STALL_S = 2; c.main()"


def test_a_fleet_settles_once_its_stalled_feed_has_gone_on(tmp_path):
    fleet, log = tmp_path / "fleet", drive(1, steps=200)
    day = record(tmp_path / "day", {0: log})
    process = start("up", day, "--out", fleet, program=("-c", IMPATIENT))
    try:
        entries(fleet)
        with closing(sqlite3.connect(fleet / "robots" / "0" / "log.sqlite", timeout=60)) as lock:
            lock.execute("begin immediate")
            eventually(lambda: read_json(fleet / "fleet.json")["refused"], 60)
        eventually(lambda: not read_json(fleet / "fleet.json")["refused"], 60)
        with RunningFleet(fleet) as running:
            running.wait_until_settled()
        assert len(stored(fleet, 0)) == len(log)
    finally:
        process.terminate()
        finish(process)
