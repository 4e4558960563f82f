"""What a robot notes as the shift goes on stays on its disk until it is needed."""

import sqlite3
from contextlib import closing
from unittest.mock import patch

from driftmap.engines.clustered.recovery import keeping
from driftmap.robot.sqlite_disk import NOTES_FILE, SqliteDisk
from driftmap.system.history import HISTORY, Amended, Appender
from tests.engines.clustered.fleet.table import Table, demo

OLD = {HISTORY + b"a\xff" + bytes([n]): b"%d" % n for n in (0, 7, 255)} | {HISTORY + b"b": b"other"}
OTHERS = {b"a": b"1", b"history": b"2", b"history0": b"3", b"\xff": b"4"}


def test_a_start_leaves_the_history_unread_and_its_damage_costs_only_that_note(tmp_path):
    first, *rest = list(OLD)[:3]
    with closing(SqliteDisk(tmp_path, 0)) as disk:
        assert disk.write_notes(OLD | OTHERS, sync=True)
    with closing(sqlite3.connect(tmp_path / NOTES_FILE)) as notes, notes:
        notes.execute("UPDATE notes SET value = x'00' WHERE key = ?", [first])
    with closing(SqliteDisk(tmp_path, 0)) as disk:
        assert disk.notes(with_history=False) == OTHERS
        assert disk.note_keys(HISTORY + b"a\xff") == [first, *rest]
        assert [disk.note(key) for key in OLD] == [None, b"7", b"255", b"other"]
        assert disk.notes(with_history=False) == OTHERS


def test_a_note_is_held_in_memory_just_until_the_history_has_it():
    stored = {}
    appender = Appender(Amended(stored))
    appender.put(b"key", b"note")
    assert (appender.take_notes(), appender.take_notes()) == ({b"key": b"note"}, {})
    assert (appender.note_keys(b"k"), appender.note(b"key")) == ([b"key"], b"note")
    stored[b"key"] = b"note"
    appender.take_notes()
    stored[b"key"] = None
    assert (appender.note_keys(b"k"), appender.note(b"key")) == ([], None)


def test_a_restart_reads_no_copy_of_a_term_or_an_end():
    table = Table(demo(3, duration_s=50, **{"mine.length_m": 80, "mine.tunnel_m": 40})).rest()
    table.run_for(30.0)
    disk = table.hosts[0].disk
    copies = [disk.note_keys(prefix) for prefix in (keeping.NOTE, HISTORY + b"ends/")]
    with (
        patch.object(disk, "note", wraps=disk.note) as one,
        patch.object(disk, "notes", wraps=disk.notes) as every,
    ):
        table.reboot(0)
        table.rest()
    every.assert_called_once_with(with_history=False)
    assert all(copies)
    assert all({call.args[0] for call in one.call_args_list}.isdisjoint(keys) for keys in copies)


def test_history_that_is_ahead_of_the_log_goes_with_the_other_notes():
    table = Table(demo(2, duration_s=50)).rest()
    disk = table.backup(1)
    disk.write_notes({HISTORY + b"of a longer log": b"1"}, sync=True)
    del disk.log[len(disk.log) // 2 :]
    table.restore(1, disk, feed_again=False)
    table.restart(1)
    table.run_for(1.0)
    assert table.hosts[1].disk.note(HISTORY + b"of a longer log") is None
