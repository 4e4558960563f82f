"""A backup is renamed whole, before it has heard that the fleet has more of its drive."""

import pytest

from driftmap.model.source import FaultEvent
from tests.engines.clustered.fleet.table import Logs, Table
from tests.engines.clustered.fleet.test_new_disks import KINDS, drive, later

FIRST, COPY, LAST = 7, 8, 9


@pytest.fixture(autouse=True)
def new_ids_are_unused(monkeypatch):
    monkeypatch.setattr(Logs, "faults", lambda _: [FaultEvent(0.0, x, "kill") for x in (FIRST, COPY, LAST)])


@pytest.mark.parametrize(("since", "kind"), [("it drove on", "summed"), ("it was renamed", "raw")])
def test_the_drive_counts_once_and_whole_and_so_does_what_the_copy_adds(since, kind):
    log = drive(300, 1, **KINDS[kind])
    backed_up = log[: len(log) // 2] if since == "it drove on" else log
    table = Table({0: backed_up, 1: drive(40, 2, **KINDS[kind]), FIRST: [], COPY: [], LAST: []}).rest()
    backup, owner = table.backup(0), 0
    if since == "it drove on":
        table.give(0, log[len(backed_up) :])
        table.rest()
    else:
        table.rename(0, owner := FIRST, 0)
        table.logs[0], table.logs[FIRST] = [], log
        table.restart(FIRST)
    table.run_for(20.0)
    whole = table.rest().included(1)
    assert whole[owner] == [[0, len(log) - 1]]

    table.restore(0, backup, feed_again=False)
    table.rename(0, COPY, 0)
    table.logs[COPY] = backed_up
    table.isolate(COPY)
    table.restart(COPY)
    table.give(COPY, added := later(drive(60, 3, **KINDS[kind]), table.now_s, 1000))
    table.run_for(15.0)
    table.heal()
    table.run_for(20.0)
    assert table.included(1) == whole
    assert table.status(COPY).state == "stalled"

    assert table.rename(COPY, LAST).first == len(backed_up)
    table.restart(LAST)
    table.run_for(20.0)
    assert table.included(1) == table.included(LAST) == whole | {LAST: [[0, len(added) - 1]]}
