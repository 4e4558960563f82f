"""A robot loses its disk before it has shared its newest measurements, and is given them again."""

from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import located


def test_what_was_never_shared_has_an_age_between_its_two_posts():
    """Only the lost disk knew when they first came."""
    table = Table({0: located(140, 0, at_once=False), 1: []})
    table.run_until(7.6)
    table.wipe(0)
    table.run_for(10.0)
    table.restart(0)
    second_s = table.now_s + 0.5  # The feed's next turn.
    table.run_for(10.0)
    age_s = table.rest().snapshot(1).peer_age_s
    assert table.now_s - second_s <= age_s <= table.now_s - 7.0 + 0.1
