"""What a robot holds should stop growing once no ground is new."""

import pytest

from driftmap.formats import open_source
from tests.engines.clustered.fleet.table import Table, logs_in


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="as terms they would bend poses by 2 mrad")
def test_tight_closures_on_old_ground_leave_no_raw_records():
    settings = {"duration_s": 240, "mine.length_m": 60}
    table = Table(logs_in(open_source("tight-closures", robots=2, seed=12, overrides=settings)))
    table.run_for(120.0)
    half_way = table.status(0).engine["raw_records"]
    table.run_shift()
    assert table.status(0).engine["raw_records"] < 1.25 * half_way
