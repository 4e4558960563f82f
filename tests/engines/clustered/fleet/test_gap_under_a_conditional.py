"""One life sums a path whole. Others sum its two ends, and leave a pose between them raw."""

from msgspec.structs import replace

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.path.planner import Planner
from driftmap.engines.clustered.wire import retained_records
from driftmap.engines.clustered.wire.topics import topic_of
from driftmap.model.messages import Change, Record
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import located
from tests.engines.clustered.fleet.test_partial_catch_up import SPARSE, tight

PIN = 120


def told_in(parts, slip_m=0.0):
    """With a pause after each part."""
    log = located(240, 0, **SPARSE | {"at_once": True})
    slipped = next(m.seq for m in log if getattr(m, "to", 0) == PIN)
    log[slipped] = replace(log[slipped], value=[log[slipped].value[0] + slip_m, *log[slipped].value[1:]])
    table = Table({0: [], 1: located(240, 1, **SPARSE)})
    for part in parts:
        table.give(0, [m for m in log if getattr(m, "pose", getattr(m, "to", 0)) in part])
        table.rest()
    table.give(1, [replace(tight(PIN), peer=0)])
    return table.rest()


def test_the_first_lifes_conditional_does_not_count_beside_that_raw_path(monkeypatch):
    wanted = 0, topic_of(Subject.CONDITIONAL, 2), PIN
    (record,) = (x for x in told_in([range(240)]).records[::-1] if (x.owner, x.topic, x.first) == wanted)
    summand = Planner._summand
    monkeypatch.setattr(
        Planner,
        "_summand",
        lambda self, x, *ends: (None, False) if x.first == PIN else summand(self, x, *ends),
    )
    table = told_in([range(PIN), [PIN], range(PIN + 1, 240)])
    before, span = table.engine(0).poses(PIN, PIN, 1), retained_records.span_of(record)
    flooded = Record(1, topic_of(Subject.RETAINED, 2), span, span, 0, retained_records.to_bytes(record))
    table.engine(0).absorb(Change([], [flooded]))
    assert (table.engine(0).poses(PIN, PIN, 1).covariances == before.covariances).all()


def test_nor_beside_a_step_that_is_left_out():
    wanted = 0, topic_of(Subject.CONDITIONAL, 2), PIN
    (record,) = (x for x in told_in([range(240)]).records[::-1] if (x.owner, x.topic, x.first) == wanted)
    table = told_in([range(240)], slip_m=1.0)
    before, span = table.snapshot(1), retained_records.span_of(record)
    flooded = Record(0, topic_of(Subject.RETAINED, 2), span, span, 0, retained_records.to_bytes(record))
    table.engine(1).absorb(Change([], [flooded]))
    table.assert_same(before)
