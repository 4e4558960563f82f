"""Robots are given the same survey at every pass. Only the first is flooded."""

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.recovery.retained_records import RetainedRecords
from driftmap.engines.clustered.wire.topics import topic_of
from driftmap.model.measurements import Survey
from driftmap.model.messages import Change
from tests.engines.clustered.drives import tag_at
from tests.engines.clustered.fleet.contact import drop_standby
from tests.engines.clustered.fleet.table import Table, renumbered
from tests.engines.clustered.fleet.test_mishaps import located


def surveyed(robot, times_s, off_m=0.0):
    x, y = tag_at(2, 1).tolist()
    surveys = [Survey(seq=0, t=t, landmark=1, value=[x, y + off_m], sigma=[0.005] * 2) for t in times_s]
    return renumbered(sorted([*located(700, robot, at_once=False), *surveys], key=lambda m: m.t))


def surveys_in(table):
    return [[robot, m.seq] for robot, log in table.logs.items() for m in log if isinstance(m, Survey)]


def flooded(table):
    singles = {(r.owner, r.first) for r in table.records if r.topic == topic_of(Subject.SINGLE, 2)}
    return [name for name in surveys_in(table) if tuple(name) in singles]


def test_later_copies_are_in_the_evidence_and_in_no_record():
    table = Table({0: surveyed(0, [1, 20]), 1: surveyed(1, [12, 25, 34.95])}).rest()
    table.assert_exact()
    assert flooded(table) == surveys_in(table)[:1]
    before = table.snapshot(1)
    assert not len(before.evidence.rejected)
    table.reboot(1)
    table.rest().assert_same(before)
    assert flooded(table) == surveys_in(table)[:1]


def test_the_copies_of_a_wrong_survey_are_rejected_with_it():
    table = Table({robot: surveyed(robot, [1 + 10 * robot], off_m=3.0) for robot in range(3)}).rest()
    table.assert_exact()
    assert flooded(table) == surveys_in(table)[:1]
    assert table.snapshot(2).evidence.rejected.tolist() == surveys_in(table)


def test_a_copy_is_flooded_once_its_original_has_gone(monkeypatch):
    monkeypatch.setattr(
        RetainedRecords, "absorb", lambda *_: None
    )  # As with a disk, it leaves nothing behind.
    table = Table({0: surveyed(0, [1]), 1: surveyed(1, [12]), 2: []}).rest()
    (_, seq), copy = surveys_in(table)
    original = next(
        r for r in table.records if (r.owner, r.topic, r.first) == (0, topic_of(Subject.SINGLE, 2), seq)
    )
    table.kill(0)
    table.engine(1).absorb(Change([original], []))
    drop_standby(table, 1)
    assert table.included(1)[1] == [[0, len(table.logs[1]) - 1]]
    table.engine(2).absorb(Change([original], []))
    drop_standby(table, 2)
    assert table.included(2)[1] == [[0, copy[1] - 1], [copy[1] + 1, len(table.logs[1]) - 1]]
    table.run_for(30)
    assert copy in flooded(table)
    assert table.included(2)[1] == [[0, len(table.logs[1]) - 1]]
    table.assert_right()
