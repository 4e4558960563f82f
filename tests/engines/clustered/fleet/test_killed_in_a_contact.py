"""A robot is killed when its archive has a withdrawal, and its engine has yet to hear of it."""

from contextlib import closing

from driftmap.exchange import SqliteArchive
from driftmap.model.messages import Record
from driftmap.model.source import LinkEvent
from driftmap.model.spans import Held
from tests.engines.clustered.fleet.contact import lost
from tests.engines.clustered.fleet.test_brief_contact import summed_out_of_range


def test_it_still_has_what_was_withdrawn_though_the_owner_is_dead():
    table = summed_out_of_range()
    before, archive = table.snapshot(1), table.hosts[1].disk.archive
    held = {record for record in archive.live() if record.body and record.owner == 0}
    table.slow_down(1, 100.0)
    table.set_link(LinkEvent(table.now_s, 0, 1, up=True, kbps=10))
    table.heal(0)
    while len(held.difference(archive.live())) < 8:
        table.run_for(0.02)
    table.kill(0)
    table.slow_down(1, 0.0)
    for _ in range(2):
        table.reboot(1)
        table.run_for(1.0)
    assert lost(before, table.rest().snapshot(1)) == {}
    assert set(table.hosts[1].disk.archive.replaced) == table.engine(1)._mapper._retained.records()
    table.restart(0)
    table.run_for(10.0)
    assert table.rest().hosts[1].disk.archive.replaced == []


def test_the_file_keeps_a_replaced_record_until_it_is_told_not_to(tmp_path):
    first = Record(1, 16, 0, 9, 0, b"path")
    with closing(SqliteArchive(tmp_path / "archive")) as archive:
        archive.keeps_replaced = True
        archive.put(Held(first, 1, 1))
        archive.put(Held(Record(1, 16, 0, 9, 1, b""), 1, 2))
    with closing(SqliteArchive(tmp_path / "archive")) as archive:
        assert archive.replaced == [first]
        archive.forget_replaced(1)
        archive.put(Held(Record(1, 16, 10, 19, 0, b"more"), 1, 3))
    with closing(SqliteArchive(tmp_path / "archive")) as archive:
        assert archive.replaced == []
