"""Many minutes of measurements in one post, as after a long stop."""

import msgspec

from driftmap.engines.clustered.sums import custodian
from driftmap.formats import open_source
from driftmap.virtual.fleet import WALL_START_S
from tests.engines.clustered.fleet.table import Table

PIECES = 40


def test_each_term_is_tested_against_a_few_tables_however_many_come_with_it(monkeypatch):
    settings = {"duration_s": 15 * PIECES, "mine.length_m": 60}
    log = list(open_source("shift", robots=1, seed=1, overrides=settings).measurements(0))
    table, tests, clash = Table({0: log[:1000], 1: []}).rest(), [], custodian.clash
    monkeypatch.setattr(custodian, "clash", lambda *shapes: tests.append(1) or clash(*shapes))
    table.robot(0).post(msgspec.json.encode(log[1000:]), WALL_START_S + table.now_s)
    table.run_for(2.0)
    assert table.rest().included(1) == {0: [[0, len(log) - 1]]}
    assert 0 < len(tests) < 6 * PIECES
