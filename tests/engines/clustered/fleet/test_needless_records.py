"""Every robot keeps and solves each raw record for the rest of the shift, so none may be needless."""

import pytest
from msgspec.structs import replace

from driftmap.engines.clustered.contract import Subject
from driftmap.engines.clustered.sums.held import BOUNDARY
from driftmap.engines.clustered.sums.holdings import Holdings
from driftmap.engines.clustered.wire.topics import subject_of
from tests.engines.clustered.fleet.table import Table, demo


def starve_boundaries(monkeypatch, table, start_s, end_s):
    """Meanwhile every boundary lacks a need, as if the sum with that were out of reach."""
    settle = Holdings._settle_needs

    def settle_needs(holdings):
        if not start_s <= table.now_s < end_s:
            return settle(holdings)
        names = {name for name, held in holdings.sums.items() if held.sizes[BOUNDARY]}
        met = holdings._taken.copy()
        for name in names:
            met.release(holdings.sums[name].account(BOUNDARY).ranges.tolist())
        return {name: [] for name in names}, met

    monkeypatch.setattr(Holdings, "_settle_needs", settle_needs)


def with_a_break():
    """Four robots fill a few sums. They stop from 80 s to 100 s."""
    settings = {"duration_s": 100, "rates.closures_per_min": 2, "rates.speed_m_s": 3, "mine.length_m": 900}
    logs = demo(4, **settings).items()
    return Table({robot: [replace(m, t=m.t + 20 * (m.t > 80)) for m in log] for robot, log in logs})


def flooded(table):
    return sum(subject_of(x.topic) in (Subject.PIECE, Subject.CONDITIONAL) for x in table.records)


@pytest.fixture(scope="module")
def undisturbed():
    return with_a_break().rest()


def test_joints_are_not_issued_again_while_their_boundary_waits_for_a_sum(monkeypatch, undisturbed):
    starve_boundaries(monkeypatch, table := with_a_break(), 55.0, 78.0)
    table.rest().assert_exact()
    assert flooded(table) == flooded(undisturbed)


def test_those_that_a_stop_has_issued_again_leave_nothing_behind_once_it_comes(monkeypatch, undisturbed):
    starve_boundaries(monkeypatch, table := with_a_break(), 70.0, 100.0)
    table.rest().assert_exact()
    assert flooded(table) > flooded(undisturbed)
    assert table.total("raw_records") == undisturbed.total("raw_records")
    assert not any(table.engine(robot)._mapper._retained.records() for robot in table.up)
    assert not any(subject_of(x.topic) is Subject.RETAINED for x in table.records)
