"""A start holds up every call, so its work should not grow with the shift."""

from tests.engines.clustered.fleet.table import Overheard, Table
from tests.engines.clustered.fleet.test_mishaps import located
from tests.open_bugs import open_bug


def share_replayed(monkeypatch, notes):
    table, sizes, measure = Table({0: (log := located(4000, 0))}).rest(), [], Overheard.measure
    monkeypatch.setattr(
        Overheard, "measure", lambda x, batch, s: sizes.append(len(batch)) or measure(x, batch, s)
    )
    table.reboot(0, notes)
    return sum(sizes) / len(log)


def test_a_start_does_not_read_the_whole_log_first(monkeypatch):
    assert share_replayed(monkeypatch, None) < 0.5


@open_bug("most of the log is read", "answers must hold the path, which was in them")
def test_a_start_without_notes_does_not_read_the_whole_log_first(monkeypatch):
    assert share_replayed(monkeypatch, {}) < 0.5, "most of the log is read"
