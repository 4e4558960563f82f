"""Path in 3D stays raw."""

from driftmap.formats import open_source
from tests.engines.clustered.fleet.table import Table, logs_in


def test_a_mine_with_levels_ends_within_a_fraction_of_a_millimetre():
    table = Table(logs_in(open_source("levels", robots=3, seed=4, overrides={"duration_s": 50})))
    table.rest().assert_exact(within_m=2e-4, within_rad=2e-5)
    assert not table.increments
