"""A report says once that machines were too busy, however many there are."""

from driftmap.fleet.record import MachineRecord, notes_of


def test_a_hundred_machines_share_one_note_of_each_kind():
    records = [MachineRecord(backlog_s=index, feed_lag_s=9 * (index == 7)) for index in range(100)]
    records[5].notes.append("machine 5 was lost")
    assert list(notes_of(records)) == [
        "machine 5 was lost",
        "the feed fell up to 9 s behind: 1 of 100 machines was too busy",
        "when the measurements stopped, an engine was 99 s behind them: 96 of 100 machines were too busy",
    ]


def test_a_lone_machine_is_mentioned_only_if_it_fell_behind():
    assert not list(notes_of([MachineRecord(backlog_s=2.0, feed_lag_s=2.0)]))
    assert list(notes_of([MachineRecord(feed_lag_s=4.0)])) == [
        "the feed fell up to 4 s behind: the machine was too busy"
    ]
