"""A robot loses its disk before it has shared its newest measurements, and is given them again."""

import pytest

from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import located


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the lost disk knew when they first came")
def test_what_was_never_shared_is_as_old_as_its_first_post():
    table = Table({0: located(140, 0, at_once=False), 1: []})
    table.run_until(7.6)
    table.wipe(0)
    table.run_for(10.0)
    table.restart(0)
    table.run_for(10.0)
    assert table.rest().snapshot(1).peer_age_s == pytest.approx(table.now_s - 7.0, abs=1.5)
