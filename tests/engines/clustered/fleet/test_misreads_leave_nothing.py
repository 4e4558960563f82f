"""Misread ids are rejected inside terms. They must not keep the path around them raw."""

from tests.engines.clustered.fleet.table import Table, demo
from tests.engines.clustered.fleet.test_retiring_path import raw_pieces


def test_a_few_misreadings_in_a_row_are_not_taken_for_a_twin_tag():
    outliers = {"outliers.misread_tags": 0.03, "outliers.nearby": 1.0, "rates.closures_per_min": 0}
    table = Table(demo(2, 1, duration_s=150, **outliers, **{"mine.length_m": 80, "mine.tunnel_m": 40}))
    table.rest().assert_exact()
    assert not raw_pieces(table, 0)
