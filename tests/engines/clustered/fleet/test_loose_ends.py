"""A neighbour has met a robot whose own list of links is late."""

from driftmap.exchange.routing.listing import Listing
from driftmap.model.source import LinkEvent
from tests.engines.clustered.fleet.table import Table
from tests.engines.clustered.fleet.test_mishaps import closure, located


def test_a_robot_is_not_settled_without_its_closure_to_that_one(monkeypatch):
    links = [LinkEvent(0.0, 0, 1, up=True), LinkEvent(0.0, 1, 2, up=True)]
    table = Table({0: located(100, 0), 1: [], 2: located(100, 2)}, links).rest()
    table.isolate(2)
    table.give(0, [closure(50, 2, 50, [0, 0, 0])])
    table.run_for(15.0)
    assert table.status(0).settled
    update, late = Listing.update, table.robot(2).front.exchange._listing

    def held_back(listing, *given):
        new = update(listing, *given)
        return None if listing is late else new

    monkeypatch.setattr(Listing, "update", held_back)
    table.heal()
    table.run_for(8.0)
    assert (table.status(0).peers, table.status(0).settled) == ([1], False)
